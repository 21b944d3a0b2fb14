# After a restore, a voter left with the only index that showed the lost finality

**Who found it.** A model that tested the operator's tools at 87178bba, on real processes, 2 times in 2.

**How it showed.** A log and its consumer were finalized after the backup, and the log's chain died. One voter of three kept its index. After the restore the other two were ready, and said `done`.
That voter was removed at the first try. The abandon then gave no finality back, and two chains showed no heads for good. To replace its disk did the same.

**Cause.** Shares, holdings and `done` go by the agreed finalized head, which was the backup's.

**Cure.** While a chain has yet to catch up, no voter leaves, and that chain's filling is not `done`. [A retired one](a-retirement-let-the-lost-finality-leave.md) was at first passed over. Its finalized head then leaps, so a dead chain also counts as copied only once a walk has reached the new head.

| Also considered | Why not |
|---|---|
| The new disks copy the later blocks and their marks | A mark does not count until it is linked, and may be a drill's. A copy would have to carry both facts. |
| Refuse only if the leaving voter has marks above that head | A stopped voter cannot be asked, and a replaced disk asks nobody. |

**Cost.** After a restore, removals wait for the confirmation and the catching up. With a derived chain that takes settlement's finality delay, and a dead one must be retired. A stopped voter still leaves with `--disk-lost`.

**Test.** `TestRestore_NoVoterLeavesWithTheOnlyIndexThatShowsTheLostFinality`, which failed before. The finder's case then held, with a removal and with a new disk. Its set-up had to stop waiting for `done`.
