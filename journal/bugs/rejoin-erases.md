# A voter that rejoined erased its later halts

**Who found it.** A model that was mending the start of a whole cluster, by reading.

**How it showed.** Two of three machines went back to snapshots, and the third voter was skipped. When that one returned, its log was replaced, and with it the only copy of an acknowledged halt.

**Cause.** Only a bootstrap compared logs, and it cannot read that of an absent voter.

**Cure.** A voter whose disk did not grant the cluster's bootstrap first saves its log of another generation as a backup, in `data/displaced`. Once it has caught up, `lacks` compares the two.
If nothing is lost, or a later restore has been confirmed, the backup goes. Otherwise every chain is halted, and the lost halts begin again.

To refuse the rejoin was considered. The cluster would have gone on saying valid, with a voter fewer.

**Tests.** `TestDisk_ASkippedVoterErasesNoHaltAsItRejoins`, `TestDisk_ASkippedVoterThatHoldsNothingMoreHaltsNothing`.

**Cost.** Such a rejoin writes one backup. A log does not show whether its last entries were agreed. So if the skipped voter was a leader that held an act which it never acknowledged, the cluster halts needlessly.

**What is left.** Until that voter returns, nothing can know of its halt. That is the risk which `members skip` names.
