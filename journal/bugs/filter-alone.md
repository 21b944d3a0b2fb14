# A chain with only the pool's filter consumed after a halt

The agent reaches a pool only by its replies to the pool's polls. A pool that hears none keeps its messages, and seals them. [No way of raising the failsafe cures that](limits-of-the-agent.md#a-halt-with-only-the-filter).
The guide turned the filter on three steps before the check of each block, so every rollup passed through that state.

## The cure

The filter admits nothing unless the node's blocks pass through `engine.listen`. The file must have that listener, but a listener that nobody calls checks nothing.
So the agent remembers the last 16 heads that the node was asked for through it, and compares them with the head that the node shows. Its parent will do, as a node may push a head before it replies to the forkchoice.
A call that the node refuses for its token counts for nothing.

| Option | Why not |
|---|---|
| Demand only the setting | `init` always wrote it, and the sequencer still had to be pointed there. |
| Demand a call within the last few block times | A chain that is stopped for a rebuild would lose its pool, and it adds a timer. |

`TestAPoolGetsMessagesOnlyWhileItsBlocksPassThroughTheAgent` shows it on go-ethereum. It replaces the marked tests of `filter-alone` and `failsafe-reply-lost`, which asked the filter alone to keep a message out.

The cost is that a chain which uses the filter stops while its agent is down.

## Refunds

From Lagoon on, a block may end in a transaction of type 0x7d, which refunds gas to others by their indexes. When the guard built a block again without its messages, it kept that one, whose indexes then named other senders' transactions.
It is now left out. `TestABlockThatLosesItsMessagesKeepsNoRefunds` uses a fake node. No real one was run, so whether a node adds refunds of its own to such a block is not known.
