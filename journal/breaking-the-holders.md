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

`TestTheLastSoundCopyDoesNotMakeRoomOnTheStrengthOfADamagedObject` failed once. The new backfill had taken the lacking block from the object before the test damaged that, so the object was mended, and the segment could go.
A pause of 4 s made it fail three times in three, each with a sound object. The test now ends the backfill, and asserts that the block is lacking.

**Left:** with no header to be had, the parent's hash still comes from the object below. By reading, a validator that has one page can count a whole block as audited, so a holder's spoiled page may go on spoiling checks.
`TestArchive_ReplacingDisksKeepsARetiredChainsLogsThoughAnObjectIsDamaged` and `TestTheAgreedDigestProvesBlocksThatNoParentLinkReaches` may now pass by way of that backfill, and should be tightened likewise.
Going back to de916af3, crashes during sealing, and faults under load were not tried. A reading of the table, the barrier's trail and the polls found no stale answer.
