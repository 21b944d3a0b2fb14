# A22: a restore let a revoked member in, and a start spoiled an earlier version's folders

**How it showed.** A reader that was revoked after a backup could join again once that was restored. And this version, started on aadf8e7's folders, rewrote their logs before it refused them, so aadf8e7 could no longer take the backup that it advised.

**The cause.** A restore took the revoked names from the backup alone. And an old record was noticed only when it was applied, which is after the bootstrap has written the log.

**The cure.** A restore adds the names in the machine's [memory file](bug-a9-parted-histories.md), and its bootstrap adds those that any voter reports. A name that the operator lists as a voter is left out.

The log's file now gives its format, and a folder with an earlier one is refused before anything is written. That includes baa0000's, since some of its records now have other effects, and to apply them again could give other notices.
Validators also tell each other the version of their protocol, and refuse an earlier one. `restore` and `recover` stop if such a validator answers.

**Tests.** `TestANameRevokedSinceABackupStaysRevoked` and `TestANameRevokedSinceTheBackupStaysRevokedThroughARestore` are under `internal/raftlog`, and `TestAnEarlierVersionIsRefusedWhicheverEndCalls` is in `internal/peer`.
The stories `TestAFolderOfAnEarlierVersionIsRefusedBeforeItIsTouched` and `TestAClusterMovesFromBaa0000ByBackupAndRestore` use files that those versions wrote.

**Cost.** The log is read once more at each start. A revocation is still lost if every folder and memory file that knew of it is.

**The open bug A-move-notices.** A cluster at baa0000 must move by backup and restore, and a restore forgets the notices. Its backup holds records and not notices, so this version cannot be sure to give the same ones again.
