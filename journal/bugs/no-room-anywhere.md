# A block was finalized while only memory had its logs

**Found by** a model that was [going through each path that drops data](../who-may-delete.md).

**How it showed.** There is no archive, and no disk takes a chain's logs. Its blocks were finalized all the same. After a restart, with the nodes gone or pruned, those logs got retry for ever.

**Cause.** Finality waited for a second hashing, and for no disk. And memory dropped its oldest block, written or not.

**Cure.**

- A validator proposes the `Hashed` record, which finality already waited for, only through blocks that its own disk has, or that are archived singly. One disk with room is enough. No record or format has changed.
- A block that is still unsaved after a second is written again each second, or fetched again if it has left memory.
- A block that the disk refuses stays in memory until that record covers it. Such blocks may take half as much again as the index's memory. From half of that bound on, the validator says retry for logs that are not finalized, and lists `disk-full`.
  The other half is for blocks that it had called valid before their writes failed. Beyond the bound new blocks only pass through memory, so digests and notices go on.

| Option | Outcome |
|---|---|
| No digest until a disk has the logs | [Tried before](no-room-for-logs.md#a-failed-try-wait-for-a-disk). It stops every level. |
| A new record for each disk's word | Not built. It needs new rules, and `Hashed` is already proposed by any validator that can. |
| A validator at the bound is not ready | Not built. With every disk full, a load balancer would then drop them all, and their notices with them. |
| A silent chain's finality goes on with no disk, as it does with no second hashing | Not built. That is the bug's own case. Only an abandon ends the wait, and only for a block that is not in memory. |

**Tests.** `TestArchive_WithNoneNoFinalizedLogIsOnlyInMemory`, which was marked, `TestArchive_WithNoneOneDiskWithRoomSavesADeadChainsLogs`, `TestNoBlockThatCameWhileThereWasRoomLeavesMemoryUnsaved` and `TestNoUnfinalizedLogIsValidWhileMemoryMayNotKeepIt`.
`TestArchive_WithNoneOneFullDiskDelaysNoFinality` shows what one full disk costs. The bound was not reached on real processes, where that takes 2.5 million logs.

**Cost.** While no disk has room, nothing that depends on those blocks is finalized. A dead chain whose last logs no disk has now holds up its consumers' finality until it is abandoned.
A check reads one more word. At 120 chains a validator with a full disk may reach its bound between two records, and then says retry by turns. That was not measured.

**What it does not cover.**

- Logs that were only cross-safe are lost if every validator restarts and the nodes lose them too.
- Once the chain is abandoned, a validator that lacks such a block finalizes it, though a peer that is cut off may have it in memory.
- A chain that is catching up after a restore does not wait, as its blocks may have been final long ago. Nor does a cluster that has a voter of an earlier release.
- The disk need not have synced the block. Its writeback begins at once, and finality comes minutes later.
