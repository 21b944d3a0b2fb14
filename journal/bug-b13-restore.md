# B13: a restore spares a consumer whose source was rolled back (open)

**How it shows.** B1 is cross-unsafe in a backup. Its source A1 is then replaced by a block with the same log. After a restore, B1 is cross-unsafe again, though Containment says that it falls.
The log that it names is canonical, so Support holds.

**Cause.** A restore forgets the links of all that is not cross-safe, and reads those blocks again.

**Why it stays.** If B1 has been posted, no cure exists. Another restore may have finalized it, and the backup and the chains are the same in both worlds: see [several restores](anchors-and-restores.md#several-restores)
and `TestASecondRestoreUndoesNothingThatTheFirstFinalized`. If it has not been posted, a cure could keep the backup's links until settlement has been read to its head, and then use those of unposted blocks. That was not built.
A mistake in it would make a finalized block invalid.

**Test.** `TestAConsumerInTheBackupFallsThoughItsLogHasReappeared`, expected to fail. It has the unposted case.
