# A6: a restore was ignored, and notice numbers were used twice

**How it showed.** After earlier restores within 71 minutes, or on a clock that was behind, `belay restore` succeeded and the cluster came up on its old log, not halted. The same backup, restored twice, gave the same notice numbers.

**The cause.** A restored log won only by having a higher term, which came from the clock, or from the backup's index and 2³². The second put it 71 minutes into the future, where the next restore could not overtake it.

**The cure.** A restore begins [a history with a name](a9-parted-histories.md), which lists all that the backup, the machine's memory file and any running voter know of. It wins by that list, whatever its term.
If it does not list another voter's history, the voters stop and say which folders to move away. A restored voter also refuses to join a cluster that serves without its restore, as one that was only paused would.

Indexes and notices count on from the clock if that is above the backup's. Otherwise they count on from far beyond the backup's, by a random amount. They need only be unused: a cursor from above or below gets an error.

**Tests.** `TestRestore_ASecondRestoreOfAFreshBackupTakesEffect`, `TestRestore_AHaltAfterAThirdRestoreOutlivesAnOldDisk`, `TestRestore_ACursorGetsAnErrorAfterASecondRestoreOfAFreshBackup` and `TestRestore_ABackupOfARestoredClusterThatIsRestoredTwiceUsesNoNoticeNumberAgain` are stories.
`TestARestoreTakesEffectAfterARestoreOfARestoredCluster`, `TestARestoreOnAClockThatIsBehindTakesEffect` and `TestARestoredVoterDoesNotJoinAClusterThatLacksItsRestore` are under `internal/raftlog`.

**Cost.** A backup has one more field, which is optional. Take a restore on a machine with no memory file, from a backup older than the last bootstrap. The other voters' folders must then be moved away too
(`TestARestoreThatKnowsNothingOfTheOtherVotersLogsWaitsUntilTheyAreMovedAway`). We tried letting a folder that has just been restored win anyway. But a copy of such a folder can turn up much later, and only the clock could tell.
