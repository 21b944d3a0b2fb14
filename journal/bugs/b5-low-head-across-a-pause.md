# B5: a low head was added up across a pause in which it rose

**How it showed.** A node came back a block lower twice, for 5 s each time. One voter was paused in between, and reported a rollback.

**Cause.** Each validator added up the time for which it had watched.

**Cure.** A low head is timed afresh after any break of over 1.25 s, by either clock. A peer that watched meanwhile makes up for the break.

**Tests.** `TestLowHead_NoFalseNoticeIfALowHeadRoseWhileOneVoterWasPaused`, `TestALowHeadCountsOnlyWhileItIsWatchedAndDoesNotRise`.

**Cost.** If no validator watched, the notice is late, as it is after a restart of all: the open bug C-restart.
