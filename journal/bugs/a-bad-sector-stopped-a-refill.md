# One bad sector on a peer kept a new disk unready for good

**Who found it.** A model that tested the operator's tools at 62735a4c, on real processes.

**How it showed.** The node had pruned its receipts. One holder had 4 kB of a segment zeroed, and the other got an empty disk. That one copied down to the damaged block, and stopped. It never became ready, and every older segment stayed on one disk.

**Cause.** The backfill goes below a block that it cannot get only once no peer's disk has it. A damaged copy counted as had, though it could never be fetched whole. Only a dead chain's copying knew the difference.

**Cure.** A block that no peer has whole is a hole like any other. The backfill first takes its sound pages. It still comes back to the hole, in case a node serves it later.

**Cost.** One more question to each peer for each hole.

**Test.** `TestANewDiskCopiesWhatIsBelowABlockThatItsOnlyHolderHasDamaged`.
