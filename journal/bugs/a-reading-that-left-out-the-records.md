# The reading before a removal left out records, synced nothing, and expired too soon

**Who found it.** A model that tried to break [the cure for last copies](last-copies-left-with-a-member.md), on the day that it was made.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| On real processes, with no archive. A running holder had a bad sector in a segment's records, and one in its seal. The other holder was replaced, and the first restarted before the newcomer had its share. Nine finalized blocks were lost. | An open segment's records come from memory, so only its pages were read. | The reading also compares the records with the file, and writes again what that has lost, as the daily scrub does. | `TestWhatAReadingHasMendedOutlastsALossOfPower` |
| By reading: a loss of power could undo the mending, after the other copy had gone. | Only a dead chain's segments are synced. | A segment that was mended is synced. | The same |
| By reading: on a large index a running voter might never leave. | Each chain's reading at each voter counted for 15 minutes from its own end, and all had to count at once. Two of 60 and 90 minutes expire in turn. | A reading counts until nobody has asked for it for 15 minutes. | `TestAReadingCountsForAsLongAsItIsAskedFor` |

**Cost.** Each segment's records, about 50 kB, are read once more. A removal that is refused and repeated for days rests on a reading that is as old.
To sync every segment was not tried: that is six syncs for each, and a week has thousands.

The proof before an eviction had [the same gap](a-proof-that-left-out-the-records.md).
