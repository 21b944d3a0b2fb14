# Every voter stayed unready while it looked below a hole

**Found by** a model that was tracing the floods. [An earlier cure](last-copies.md) caused it.

**How it showed.** The disks had 1.2 million blocks below one that nobody had. After a restart all three voters said "still copying" for 100 s, with no end in sight.

**Cause.** A disk serves a block by its number only if it can tell that it is final, which it may not below a hole. `fillBelowHole` asked every peer for each of those heights in turn.

**A failed try** asked only for each segment's highest block, after 512 denials. It would have passed over short runs, and its test timed out, for a reason that was not traced.

**Cure.** The peer searches its own disk, 16 segments for each question, and says where the blocks that it would serve end. So nothing is passed over.
That is a second number in its reply to `?below`. 659892ff reads only the first, and is asked height by height.

By reading, a peer that had just restarted also denied the blocks that its backfill had yet to link. A quick asker would have taken that for its last word.
It now says to try again, as it did for a dead chain, until its backfill has reached the block or met a hole.

**Tests.** `TestANewDiskPassesQuicklyOverWhatNoPeerKnowsToBeFinal` and `TestADiskDeniesNoFinalBlockThatItsBackfillHasYetToReach`. `make floods` has `TestIsolationWithALongHistoryBeginsWithReadyVoters`.

**Cost.** Each peer still reads the records of every unsealed segment below the hole, once for each asker.
With that history, three voters on three cores were ready in 16 s, and in 38 s beside other work.
