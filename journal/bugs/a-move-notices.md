# A-move-notices: a move from baa0000 lost the notices

**How it showed.** A cluster at baa0000 moves by backup and restore. Afterwards every old cursor got an error, and no notice.

**The cause.** A restore forgets the notices.

**The cure.** A restore of an earlier version's log keeps them, as *former* notices. `belay_notices` and `belay_undone` serve them until new ones fill the log. New numbers still leap, and the cursor of the last former notice gets -32010:
the backup was taken while the old cluster ran, and it may have made more. A subscription refuses such a cursor at once. It could only be cut off at the leap, and a follower would ask again for ever.

A backup holds records after its checkpoint, and not notices. So those must come out just as they were. We recorded baa0000 in 4,000 histories of its model and 150 seeds of its simulation, and compared whole notices.
A cycle's notice had gained a `via`, which an earlier version's records no longer give. Then all 39,612 notices were the same, leaving out clusters that were catching up after a restore.

**Tests.** The story `TestAClusterThatMovesFromBaa0000StillServesItsNotices`. `TestAMoveFromBaa0000ServesTheVeryNoticesThatItHad` and `TestAMoveFromBaa0000ServesNoOtherNoticeUnderAnOldNumber` hold notices that baa0000 made.

**Cost.** An optional field in the record of a restore, and one in the checkpoint.

## A cluster that had just been restored

If the old cluster's checkpoint was from before it had caught up after a restore of its own, the notices since then were still lost. The rules for that time have been mended, and its records gave other notices.

`ApplyEarlier` now goes by the old rules there too. There are six: what an abandon rolls back, what it spares, when links are forgotten, when a chain is sent back, a notice's finalized heads, and whether an added chain has to catch up.
We recorded 11,295 stretches of baa0000's model and of its property of restores, each from such a checkpoint. All 54,925 notices, and the heads at the end, were the same. Without those rules 713 of the first 1,750 stretches had differed.

`TestAMoveFromBaa0000KeepsTheNoticesOfAClusterThatWasJustRestored` holds five such logs, and fails without any one of the first five rules. The sixth made no difference in those 1,750, and is there because the old code says so.

## What a separate model's review found

The comparison was made again after other changes to the core, with stretches of baa0000's model and simulation, each from a checkpoint. Three rules gave other notices under old numbers.

- The new search for cycles can find another of several that one digest closes. For baa0000's records it now follows every edge in turn, as that version did.
- A consumer that is newer than its source's rollback is now spared. So a block that baa0000 had made invalid stood again.
- A second copy of an abandon is now refused after its readmit. So a notice was missing, and the later ones had other numbers.

`ApplyEarlier` now goes by the old rule in each. `TestAMoveFromBaa0000BlamesTheCycleThatItHadBlamed`, `TestAMoveFromBaa0000SparesNoConsumerThatHadFallen` and `TestAMoveFromBaa0000KeepsAnAbandonThatFollowedItsReadmit` show them.
Whoever changes what a record does must ask whether baa0000 wrote such records.

## Tests that were replaced

`TestAClusterMovesFromBaa0000ByBackupAndRestore` demanded that each old cursor give an error, or the first new notice, in one page. It now demands the old notices after the cursor first, in order, and then the same.

`TestAMoveFromBaa0000ServesNoOtherNoticeUnderAnOldNumber` wanted the notices that are served to be the first of the old ones. It is gone, as the test above wants all of them, from the same log.
