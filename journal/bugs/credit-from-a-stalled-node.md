# A derived block with no batch became cross-safe and finalized

**Who found it.** Models that were reviewing the design, testing the core, and replaying other projects' bugs.

**How it showed.** Settlement dropped a batch, and the node went on calling its blocks safe. It had only tags, or its `current_l1` stayed on the dropped block or below it. After an execution-layer sync, blocks that were never posted were finalized too.

**The cause.** A new unsafe block, or a moving `head_l1`, was taken as a sign that derivation lived. Any `current_l1` below settlement's finalized block counted as agreed.

**The cure.** There is one way to a credit. Settlement is read, and the nodes must then name an agreed block no lower than its head, or call the block finalized. The core keeps 256 final blocks of settlement for nodes that trail. `head_l1` is no longer read, so a stale one no longer stops all credits. A safe head that is finalized ahead of settlement does not count until it moves.

Withdrawing a credit when the nodes report less was considered, and left out: a reset looks the same.

**Tests.** `TestABlockIsCreditedOnlyOnceItsNodeHasReadSettlementsHead`, `TestANodeThatHasStalledOnADroppedBlockOfSettlementPostsNothing`, `TestWithOnlyTagsABlockIsCreditedOnceItsNodeCallsItFinalized`, `TestASafeHeadThatWasOnlyAssumedPostsNothingUntilItMoves`.

**Cost.** A credit takes a second more, and as many blocks as the op-nodes trail by. With only tags, cross-safe waits for settlement's finality.
