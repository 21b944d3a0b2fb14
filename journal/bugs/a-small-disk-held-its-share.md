# A disk that stayed low counted as holding its share

**Found by** a model that was trying to break [an earlier cure](a-voter-left-with-the-last-copy.md), as a lead. One that was testing the operator's tools showed the loss.

**How it showed.** Other files left one voter room for a third of its share. Five minutes later, or once it had restarted, a voter with the only copies of some segments was replaced at once.
The nodes had pruned those finalized logs, so they got retry from then on.

**Cause.** `ShareOf` asked whether the index was *squeezed*, which compares it with its size when the shortage began. After five minutes, or a restart, the smaller size is the new measure.
The backfill then ends where the room does, and a disk whose backfill has ended was taken to hold its share.

**Cure.** A disk is short from when its file system costs it a segment or a block, until room returns and the backfill begins again. While it is, a voter leaves only if the others have all that it has.
A block that was refused for want of room is now also fetched again when there is some.

**Test.** `TestADiskThatStaysTooSmallDoesNotCountAsHoldingItsShare`.

**Cost.** If the disks or the budget are too small for the expiry window, a voter that has older logs than the others cannot leave until some disk has room for those. A dead one then needs `--disk-lost`.

**The same mistake, with the budget.** The model that showed the loss once saw a dead voter removed with two segments' last copies, beside disks that were full to their budgets.
A disk that has dropped some of its share for its budget is now short too. The test shows that. Its script was rerun only with the cure, twice.
The changes went through, and a log of each segment was then valid. But each time one segment had a seal on no disk, which was not traced.

**Not covered.** A voter of 659892ff cannot say whether it holds its share, and is taken to.

**Reruns** of the low disk, on real validators. Without the cure, the replacement went through in two of four runs that reached it, and one of those lost logs. With it, all six were refused.
In a fifth run without the cure, one of the oldest logs got retry before any replacement. The other disks were full to their budgets, which may explain it. That was not traced.
