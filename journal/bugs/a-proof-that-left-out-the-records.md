# The proof before an eviction left out the records

**Who found it.** The model that [found the same gap](a-reading-that-left-out-the-records.md) in the reading before a removal, by reading.

**How it showed.** In a test of one holder, and not on real processes. Its file of records was zeroed while the segment was open. It still vouched for the segment, and after a loss of power had none of its blocks.

**Cause.** An open segment's records come from memory, so the proof read only pages. The seal repeats the records, but is never synced.
The code that compares the records with their file also took an error of reading for a loss. It appended them all, behind the place at which a restart would stop reading.

**Cure.** The proof first writes again what the file has lost, with the code of the scrub, and then syncs. A file that cannot be read fails the proof, and the reading before a removal too.

**Cost.** Each proof reads about 50 kB more, in the index's writer. A voter with a file of records that cannot be read holds up the removal of another, until it is mended or replaced.

**Tests.** `TestWhatAHolderHasVouchedForOutlastsALossOfPower` and `TestAHolderThatCannotReadItsRecordsDoesNotVouchForThem`. Both failed before.
