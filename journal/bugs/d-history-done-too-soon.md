# D-history-done: status called a chain's history checkable before it was held

**How it showed.** A model that tested the core found it. With an archive, a node was slow over one final block above the last whole segment. Every validator said that the chain was checkable since its genesis.
The operator retired it and turned its nodes off, and a consumer of an unread block then fell.

**Cause.** The archive takes only whole segments. Its progress was reported as the chain's, whether or not the disk's backfill had come down to it.

**Cure.** The archive's progress counts only once the backfill has reached the archived segments.

**Test.** `TestArchive_AChainsHistoryIsNotDoneWhileItsNewestFinalBlocksAreUnread`.

**Cost.** A new disk says that it is filling until it has read up to 256 more blocks of each chain.

## Three more ways

**How it showed.** A further testing model found that a backfill which the budget had ended passed for one that had reached the archive. So did an unread finalized head that was the first of its segment.
And when finality passed a segment, the archiver's last report was taken to cover that too.

**Cause.** The cure inferred from the backfill's position what was held.

**Cure.** `Progress` looks for each final block above the last whole segment, and the archiver's report says how far it reaches. With an archive, the budget does not end the backfill above that segment.

**Tests.** `TestHistoryCountsOnlyIfEveryFinalBlockAboveTheArchiveIsHeld` and `TestTheBackfillReadsWhatTheArchiveCannotTakeWhateverTheBudget`. The testing model's own script passes too.

**Tests that changed.** The index's tests waited for the archiver by waiting for `Done`, some with a finalized head that nobody had. They now wait for the archiver's own report.
`TestAnEmptyValidatorAnswersFromTheArchiveAlone` and `TestARetiredChainsObjectsExpireAsTheOtherChainsGoOn` demanded this bug, and now demand that `Done` be unset while such a head is unread and unexpired.
`TestArchive_AnEmptyValidatorChecksOldMessagesFromTheArchive` demanded it too. Before its last wait, the node now serves the blocks above the archive, and still none below.

**Cost.** With an archive, a description of the validator looks up at most 255 blocks of each chain. A chain says that it is filling for a moment as each segment is archived.
If its newest final blocks have made room, it says so until they are archived or the validator restarts.
