# B3: a node that restarted on an old head felled the present branch

**How it showed.** A chain's only node came back from an old disk, on a block that had been rolled back long before.

**Cause.** A node that had shown the present block was believed with no sign of life.

**Cure.** A node whose very head has fallen must move before it counts.

**Tests.** `TestLowHead_NoFalseNoticeIfANodeComesBackOnAnOlderHeadThatWasRolledBack`, `TestANodeOnAHeadThatHasFallenUndoesNothingUntilItMoves`.

**Cost.** A chain that really goes back to a branch that it had left is reported only at its next block. With blocks of over 7 s that is late, which is the open bug C-slow-chain. A chain with no `block_time` promises no next block, so it is not waited for.
