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

That bears out [an earlier argument](../what-no-system-can-do.md), so it was not kept. To save the logs takes a place to put them. So a fix is left to try: the archive could take single blocks, where there is one, as in the marked test.
