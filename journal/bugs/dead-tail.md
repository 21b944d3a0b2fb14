# A dead chain's last blocks were not in the archive

**Who found it.** A model that was testing upgrades saw it once, and another repeated it.

**How it showed.** On real processes, a chain died and was abandoned, finalized at block 376. A minute later all three voters' data folders were deleted, and the cluster was restored from the archive. Logs of blocks 5 and 200 were valid. Those of 332, 367 and 372 got retry at every voter. With the chain alive, or one index kept, all were valid.

**Cause.** The archive took whole segments, and single blocks only if no disk took them. A dead chain never completes its last segment.

**Cure.** `archive/tail.go` looks at each chain every 5 s. If it is dead at two looks in a row, its unexpired final blocks above the last whole segment join the queue of [single blocks](../archive-what-no-disk-has.md), for which a disk's copy then does not count. The objects, records, corrections and deletion are those that single blocks had already. They need rules 4, so nothing is written while 12f1ce31 may run. The tail is offered only while the queue is half empty, so that an outage of many chains leaves room for blocks that no disk took. This was the first try.

**Cost.** No write for a healthy chain. An outage of all of a chain's nodes for over 5 to 10 s costs up to 255 writes and records. If the chain returns, they are deleted once its segment is archived.

**What is left.** A single object is not read back or mended, as a segment's is. If the store loses one, and every disk is lost too, that block is gone. So is the tail if every disk is lost within seconds of the chain's death.

**Tests.** `TestArchive_ADeadChainsLastBlocksOutlastEveryDisk` failed before. `TestArchive_OnlyADeadChainsLastBlocksAreArchivedSingly` shows that nothing else is written.
