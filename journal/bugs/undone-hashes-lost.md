# Undone transactions were lost at a restore

**Found by** a model that was reading the documents for losses.

**How it showed.** After a restore onto empty disks, a notice that the backup held had its blocks `unavailable`. Their nodes had dropped them, so nobody had the hashes.

**Cause.** The record of transfers was in no backup.

**Cure.** A backup ends with the record's undone blocks, and a restore adds them to that voter's record. The other validators copy those of the notices that the log still has.
They are in the extra fields of empty members of gzip. A new member of the JSON would have made 659892ff refuse a backup that was taken in mid-upgrade, and would have had to fit in memory.
If only that part is damaged, the restore warns and goes on, as no verdict rests on it.

**Tests.** `TestTransfer_UndoneTransactionsOutlastARestore`, and those in `internal/transfers/backup_test.go`.

**Cost.** A backup grows by up to a quarter of `transfers_budget_mb`. To unpack it and pack it again drops the undone blocks.

## What stays open

A block that falls after the backup is lost with all the disks. The archive could hold it, and that was not tried.

Until a large block falls, one validator has its transactions: `TestTransfer_ALargeBlocksTransactionsOutlastTheDiskOfItsReader`.
