# A posted block was rolled back while its node was reading its batch

**Who found it.** Two models that were comparing Belay with the OP Stack's specification.

**How it showed.** Settlement's head had the batch, and the chain's node had lost those blocks. A notice came after 9.1 s, or after 1.1 s with an announcement. The block then became cross-safe, and its sound consumers stayed invalid.

**The cause.** The specification says that only the parent of `current_l1` is fully read. Belay took the block itself for read: before a rollback, for a restore's bound, and to tell a reset from a dropped batch.

**The cure.** `hasRead` demands the next block. What needs only that the node has come that far says `hasReached`.

**Tests.** `TestDerived_NoBlockFallsWhileItsRollupNodeReadsItsBatch`, `TestALowHeadInvalidatesNoBlockThatItsRollupNodeMayYetCallSafe`, and the control of `TestAfterARestoreARebuildIsOrderedInTimeThoughTheRollupNodeTrailsSettlement`.

**Cost.** A rewind with no rival and no `unsent` waits for one more block of settlement, and so does a restore. On Ethereum that misses the 10 s: see the known issue `trailing-rollup-node`.
