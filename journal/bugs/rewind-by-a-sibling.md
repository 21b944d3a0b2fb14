# A rewind by way of a sibling undid one block too many

**Who found it.** A model that was reviewing the guesses which the promises excused.

**How it showed.** A went from A2 back to A1 by way of a sibling of A1, and stayed on that for 1.5 s. A1's sound consumer fell.

**The cause.** A sibling was only a doubt if its chain owed a rebuild. A sequencer that rewinds of its own accord takes the same way.

**The cure.** A childless sibling of any block that has had a child is a doubt, until it is built on, posted or announced. The core remembers gone children, so that outlasts a restart. The blocks above the sibling are dropped in either case. They fall once it has lasted for 5 s, so that most rollbacks still take one notice.

**The first cure caused a hang.** It timed the sibling. A model that was testing it had a chain drop each sibling and build another, and no notice came. The 5 s now run from when the node first lacked the blocks.

**What is left.** If nobody saw a child of the target, the replies are those of a plain rollback of one block. To doubt those too would have every rollback wait for a second block, and a chain with 12 s blocks would never get a notice in time. That was not built.

**Tests.** `TestRollback_ARewindByWayOfASiblingSparesItsTarget`, `TestASiblingOfABlockThatHasHadAChildIsOnlyADoubt`, `TestBlocksAboveASiblingFallThoughTheChainKeepsBuildingAnother`. Nine stories, one test with go-ethereum and five unit tests had rolled several blocks back with one new block. They now give it a child.

**Cost.** An unannounced rollback of several blocks waits for its second new block. Where that is late, it is the known issue `childless-rival`.
