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

## Faults found by reading

Each of these tests was seen to fail without its cure.

| Fault | Cure | Test |
|---|---|---|
| With no header to be had, the parent's hash still came from the object below. The false link was stored, and a fork's blocks would be marked final. | Only a header gives it. The backfill waits for one. | `TestWithNoHeaderTheBackfillTakesNoParentFromALowerObject` |
| An object of another history kept its receipt if it was read back before its heights had marks. | An object that lacks the backfill's next block counts as damaged. | `TestAnObjectThatLacksTheBackfillsNextBlockCountsAsDamaged`, `TestTheBackfillReportsADamagedObjectBeforeTheBucketIsListed` |
| A validator with one sound page counted the whole block as audited, so its holder's spoiled page went on spoiling checks. | Only a block that was compared whole counts, and for ten minutes. | `TestAnAuditOfOnePageDoesNotCountForTheWholeBlock` |
| The audit ignored pages from the archive. | It compares them too. | `TestASecondReadingIsComparedWithTheArchivesPages` |

**The price:** with no node and no peer, a new disk takes at most one segment from the archive. Checks still read the rest there, a page at a time.

`TestArchive_ReplacingDisksKeepsARetiredChainsLogsThoughAnObjectIsDamaged` and `TestTheAgreedDigestProvesBlocksThatNoParentLinkReaches` now keep the backfill from reaching their blocks.

**Not tried.** Going back to de916af3, crashes during sealing, and faults under load were not tried. A reading of the table, the barrier's trail and the polls found no stale answer.
