# A-crowded-out: a dead chain's archived logs pushed another chain's only copies off the disks

**How it showed.** A testing model found it in [A-damaged-object's cure](a-damaged-object.md), with real validators and a real store. A retired chain filled most of the budget, and all of that was in the archive.
Each disk deleted a second chain's only segment, again and again. That chain was retired too, and the voters were restarted. A sound consumer of its finalized logs was then invalid for ever.

**Cause.** Each cure had added one more kind of segment that was spared, and nothing compared those kinds. So a second copy outranked a segment that had no other.

**Cure.** `internal/logindex/room.go` has one order. The first goes first, and nothing goes for the sake of a block that is earlier in the list.

1. In the archive, and its chain is served.
2. In the archive, and its chain's nodes are gone.
3. Not in the archive, and its chain is served.
4. The same, but it reaches its chain's finalized head, so its blocks may yet fall. It goes only for an only copy.
5. An only copy: its chain's nodes are gone, or it has a fallen block. It never goes.

A served chain that takes an even share of the files or more has nothing above 3, or it could push the others off the disk.

**A sibling.** A new disk counted a block as copied once it was in memory, even if the disk then refused it. It was ready, and its peers' disks could be replaced.
Now the copying waits for each write. If a dead chain's block is refused and is not archived, the validator logs that, is not ready and is not made a voter. It goes on once there is room.

**Tests.** `TestADeadChainsArchivedSegmentMakesRoomForWhatTheArchiveLacks`, `TestWhatTheArchiveLacksMakesNoRoomForWhatItHas` and `TestABlockThatTheDiskRefusedDoesNotCountAsCopied`. The testing model's own script passes too.

**Tests that changed.** One test demanded this bug: that a dead chain's archived segment outlast blocks that no archive had. `TestADeadChainsArchivedSegmentOutlastsThoseOfALiveChain` replaces it, and differs in that the live chain is archived too.
The stories of A-damaged-object and [B-no-archive](b-no-archive.md) now archive two segments and one, where each had four. Their faults and waits are the same, and both still fail on the build before their cures.
The simulation's index has no files and no writer, so its stand-in for the new wait returns at once.

**Cost.** A validator whose disk is too small for a dead chain's unarchived logs stays unready after a start, though it answers, until it is given room.

**What it does not cover.** A dead chain's archived segment that has made room, or that a new disk had no room for, has only the archive.

## The budget kept new logs off a disk that had room

**How it showed.** A further testing model found three ways in which a live chain's new logs were only in memory. They were lost if that chain died and every validator restarted.

- Dead chains' logs filled the budget, and were not archived.
- They were archived, but the validators had restarted while the store was down, so nothing said so.
- They filled most of it, and another chain's unfinalized blocks the rest. Leaving the dead chains' bytes out of the shares was tried, and undone: one live chain then always had its share, and lost its fallen blocks for any new one.

**Cause.** The budget was a cache's limit, and was applied to what is no cache. No promise names it, while one says that what cannot be replaced is never lost.

**Cure.** In `makeRoom` and `charge`. The order and the shares are as they were.

- The budget neither refuses nor removes a block of rank 4 or 5. Only a full file system does.
- Dead chains' only copies count for at most half of the budget. So the live chains keep their older logs too, and not just their newest segment.
- Files above the budget shrink by as much as is written. If they were cut back at once, a dead chain whose node returned for a moment would lose all the excess.

While dead chains have no more than their even shares, and at most half of the budget, it holds as before: some served chain then has its share, and makes room.

**Tests.** `TestArchive_AChainsLogsAreKeptThoughADeadChainsFillTheDisksBudget` has a real validator. `TestADeadChainsSegmentsAreNoPartOfWhatTheOthersShare` and `TestADeadChainsArchivedSegmentMakesRoomThoughTheBucketCannotBeListed` were expected to fail, and pass unchanged.
Despite their names, it is the budget that gives way in both. Each rule has one more test in `room_test.go`, and a guard in `scripts/guards.sh`.

**A test that changed.** `TestABlockThatTheDiskRefusedDoesNotCountAsCopied` had the budget refuse an only copy, which it no longer does. A full file system of the same size refuses it now, and the assertions are the same.

**Cost.** The index can outgrow its budget, as far as the file system's reserve. `BelayIndexOverBudget` says so. That includes a validator which hears no node for hours, has no archive, and is sent blocks by its peers.
A lowered budget frees space only as new blocks come.

**What it does not cover.** A served chain's final logs still make room, as in any cache, and are lost if it dies before they are archived. So do the blocks of a served chain that takes its share.

## A chain that passed for dead filled the disks

**How it showed.** A testing model broke that cure. One chain's node answered polls of its head too slowly to count, and went on serving blocks. That chain grew to the file system's reserve.
No segment could be assembled for the archive, an honest chain's files made room, and a sound consumer of its logs fell once it was retired.

**Cause.** Whether a chain counts as unserved is its own choice, and its blocks then had no bound.

**Cure.** In `hoards` and `overflows`.

- No chain is given more only copies than the whole budget. A fair share would be too little: a chain may have had nearly all of the budget when it died, and a new disk must copy that.
- With an archive, what exceeds the budget leaves a second reserve free, so the excess does not starve the archiver.

**Tests.** `TestAChainThatPassesForDeadTakesNoMoreThanOneBudget` and `TestWhatExceedsTheBudgetLeavesRoomForTheArchiver`. The testing model's script with one voter passes too. With three, the archive is written, and then a restarted voter stays unready, as below.

**Tests that changed.** Three wrote more of one dead chain than the budget, which is this bug. Their assertions are the same.
`TestDeadChainsLeaveHalfOfTheBudgetToTheOthers` and `TestFilesAboveTheBudgetShrinkOnlyAsBlocksAreWritten` now write it under a larger budget first. `TestOnlyAFullFileSystemRefusesOrRemovesABlockThatMayFall` has a larger budget, and more of the live chain to exceed it.

**Cost.** A new disk whose budget is smaller than one dead chain's unarchived logs stays unready until that is raised. An honest chain that is unheard until it has a whole budget has its further blocks only in memory.

**What it does not cover.** Each chain that passes for dead may take a budget. If the file system is no larger than the budget, one can still fill it, as before either cure, and nothing can then be archived.
A validator that restarts while that chain's blocks are refused stays unready until the chain is heard or the budget is raised, as it did before either cure. `TestAChainThatPassesForDeadKeepsNoValidatorUnready` is expected to fail.
To count such a block as copied would let a new disk with a smaller budget replace the only copies, and a peer does not say whether a block is on its disk.

## Still open: a full file system

If the file system is full of ranks 4 and 5, a new block is only in memory, and `BelayIndexDiskFailing` fires. `TestAFullFileSystemTakesANewBlockThoughTheBucketCannotBeListed` is expected to fail.
There are then more logs that may be irreplaceable than there is room for. Three cures were weighed, and none was built.

- **Keep the last listing on the disk.** While the store is down, a bucket that still has the objects looks just like one that has been emptied. In the second case, the validator would delete the last copy of a dead chain's log, for a block whose node still serves it.
- **Evict another chain's unfinalized blocks.** That puts one block that may fall in the place of another. It is the change that was undone.
- **Stop following.** The logs would then not even be in memory, and would be lost as surely if their chain died. And no rollback would be caught meanwhile.
