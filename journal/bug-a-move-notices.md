# A-move-notices: a move from baa0000 lost the notices

**How it showed.** A cluster at baa0000 moves by backup and restore. Afterwards every old cursor got an error, and no notice.

**The cause.** A restore forgets the notices.

**The cure.** A restore of an earlier version's log keeps them, as *former* notices. `belay_notices` and `belay_undone` serve them until new ones fill the log. New numbers still leap, and the cursor of the last former notice gets -32010:
the backup was taken while the old cluster ran, and it may have made more. A subscription refuses such a cursor at once. It could only be cut off at the leap, and a follower would ask again for ever.

A backup holds records after its checkpoint, and not notices. So those must come out just as they were. We recorded baa0000 in 4,000 histories of its model and 150 seeds of its simulation, and compared whole notices.
A cycle's notice had gained a `via`, which an earlier version's records no longer give. Then all 39,612 notices were the same, leaving out clusters that were catching up after a restore.

**Tests.** The story `TestAClusterThatMovesFromBaa0000StillServesItsNotices`. `TestAMoveFromBaa0000ServesTheVeryNoticesThatItHad` and `TestAMoveFromBaa0000ServesNoOtherNoticeUnderAnOldNumber` hold notices that baa0000 made.

**Cost.** An optional field in the record of a restore, and one in the checkpoint.

**What stays open.** The old cluster's checkpoint is from before it had caught up after a restore of its own. The rules for that time have changed, to cure bugs, and its records then do give other notices.
So only the checkpoint's own are kept. To keep the rest would take a second copy of the old rules. `TestAMoveFromBaa0000KeepsTheNoticesOfAClusterThatWasJustRestored` is marked.

## What an independent review found

The comparison was made again after other changes to the core, with stretches of baa0000's model and simulation, each from a checkpoint. Three rules gave other notices under old numbers.

- The new search for cycles can find another of several that one digest closes. Its records are replayed by following every edge, as it did.
- A consumer that is newer than its source's rollback is now spared. So a block that baa0000 had made invalid stood again.
- A second copy of an abandon is now refused after its readmit. So a notice was missing, and the later ones had other numbers.

`ApplyEarlier` now goes by the old rule in each. `TestAMoveFromBaa0000BlamesTheCycleThatItHadBlamed`, `TestAMoveFromBaa0000SparesNoConsumerThatHadFallen` and `TestAMoveFromBaa0000KeepsAnAbandonThatFollowedItsReadmit` show them.
Whoever changes what a record does must ask whether baa0000 wrote such records.

## Tests that were replaced

`TestAClusterMovesFromBaa0000ByBackupAndRestore` demanded that each old cursor give an error, or the first new notice, in one page. It now demands the old notices after the cursor first, in order, and then the same.
