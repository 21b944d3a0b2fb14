# Breaking the holders

A review of [sealed segments](sealed-segments.md) found six faults. Each has a test.

| Fault | Cure | Test |
|---|---|---|
| `members remove` could take both holders of a dead chain's logs. | It is refused until a voter that stays has them. | `TestArchive_AVoterIsNotRemovedUntilOneThatStaysHasADeadChainsLogs` |
| A spare copy made room first, though no holder had the segment. | The voters are asked what they have sealed. A copy is spare only if one that ranks higher has it. | `TestACopyDoesNotMakeRoomAsSpareWhileNoHolderHasTheSegment` |
| The history still counted as done after the voters changed. | The backfill begins again, and so does its progress. | `TestHistoryIsNotDoneWhileAVoterLacksWhatAChangeOfVotersHasGivenIt` |
| A promoted reader with a full disk, or a backfill that cannot end, never fetched its new share. | The same. | `TestAReaderWithAFullDiskFetchesItsShareOnceItVotes`, `TestABackfillThatCannotEndStillFetchesWhatAChangeOfVotersGives` |
| A sealed segment that had lost records was passed by the backfill, and could not be copied. | The seal supplies them. | `TestASealedSegmentThatHasLostRecordsIsStillCopiedOnceItsChainIsDead` |
| The backfill took a parent's hash from the object below, which may be of another history. | It asks for the header first. | `TestTheBackfillIsNotLedOffTheChainByALowerObjectOfAnotherHistory` |

Three of those tests failed at first by faults of their own, and were corrected with their assertions unchanged. One restarted a voter whose file still listed the removed one.
One had no spare copy among the segments that the holder had. One promoted a reader that was already in the list of voters. They were not then run without the cures.

The review ended early. Nothing shows that it covered de916af3's files, restores, or the quicker paths of checks and polls.
