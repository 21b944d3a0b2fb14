# Logs that no disk takes are lost with their chain (open)

**Found by** a model that was [examining full disks](../old-voters-and-full-disks.md).

**How it shows.** No validator can write a chain's new blocks. They become final, the chain dies, and every validator restarts. Their logs then get retry for ever.

**Cause.** A block gains its levels from its digest. Its logs are written behind, and nothing waits for that, as its nodes still serve them.

**Test.** `TestArchive_LogsThatNoDiskTakesOutlastTheirChain`.

## A failed try: wait for a disk

With [`wait-for-a-disk.patch`](../experiments/wait-for-a-disk.patch), a digester gives only a block's links until its own disk or a peer's has taken the logs. It was run on 21 stories of disks and cascades.

- It saves no log. In the marked test the block never gains a level, so Belay has not called it valid. But once the chain has died, nobody has its logs, just as before.
- It stops a healthy chain for as long as the indexes cannot write, and so every chain that consumes from it. `TestDisk_LogsThatNobodyHasCostNoLevelAndFellNoBlock` failed, with a finalized block at "needs receipts".
  That breaks the rule that Belay carries on without what can be fetched again.
- Of the other 19, three showed their own known bugs, and 16 passed.

That bears out [an earlier argument](../what-no-system-can-do.md), so it was not kept. To save the logs takes a place to put them.

## A second try: single blocks go to the archive

With [`single-blocks.patch`](../experiments/single-blocks.patch), a block that the disk refuses is signed with the takeover key, and put in the bucket. A fetch looks there once the peers and the nodes have failed.
The marked test passed, in its one run. The patch was not kept:

- **It can bring back a wrong reading.** In the patch's unit test, a misread block was stored and then corrected, and the archive still gave the misreading. To overwrite it would not be enough, as [a signature cannot be withdrawn](lost-digests.md).
- It is unfinished. It deletes nothing, readers cannot use it, and the index's one writer waits up to 2 s a block for a silent store. It was not run in the simulation, or beside 659892ff.

**A fix is left to try:** agree on each single block's digest in the log, as for a segment. That takes a new record and new state in the core, which must wait until no voter runs 659892ff. Time ran out before that. With no archive, nothing can save these logs.
