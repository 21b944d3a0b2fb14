# A17-old-disks: a saved resume lifted a new halt

**How it showed.** Every voter went back to an old disk. The next halt got the number of one that was lost, and a resume that had been saved for that one lifted it.

**The cause.** An old disk looks like a normal restart, and halts were counted on from whatever the disk held.

**The cure.** Nothing need know of the loss. The log can only go back at a bootstrap, so each bootstrap's first record, `Restarted`, makes the next halt's number leap
by a random amount between 2²⁰ and 2³². That covers Belay's own halts too. A founding leaps as well. At first it did so only if a file beside some voter's configuration showed that the cluster had run.
But every machine can go back to before the cluster first served, and its files are then those of a new cluster. No promise says that halts begin at 1, so now none does.

The same mistake had a sibling. `auto_halt` compared a halt's number with a count of halts. So once the numbers had leapt, as they did at a restore, it forgot a checkpoint's rollbacks.

**Tests.** The stories `TestHalt_AResumeOfALostHaltLiftsNoOtherAfterEveryDiskWentBack`, `TestHalt_AResumeOfALostHaltLiftsNoOtherThoughNothingShowsThatTheClusterHasRun` and `TestNotice_ALoneValidatorWithAnEmptyDiskUsesNoNumberAgain`.
`TestOnlyTheFirstHaltAfterARestartLeaps`, and `TestACheckpointsRollbacksAreCountedAfterAHaltWhoseNumberLeapt`.

**Cost.** Halts have about ten digits. There is a new kind of record, and an optional field in the checkpoint. The peers' protocol has version 3, so all validators must change version together.

## What a separate model's review found

`belay found` deleted both files. So a cluster that had lost every data folder, and was founded again, used its halts' and notices' numbers again. It now leaves the counts.
`TestNotice_AClusterThatIsFoundedAgainUsesNoNumberAgain` shows it. `TestNotice_RestartsThatLoseNothingLeaveNoGap` shows that numbers leap no oftener than they must.

The audit allowed a leap of any length. It now demands less than 2³², and `TestHaltsLeapOnlyAfterARestartAndOnlySoFar` tests that rule.

## Tests that were replaced

The audit's model of halts demanded numbers without gaps, across restarts too. That is the bug. It still demands them, but allows a step of 2²⁰ or more, at most as often as a validator has been started.

These named the first halts of a new cluster as 1 and 2. Each now takes the first number from the command, or from the status, and demands that the next is one more. All else that they demand is the same.
In `cmd/belay` they are `TestDrills` and those that call `begin` or `begunBy`, and `TestAnAutomaticHaltIsMadeOnceThoughAValidatorDies`. The story `TestHaltThatWasHedgedDoesNotComeBackAfterItsResume` resumes the number that it was given.
"Halt 1" also showed that no halt had come before. Where that is the point, the next number still shows it.
