# D-many-siblings: `belay_block` among over 1,024 fallen blocks of one number

**How it showed.** By reading, as a block that might be called `unknown`. That is not so: a hash is looked up among all the fallen blocks, and the test passed for that before any change.
But asked by number, with no live block there, `belay_block` could report an earlier sibling, with its notice, and not the block that last had the number.

**Cause.** It took the latest of the siblings that the core lists. That list has only 1,024, chosen by their hashes.

**Cure.** It looks through all of them (`Chain.LastGone`).

**Test.** `TestABlockIsReportedAmongAnyNumberOfSiblings`.

**Cost.** Such a question reads each fallen block of that number, as one by hash already did. `replaced` still lists at most 1,024, and the API now says so.
