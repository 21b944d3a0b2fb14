# Old voters advised a recovery after a takeover

**Found by** a model that was following the documents.

**How it showed.** After a restore and its takeover, old voters that were started again said only that their logs had gone back in time, and to run `belay recover`.

**Cause.** The archive stops their start, so they never read the takeover.

**No wrong answer follows.** The recovery is refused if it reaches the new cluster. If not, it takes the archive's copy, and answers nothing until it is confirmed. But its own takeover would stop the cluster that serves.

**Cure.** The advice first says what to do if a restore has taken over.

**Test.** `TestTakeover_AnOldVoterThatTheArchiveStopsNamesARestoreAndNoRecoveryMakesARival`.
