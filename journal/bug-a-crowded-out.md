# A-crowded-out: a dead chain's archived logs pushed another chain's only copies off the disks

**How it showed.** An independent tester found it in [A-damaged-object's cure](bug-a-damaged-object.md), with real validators and a real store. A retired chain filled most of the budget, and all of that was in the archive.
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

**Tests.** `TestADeadChainsArchivedSegmentMakesRoomForWhatTheArchiveLacks`, `TestWhatTheArchiveLacksMakesNoRoomForWhatItHas` and `TestABlockThatTheDiskRefusedDoesNotCountAsCopied`. The tester's own script passes too.

**Tests that changed.** One test demanded this bug: that a dead chain's archived segment outlast blocks that no archive had. `TestADeadChainsArchivedSegmentOutlastsThoseOfALiveChain` replaces it, and differs in that the live chain is archived too.
The stories of A-damaged-object and [B-no-archive](bug-b-no-archive.md) now archive two segments and one, where each had four. Their faults and waits are the same, and both still fail on the build before their cures.
The simulation's index has no files and no writer, so its stand-in for the new wait returns at once.

**Cost.** A validator whose budget or disk is too small for a dead chain's unarchived logs stays unready after a start, though it answers, until it is given room.

**What it does not cover.** A dead chain's archived segment that has made room, or that a new disk had no room for, has only the archive.
And if dead chains' unarchived logs fill the budget, the other chains' blocks are kept in memory only. Should such a chain die or drop them, they outlast a restart of every validator only if room is made first.

## What a further tester found

- **Still open.** A live chain's unfinalized blocks can keep another's off a full disk, as a dead chain's bytes count in what they are to share. `TestADeadChainsSegmentsAreNoPartOfWhatTheOthersShare` is expected to fail.
  To leave those bytes out was tried, and undone. The next tester found that one live chain then always has its share, and loses its finalized and fallen blocks for any new one.
- **Still open.** If the voters restart while the store is down, nothing says that a dead chain's segments are archived, and they make no room. A digest is not enough, as it is agreed before its object is written.
  A cure is left to try: keep the last listing on the disk. `TestADeadChainsArchivedSegmentMakesRoomThoughTheBucketCannotBeListed` is expected to fail.
