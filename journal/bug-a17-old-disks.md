# A17-old-disks: a saved resume lifted a new halt

**How it showed.** Every voter went back to an old disk. The next halt got the number of one that was lost, and a resume that had been saved for that one lifted it.

**The cause.** An old disk looks like a normal restart, and halts were counted on from whatever the disk held.

**The cure.** Nothing need know of the loss. The log can only go back at a bootstrap, so each bootstrap's first record, `Restarted`, makes the next halt's number leap
by a random amount between 2²⁰ and 2³². That covers Belay's own halts too. A founding leaps as well, if a file beside any voter's configuration shows that the cluster has run.

The same mistake had a sibling. `auto_halt` compared a halt's number with a count of halts. So once the numbers had leapt, as they did at a restore, it forgot a checkpoint's rollbacks.

**Tests.** The stories `TestAResumeOfALostHaltLiftsNoOtherAfterEveryDiskWentBack` and `TestALoneValidatorWithAnEmptyDiskUsesNoNumberAgain`.
`TestOnlyTheFirstHaltAfterARestartLeaps`, and `TestACheckpointsRollbacksAreCountedAfterAHaltWhoseNumberLeapt`.

**Cost.** Once every voter has stopped, halts have about ten digits. There is a new kind of record, and an optional field in the checkpoint. The peers' protocol has version 3, so all validators must change version together.

**What stays open.** Every machine goes back to before the cluster first served. Its files are then those of a new cluster, in which `belay resume 1` must lift the first halt.
To leap at every founding would cure that, but a new cluster's halts would not begin at 1, which the API says and some twenty tests demand.
`TestAResumeOfALostHaltLiftsNoOtherThoughNothingShowsThatTheClusterHasRun` is marked.

## What an independent review found

`belay found` deleted both files. So a cluster that had lost every data folder, and was founded again, used its halts' and notices' numbers again. It now leaves the counts.
`TestAClusterThatIsFoundedAgainUsesNoNumberAgain` shows it. `TestRestartsThatLoseNothingLeaveNoGap` shows that numbers leap no oftener than they must.

The audit allowed a leap of any length. It now demands less than 2³², and `TestHaltsLeapOnlyAfterARestartAndOnlySoFar` tests that rule.

## Tests that were replaced

The audit's model of halts demanded numbers without gaps, across restarts too. That is the bug. It still demands them, but allows a step of 2²⁰ or more, at most as often as a validator has been started.
