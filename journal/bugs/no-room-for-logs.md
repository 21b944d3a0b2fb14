# Logs that no disk took were lost with their chain

**Found by** a model that was [examining full disks](../old-voters-and-full-disks.md).

**How it shows.** No validator can write a chain's new blocks. They become final, the chain dies, and every validator restarts. Their logs then get retry for ever.

**Cause.** A block gains its levels from its digest. Its logs are written behind, and nothing waits for that, as its nodes still serve them.

A review of 12f1ce31 showed it with three voters on full file systems, beside a working archive: 4 of 4 finalized blocks were lost. The archive took only whole segments, and assembled those on the full disk.

**Cure.** A block that no disk takes is archived singly, with its digest in the agreed log. [The design](../archive-what-no-disk-has.md) has the options and the costs.

**Tests.** `TestArchive_LogsThatNoDiskTakesOutlastTheirChain`, which was marked for it, `TestArchive_FinalLogsOutlastTheirChainThoughEveryDiskIsFull`, and `internal/logindex/single_test.go`.

## A failed try: wait for a disk

With [`wait-for-a-disk.patch`](../experiments/wait-for-a-disk.patch), a digester gives only a block's links until its own disk or a peer's has taken the logs. It was run on 21 stories of disks and cascades.

- It saves no log. In the marked test the block never gains a level, so Belay has not called it valid. But once the chain has died, nobody has its logs, just as before.
- It stops a healthy chain for as long as the indexes cannot write, and so every chain that consumes from it. `TestDisk_LogsThatNobodyHasCostNoLevelAndInvalidateNoBlock` failed, with a finalized block at "needs receipts".
  That breaks the rule that Belay carries on without what can be fetched again.
- Of the other 19, three showed their own known bugs, and 16 passed.

That bears out [an earlier argument](../what-no-system-can-do.md), so it was not kept. To save the logs takes a place to put them.

## A second try: single blocks go to the archive

With [`single-blocks.patch`](../experiments/single-blocks.patch), a block that the disk refuses is signed with the takeover key, and put in the bucket. A fetch looks there once the peers and the nodes have failed.
The marked test passed, in its one run. The patch was not kept:

- **It can bring back a wrong reading.** In the patch's unit test, a misread block was stored and then corrected, and the archive still gave the misreading. To overwrite it would not be enough, as [a signature cannot be withdrawn](lost-digests.md).
- It is unfinished. It deletes nothing, readers cannot use it, and the index's one writer waits up to 2 s a block for a silent store. It was not run in the simulation, or beside 659892ff.

With no archive, or a store that is down while every disk is full, nothing can save these logs. `belay status` warns of `disk-filling` beforehand.
