# `auto_halt` miscounted rollbacks

**Found by** a model that was recording clients' answers.

**How it showed.** A chain that turned between two branches never reached `rollbacks`. A late consumer of one rollback halted the cluster again after the resume.

**Cause.** Rollbacks were told apart by their first block, in a list that a halt emptied.

**Cure.** A notice counts if it replaces the block that it blames, or if no earlier notice blames that block.

**Tests.** `TestHalt_EachTurnBetweenTwoBranchesCountsAsARollback`, `TestHalt_ALateConsumerOfARollbackHaltsNoSecondTime`.
