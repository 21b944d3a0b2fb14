# A removal went by an old listing of the bucket

**Who found it.** A model that tested the operator's tools at 62735a4c, by reading.

**How it showed.** In a test of one validator, and not on real processes. Just after its bucket was emptied, it still listed the archived segments among its holdings, and did not read its own damaged copy through.
A voter with the last copy could have left.

**Cause.** A segment counts as archived by the archiver's last listing. That is up to a minute old, or as old as its present round of writing.

**Cure.** Holdings, and the reading before a removal, begin with a listing of their own. If the store does not answer in 4 s, the last listing stands: an outage must not keep a dead voter from being replaced.

**Cost.** One listing of each chain for each question. A store that hangs adds 4 s to each.

**What is left.** A bucket that is emptied a moment after the listing, or after the removal, loses the same logs. An object that is listed and damaged counts as a copy, as a removal does not read the archive through.

**Test.** `TestNoVoterLeavesOnTheStrengthOfABucketThatHasBeenEmptied`. Both cases failed before.
