# A crashed node serves blocks above its head

**Who found it.** A model that was testing the clients saw it after `kill -9` of geth, at 62735a4c, and suspected the harm from reading.

**How it showed.** After a crash geth goes back to the last head whose state it saved, but keeps its list of blocks by number. In a trial it had sealed a new block 2, and still served the old block 302.
The agent took such a block to be on the node's branch. With an order to replace it, the agent moved the head to that block's parent, and so undid the sound new blocks. That step was shown only against a mock.

**The cure.** `Node.At` reads the head in the same batch, and says that there is no block above it. Every question about the branch goes through it. New blocks overwrite the list as they come, so nothing at or below the head is stale.

**Cost.** One more call in each such request, and no more round trips. The node must take JSON-RPC batches on its Engine API, which was tried only with go-ethereum.

**Test.** `TestAnOrderForABlockThatACrashedNodeHasLeftUndoesNoNewOne`.

**Not traced.** In that tester's case a chain with posted blocks never went on after the crash, in 5 runs of 5. geth refused the forkchoice to the posted block with "layer stale", or said that it was syncing. It had no peer from which to get its state back.
