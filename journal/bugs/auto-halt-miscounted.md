# `auto_halt` miscounted rollbacks

**Found by** a model that was recording clients' answers.

**How it showed.** A chain that turned between two branches never reached `rollbacks`. A late consumer of one rollback halted the cluster again after the resume.

**Cause.** Rollbacks were told apart by their first block, in a list that a halt emptied.

**Cure.** A notice counts if it replaces the block that it blames, or if no earlier notice blames that block.

**Tests.** `TestHalt_EachTurnBetweenTwoBranchesCountsAsARollback`, `TestHalt_ALateConsumerOfARollbackHaltsNoSecondTime`.

## A rollback that came in two notices

A rival with no child proves only that the blocks above it are dropped. So those fall first, and the rival's sibling in a second notice. Each replaced the block that it blamed, so each counted.
With `rollbacks: 2`, one rollback of three blocks halted every chain, in 2 of 2 runs whose child came after 7 s. With `cascade_blocks: 3`, the same rollback halted nothing, as neither notice reached the limit.

A trial told only whether a notice went deeper than the last, which mended the count and left the size. Now one pass sorts the kept notices into cascades, and both limits go by those.
A cascade's blocks add up, late consumers' too. It calls for a halt as it crosses the limit, so a late consumer after the resume calls for no second one.

**Tests.** `TestHalt_ARollbackThatComesInTwoNoticesCountsOnce`, `TestHalt_ACascadeThatComesInTwoNoticesIsAddedUp`.
