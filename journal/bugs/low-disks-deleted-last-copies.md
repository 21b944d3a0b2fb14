# Low disks, or a node's outage, deleted finalized logs

**Found by** a model that tested 12f1ce31's storage on real processes, in 3 of 3 runs each.

**How it showed.** The nodes had pruned, and there was no archive. Afterwards finalized logs got `retry not-indexed` everywhere, while the status said "All is well".

| Case | Lost |
|---|---|
| Three voters have 2 MB free for 45 s, and each chain replaces its newest block | 2 or 3 of 16 segments |
| The same, but one chain's node is down for 15 s | all 8 old segments of the other chain |
| Five voters are within the documented budget, and one chain's node is down for 25 s | 4 to 7 of 160 segments, all of other chains |

**Cause.** The write of a fallen block, or of a silent chain's history, could evict the oldest segment at once, at both of its holders.

**Cure.** [No write evicts anything](../no-last-copy.md), which has the cost. That cure was written for another bug, so the three cases were played again on it, and after [every other path was gone through](../who-may-delete.md). Each held both times.

**Tests.** `TestNeitherTheBudgetNorAFullDiskDeletesALastCopy` and `TestNoFaultLosesAnUnexpiredLog`.
