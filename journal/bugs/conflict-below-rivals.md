# A restored chain waited for ever on a conflict below two rivals

**Who found it.** `TestARestoredClusterFinalizesWhatWasFinalized`, once, at `-rapid.seed=17135755382571452218`.

**How it showed.** The backup's A2 was in conflict with a posted block, and was also in a later batch that could never count. Two rivals were posted at height 3, and the first was misplaced. The chain showed no heads until an operator voided a block.

**Cause.** The conflict waited until the chain had no rivals, as A2 might be one. But the first rival is shown to be misplaced only once its batch is taken, and the conflict kept that out.

**Cure.** Under rules 4, a conflict does not wait if every batch is known, and the lowest rivals are above it. Without those rivals it would not have waited either.

**Test.** `TestScripts/restores/conflict-below-rivals`.
