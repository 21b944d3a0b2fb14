# After a restore, blocks were finalized that no disk had taken (partly open)

**Who found it.** A model that tested the operator's tools at 87178bba, on real processes, 2 times in 2.

**How it showed.** Every voter's disk was low, there was no archive, and finality waited. The operator recovered at one voter, and confirmed. The waiting blocks were finalized from memory, their node pruned them, and a restart lost six.

**Cause.** A chain that is catching up waits for no `Hashed` record, as its blocks may have been final, and pruned, long ago. That record also says that a disk has the block.

**Cure.** With no archive, the confirmation is refused until some running voter's disk has room.

| Also considered, by reading | Why not |
|---|---|
| The core waits for a disk while a chain catches up | A block that was final may have its digest in the saved log, and its logs nowhere. Its chain would never show heads again. And stored logs would replay otherwise. |
| A validator proposes no digest until its disk has the block | Notices need digests, and the catching up would wait for each write. |

**Cost.** A restored cluster whose disks are all full stays halted until one has room.

**What is left.** Disks that fill after the confirmation, or that fail though they have room, or an archive that is down beside them.

**Tests.** `TestNoRestoreIsConfirmedUntilSomeVotersDiskHasRoom` is of the rule alone: a story cannot make a disk low. The finder's case now ends at the refusal. `TestRestore_NoBlockIsFinalizedThatNoDiskHasTaken` is marked for what is left.
