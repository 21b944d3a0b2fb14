# C2: a proof was thrown away while it waited for settlement

**How it showed.** A low head of 8 s ended in a rival that no replica showed, or a rival was dropped again. No notice came.

**Cause.** The chain's nodes had to bear the rollback out at the moment when the wait for settlement ended.

**Cure.** Rule 3 of [the gate's rules](../read-or-unreached.md). Each depth has its own wait, so a chain cannot put its notice off by going deeper.

**Tests.** `TestLowHeadEndsInARivalThatNoReplicaShows`, `TestRollback_ARivalIsDroppedWhileSettlementIsPaused`, `TestARivalDoesNotBeginALowHeadsWaitAgain`.

**Cost.** None.
