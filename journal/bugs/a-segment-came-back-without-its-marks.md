# A segment that was fetched again had no marks, and so no seal

**Who found it.** A model that tested the operator's tools saw one segment with no seal on any disk, after a dead voter's removal beside a tight budget. Its log was still valid.

**How it showed.** On real processes, with three voters and a budget of half what the manual asks. After a dead one's removal, 8 and 9 of 48 segments stayed unsealed on one of the two disks. Each had its 256 blocks, and no mark of finality.

**Cause.** Such a segment had been evicted as a spare copy, and was fetched again. Memory still had its marks, and took the new ones for news that it had already queued for the disk. So it was after a disk had refused them.

**What it risked.** No log was lost. But after a restart those blocks counted as final only once parent links reached them again, and no peer could evict on the strength of them.

**Cure.** A mark that the disk lacks is queued again, whatever memory has.

**Cost.** A disk with no room is offered each mark again at each walk.

**Test.** `TestASegmentThatIsFetchedAgainIsMarkedAgain`, which failed before. On real processes all 48 were then sealed on both disks.
