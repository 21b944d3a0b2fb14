# No running voter could be replaced while the history was first being filled

**Found by** a model that was trying to break [an earlier cure](a-voter-left-with-the-last-copy.md), which had caused it.

**How it showed.** Three healthy voters were reading 100 hours of history from their nodes. `belay members replace` said each time that one was "still copying its share".

**Cause.** A running voter could leave only once every other had ended its backfill. What the disks held was compared only if a disk was low, or a voter had stopped.

**A failed try** spared `mayNeed` a voter that had just been asked. The voters are seldom equally far, so one of them nearly always has something to take from another.

**Cure.** The disks are compared while they are filling too. The voter that leaves is asked first, and the others get 5 s to reach where it was. What it reads meanwhile, the nodes still serve.
It still waits until each has asked it for a dead chain's blocks, as the comparison has only final ones.

By reading, that alone would have opened a loss. A validator that has just started cannot yet tell which of its unsealed blocks are final, and left them out of its list.
It now lists them apart. They count against its leaving, and not for another's.

**Tests.** `TestARunningVoterMayLeaveWhileTheHistoryIsBeingFilled` and `TestADiskMayHaveTheLastCopyOfABlockThatItCannotYetTellToBeFinal`.

**Cost.** A refusal can take 5 s longer. A voter of 659892ff cannot list its blocks, so it still waits for the filling.
