# Undone transactions were lost at a restore

**Found by** a model that was reading the documents for losses.

**How it showed.** After a restore onto empty disks, a notice that the backup held had its blocks `unavailable`. Their nodes had dropped them, so nobody had the hashes.

**Cause.** The record of transfers was in no backup.

**Cure.** A backup ends with the record's undone blocks, and a restore adds them to that voter's record. The other validators copy those of the notices that the log still has.
They are in the extra fields of empty members of gzip. A new member of the JSON would have made 659892ff refuse a backup that was taken in mid-upgrade, and would have had to fit in memory.
If only that part is damaged, the restore warns and goes on, as no verdict rests on it.

**Tests.** `TestTransfer_UndoneTransactionsOutlastARestore`, and those in `internal/transfers/backup_test.go`.

**Cost.** A backup grows by up to a quarter of `transfers_budget_mb`. To unpack it and pack it again drops the undone blocks.

## A large block was on one disk

Until a large block fell, only the validator that had read it kept its transactions. With that disk they were lost.

**Cure.** The two validators that rank first for a block copy it from its reader (`internal/transfers/spares.go`). They never ask a node for it.

To put those copies among the recent blocks would, by calculation, have halved the 12 minutes that these last at peak. A deep rollback would then have lost hashes with no fault at all.
So spares have files of their own, in the room that undone blocks have yet to use. 659892ff serves them, and passes over those files.

**Tests.** `TestTransfer_ALargeBlocksTransactionsOutlastTheDiskOfItsReader` and `TestSparesTakeOnlyTheRoomThatUndoneBlocksLeave`.

**Cost.** Each validator copies and writes up to 2 MB more a second, and may hold 16 MB more in memory. The effect on checks at peak was not measured.

## A block fell after the backup

A backup lacked the blocks that still stood. If one fell later, its transactions were lost with the disks.

**Cure.** After the undone blocks, a backup has those above each finalized head, with no fate. A restore puts them among the recent blocks, and pushes none of the folder's own out. The record files them as usual if they fall.

**Tests.** `TestTransfer_TransactionsThatAreUndoneAfterABackupOutlastARestore`, which was marked for this, and `TestAnOldBackupPushesNoLaterStandingBlockOut`.

**Cost.** A backup can now grow by half of `transfers_budget_mb` in all, and does grow in plain use, with no rollback. Its time at peak was not measured. A restore needs room for those blocks too.

`TestDrills` cut a backup's last byte, and demanded a refusal. That byte now belongs to the log only if no block is above a finalized head. That was so in the drill's runs, but nothing ensures it. So the drill finds the log's last byte, and cuts there.

## A block was published after the backup

It was lost with all the disks, though the log's copy knew of it. So was a large block that stood, if the backup's validator was neither its reader nor the holder of a spare.

**Cure.** The validator that reads a block's transactions puts them in the archive. [The design](../archive-what-no-disk-has.md) has the options and the costs.

**Tests.** `TestTransfer_TransactionsOfABlockThatIsLaterThanTheBackupOutlastARestore`, which was marked for it, and `internal/transfers/archive_test.go`.

**Not covered.** A block that the record passed over, or that its nodes dropped before it was read, was never saved anywhere.
With no archive a large block may still be on one disk only: there are no spares once undone blocks have filled their quarter of the budget, and they fall behind beyond their ration.

## A stall that the backup's cure caused

A model that was testing it restored onto a disk with room for the log, but not for the unfinalized blocks. The restore failed, and left the disk full. Those blocks now keep the record's usual reserve, and the restore warns if they are left out. `TestStandingBlocksAreLeftOutOfARestoreOntoALowDisk` failed without that.
