# The index's budget deleted the last copy of unexpired logs

**Found by** a model that was reviewing recovery at 12f1ce31.

**How it showed.** With a budget of 1 MB on a roomy disk, and a live node that had pruned its receipts, a finalized log got retry for ever. The status named no loss.
By calculation the default 64 GiB held 10 hours of the 7 days at peak, and `init` set no archive. So this needed no fault at all.

**Cause.** A node that had its chain's finalized head counted as a copy of every older log. The budget, or a disk that had been low for five minutes, then deleted the oldest segments.

**Cure.** A segment is deleted for room only just after another copy has been read through. [The design](../no-last-copy.md) has the options and the costs.

**Tests.** `TestArchive_TheBudgetDropsNoLogThatTheNodesHavePruned` fails on 12f1ce31 with "a finalized log is lost".
`TestNeitherTheBudgetNorAFullDiskDeletesALastCopy` and those in `spare_test.go` hold the rule, and `scripts/guards.sh` breaks each part of it.
