# A final block whose write failed was not written later

**Found by** a model that was [going through each path that drops data](../who-may-delete.md). It was not shown on real processes.

**How it shows.** The disk has room, but its writes fail while some blocks become final. They then stay only in memory, though the history counts as filled. If the nodes prune them before a restart, they are lost.

**Cause.** Only a lack of room made the backfill begin again. Any other failure was noted, and acted on only when a voter was to leave. A file system's own `ENOSPC`, as for lack of inodes, was not even noted.

**Cure.** The backfill begins again by itself, and the history is not filled until a round has had no such failure.

**A failed try.** At first the note was cleared as the new round began. A question whether a voter may leave could then see the old round's end, and no note.

**Cost.** A disk that goes on failing has its history walked again, after pauses that double from 1 s to an hour.

**Test.** `TestFinalBlocksThatTheDiskFailedToWriteAreWrittenOnceItCan`.
