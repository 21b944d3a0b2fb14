# A restore waited for an operator where there was nothing to choose

**How it showed.** A testing model attacked the cure for [rivals that a restore missed](a-rivals-that-a-restore-missed.md). No answer was wrong.

1. A stray batch had a final block's hash at a later height. The running cluster ignored it. After an ordinary restore the chain stalled, and `belay status` asked which of two blocks was not on the chain. Both were.
2. A forged first rival was refuted with no operator only if the backup had every block below it.
3. The tests had been made weaker. With its excuse narrowed, the property of restores showed that blocks below the rivals were not finalized again, though the backup held them cross-safe.

**Cause.** In the first two, nobody recorded a header that the nodes served. The second rival's batch is ignored, so its header was never asked for. And the core takes no head that is on the second rival,
so it never learned the headers below the first. In the third, an uncompared chain finalized nothing at all.

**Cure.**

- Validators ask for the second rival's header, and record `Misplaced` if it does not fit. The core empties that batch.
- They record the part of the nodes' branch that is below the rivals, as a head of its own.
- Once all of a chain's batches are read, what is below its lowest pair of rivals may be finalized. No void of a rival changes those blocks. `status` now asks about the lowest pair first.

**Tests.** `TestRestoreNeedsNoOperatorForAMisplacedBatch`, `TestRestore_AForgedRivalNeedsNoOperatorThoughTheBackupLacksItsParent`, the script `restores/what-is-below-rivals-is-finalized`, and the property of restores.

**Cost.** A validator keeps asking the nodes for one header while the operator is asked. `Misplaced` has a new use, which an earlier build refuses as stale.
If no node serves a misplaced rival's header, the chain still waits from that height up. `status` says to void neither if both are on the chain.

## Tests that were changed

- In the property of restores, the operator voids a rival only on a chain of which the restore skipped or missed a block that was left, and never a misplaced block. A cross-safe block is excused only at or above such rivals,
  or if it rests on one that is. The same goes for a misplaced rival while its chain is dead, as no header can be read.
- The mutant "A backup's order to go back bears its branch out" broke only half of its condition, and the other half covered for it. It now breaks both, and `chain-is-no-longer-astray` catches it.
  The first half matters only to the replay of an earlier version. It has a mutant of its own, and `TestAnEarlierLogsOrderToGoBackBearsNoBranchOut`.
- In `misplaced-batch-hides-a-final-source` the two batches are rivals, so the uncompared chain already guards A2. The script has a second consumer, which only the wait for unread headers guards, and so catches its mutant again.
- `reprieved-block-that-returned-falls` again ends with B2 cross-unsafe.
