# C6: each validator timed a low head alone

**How it showed.** In a rolling restart, or as a partition moved, the notice took 11 to 14 s.

**Cause.** The 8 s began again in each validator, and in each of its lives.

**Cure.** While a head is low, validators tell each other for how long they have watched it. **If all restart at once nobody has watched,** and it is still late: the open bug C-restart.

**Tests.** `TestLowHeadIsWatchedInTurn`, `TestLowHeadDuringARollingRestart`, `TestALowHeadCountsForAsLongAsSomeValidatorWatchedIt`.

**Cost.** A low head now takes 9.1 s, where it took 8.1, as settlement is asked a second after its end.
