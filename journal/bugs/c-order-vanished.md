# C-order-vanished: a rebuild that was owed left `belay_gate` for a slot of settlement

**How it showed.** A model that tested the core found it, with no fault. A chain was sent back to its posted block. Before it obeyed, a batch that had been on its way landed.
For 12 s `belay_gate` then owed nothing, so the sequencer could go on building on a dead branch.

**Cause.** The cure of A12 withholds an order whose block to rebuild on is below the cross-safe head, as the chain may have obeyed unseen. Nothing took its place until the chain was sent back again.

**Cure.** A validator whose nodes still show the block that was to be replaced, and are not frozen, serves the order with the settled head to rebuild on. It keeps its notice's number. The new notice comes as before.

**Test.** `TestNotice_ARebuildStaysOwedThoughAFurtherBatchLands`.

**Cost.** None. If the posted block to rebuild on proves invalid, the order is withdrawn, as it must be, and the next waits for settlement's next block like any other.

**What a second testing model found.** A chain had obeyed behind two replicas that had just frozen. It was given the raised order, and a Go client with no `OnBranch` took that for a new one.
No order is now raised once the sequencer's node has left the block, and the client counts a raised order as the same. `TestNotice_AChainThatHasObeyedIsNotToldAgainOnTheWordOfFrozenReplicas` shows both.

**What a third testing model found.** A model that tested the clients cut one voter off from the chain. It said that nothing was owed while the others served the order, and a client that preferred it was told to seal.
It did not know, and said no. `belay_gate` now says retry there, so the client asks another. Two more testing models found nodes that were frozen or behind taken for a chain that had obeyed. So the gate now says that nothing is owed only if the deciding nodes have left the block, and have the settled head. The sequencer's own calls are still taken.
`TestNotice_AnOwedRebuildIsToldThoughThePreferredValidatorDoesNotHearTheChain` shows it. The last step of `TestNotice_ARebuildStaysOwedThoughAFurtherBatchLands` demanded the wrong "nothing", and now demands that retry.
The cost: while no validator hears such a chain, its own gate gives no answer, and its sequencer leaves messages out. So it is while a chain that has such an order stands still, or is below its settled head. A sequencer that waited for `Seal`, against the guide, would then wait for ever. `belay_status` is one validator's view, and shows no order there.
A validator whose only node is stuck on the posted branch records that the chain has obeyed, as that is just how it looks. The order then ends everywhere, until settlement's next block. A chain's only node is trusted.
