# A19: readers that were ahead of a lost log

**How it showed.** The voters went back to old disks, or were restored, while readers ran on. The readers outvoted a voter, which then took itself for diverged for good. A reader pushed a lost notice under a number that had been used again. Another panicked, as it watched a chain that the state no longer had.

**The cause.** Heartbeats compared fingerprints by index alone. And a validator found that its log had gone back only if the entry that it had reached was still kept. If it was given a checkpoint, it kept all that it had drawn from the lost state.

**The cure.** A heartbeat gives its generation, and fingerprints and work are compared only within one. A validator that is given a checkpoint of another generation starts afresh, within its process: its connections, caches and watchers all go.

**Tests.** The stories `TestDisk_AVoterOnAnOldDiskIsNotOutvotedByReadersOfTheLogThatWasLost`, `TestMember_ReadersThatAreAheadDoNotOutvoteAVoterThatReturnsOnAnOldDisk`, `TestMember_AReaderThatOutlivesTheLogPushesTheNoticesOfTheNewOne`,
`TestMember_AReaderOutlivesARestoreToFewerChains` and `TestRestore_AReaderDoesNotPanicWhenARecoveryLosesAChain`.

**Cost.** A validator that merely fell behind a checkpoint, while every voter restarted, cannot tell that nothing was lost. It starts afresh too, which costs what a restart does.

## What a separate model's review found

A reader's record that was still pending was sent into the new history, just before the reader found that its state was lost. The revisions that it was judged on may mean something else there.
A record now waits until its validator has followed the log into the new generation. After a bootstrap that costs one tick.
The tests are `TestAPendingRecordDoesNotEnterAHistoryThatLacksWhatItWasDrawnFrom` and `TestAPendingRecordOutlastsABootstrapThatLosesNothing`.
