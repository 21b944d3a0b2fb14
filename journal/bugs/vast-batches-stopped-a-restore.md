# Vast batches stopped a restore, or a chain's addition

**Found by** a model that was tracing what [a vast batch](../vast-batches.md) could still stop.

**How it showed.** If many chains' batches in one block of settlement passed the memory for one reply, `belay chains add` and `belay restore` failed at that block each time. The validators' own reading already kept only a few hashes of each chain.

**Cause.** Both asked for every chain's hashes at once.

**Cure.** An addition asks only for its own chain's. A restore reads such a block once for each chain.

**Test.** `TestBatchesThatDoNotFitInOneReplysMemoryStopNoAdditionOrRestore`.

**Cost.** The restore holds up to 32 MB for each chain that posted in that block.

## What stays open

Rollbacks wait while the block is downloaded, and [no cure is possible](c-slow-receipts.md): its last log may post the dropped block, or may not.
It is not read while the disk lacks room for its reply, [like a chain's block](c-vast-receipts.md). To hash a receipt in two downloads would need no room, and was not tried.
