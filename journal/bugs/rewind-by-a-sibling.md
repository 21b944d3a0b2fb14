# A rewind by way of a sibling undid one block too many

**Who found it.** A model that was reviewing the guesses which the promises excused.

**How it showed.** A went from A2 back to A1 by way of a sibling of A1, and stayed on that for 1.5 s. A1's sound consumer fell.

**The cause.** A sibling was only a doubt if its chain owed a rebuild. A sequencer that rewinds of its own accord takes the same way.

**The cure.** A childless sibling of any block that has had a child is a doubt, until it is built on, posted or announced. The core remembers gone children, so that outlasts a restart. The blocks above the sibling are dropped in either case. They fall once it has lasted for 5 s, so that most rollbacks still take one notice.

**The first cure caused a hang.** It timed the sibling. A model that was testing it had a chain drop each sibling and build another, and no notice came. The 5 s now run from when the node first lacked the blocks.

**A child that nobody saw.** A validator that was down, paused or cut off met only the sibling, and felled the target. A sibling that is the first head after a gap of over a second is now a doubt too. A peer that was watching still gives the notice at once. This holds only where timestamps are times of day. Most stories have others, and chains that build nothing after a rollback.

**A cure that was left out for its cost.** [Every childless sibling was a doubt](../experiments/every-sibling-waits.patch). The marked test passed, and over 40 of the gate's unit tests failed. On a real validator with no fault, a rollback of one block on a chain with 12 s blocks was reported after 13.0 s, against 1.1 s. On a chain that built no further block, no notice came in 60 s. So the 10 s would be missed in plain use. To wait only on chains with short block times was not tried.

**What was left in 12f1ce31.** If the child lasted under a second, or reached no node, the replies are those of a plain rollback of one block.

**Another way to it.** A model that was testing the cure stalled both replicas, so that only the sequencer's node showed the target's children. The target fell, and five sound blocks with it. Only an agreed child counts, though one that any node showed could.

**The last cure.** [Every childless rival is a doubt](../childless-rivals.md). Its tests are `TestARewindByWayOfASiblingSparesATargetWhoseChildNoNodeShowed` and `TestARewindByWayOfASiblingSparesATargetWhoseChildTooFewNodesShowed`.

**Tests.** `TestRollback_ASiblingThatCameUnwatchedIsOnlyADoubt`, `TestARewindByWayOfASiblingSparesATargetWhoseChildNobodySaw`, `TestRollback_ARewindByWayOfASiblingSparesItsTarget`, `TestASiblingOfABlockThatHasHadAChildIsOnlyADoubt`, `TestBlocksAboveASiblingFallThoughTheChainKeepsBuildingAnother`. Nine stories, one test with go-ethereum and five unit tests had rolled several blocks back with one new block. They now give it a child.

**Cost.** An unannounced rollback waits for its second new block. Where that is late, it is the known issue `childless-rival`.
