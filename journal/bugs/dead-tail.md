# A dead chain's last blocks are not in the archive

**This bug is open,** as [`dead-tail`](../../docs/guarantees/known-issues.md#lost-data).

**Who found it.** A model that was testing upgrades saw it once, and another repeated it.

**How it showed.** On real processes, a chain died and was abandoned, finalized at block 376. A minute later all three voters' data folders were deleted, and the cluster was restored from the archive. Logs of blocks 5 and 200 were valid. Those of 332, 367 and 372 got retry at every voter. With the chain alive, or one index kept, all were valid.

**Cause.** The archive takes whole segments, and single blocks only if no disk took them. A dead chain never completes its last segment.

**What is left to try.** No cure has been tried. Once a chain's logs are last copies, its final blocks above the last whole segment could be archived singly, with their digests in the agreed log.

**Test.** `TestArchive_ADeadChainsLastBlocksOutlastEveryDisk`, which is expected to fail.
