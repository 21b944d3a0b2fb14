# A stream's undo named the notice of a rival block

**Who found it.** A model that was [testing 62735a4c](../testing-62735a4c.md), by reading.

**How it showed.** A client began its stream at a live block that had yet to reach the level. That must get retry. If another block of that height had once lost the level, it got an `undo` with that old notice.
It then got an `apply` of blocks that it had meant to skip. The same slip named a rival's notice for a block that was found invalid after its rollback.

Also, a cursor that a notice had lowered got only retry once that notice was forgotten. Its client went on holding a block at a level that the block had lost, and was told nothing. [Order](../../docs/guarantees/promises.md#order) demands an error.

**The cause.** Notices were matched to blocks by height. So were they by the model's test, the simulation and Meridian, whose followers only use cursors that Belay has given them.

**The cure.** A notice fits a block only if the head that it names descends from that block. The core keeps the parents of all fallen blocks above the finalized head, so nothing new is stored. Where a restore has lost a branch, the height still decides.

Nothing stored tells an early cursor from one whose notice is forgotten. So the cursor is refused if notices have been forgotten, its chain has ever had one, and the block's timestamp is no later than the chains' median at the oldest kept notice.
The latest timestamp was not used, as one chain could set it. The validators' clocks were not, as they may be wrong.

**Cost.** An early cursor that has waited through 4,096 notices gets -32010, where it got retry. A block that is ahead of that median gets retry until further notices have passed its time.

**Tests.** `TestAStreamsUndoNamesOnlyANoticeThatUndidItsCursor` and `TestACursorThatAForgottenNoticeMayHaveLoweredIsRefused`. `TestStreamOfBlocksAgreesWithModel` now goes by ancestry, and tries early cursors. All three fail without the cure.
