# A5: `recover` erased a later log that a running survivor held

**How it showed.** One voter was gone, one had missed a halt, and the third held it and was left running. `belay recover` on the second went ahead, and the halt was lost.

**The cause.** It compared only the reports of waiting voters. A member that has merely lost its quorum makes none. And it compared only the voters that its own log named.

**The cure.** It compares the end of a running voter's log too. It asks every voter that its log, its state, its configuration or another survivor names.
It refuses if one has a later log, a log that has [parted](a9-parted-histories.md) from its own, or runs and has yet to read its log.

**Tests.** `TestRecoverRefusesWhileASurvivorThatNeverStoppedHoldsALaterLog` in `cmd/belay`. In `internal/raftlog`, the three `TestRecoverComparesTheLogOf…`, and `TestRecoverRefusesWhileAVoterHoldsALogThatHasParted`.

**Cost.** At most one more survey, of 3 s. A survivor that is paused or cut off still cannot be compared, and the prompt lists it.
