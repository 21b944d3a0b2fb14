# A22: a restore let a revoked member in, and a start spoiled an earlier version's folders

**How it showed.** A reader that was revoked after a backup could join again once that was restored. And this version, started on aadf8e7's folders, rewrote their logs before it refused them, so aadf8e7 could no longer take the backup that it advised.

**The cause.** A restore took the revoked names from the backup alone. And an old record was noticed only when it was applied, which is after the bootstrap has written the log.

**The cure.** A restore adds the names in the machine's [memory file](a9-parted-histories.md), and its bootstrap adds those that any voter reports. A name that the operator lists as a voter is left out.

The log's file now gives its format, and a folder with an earlier one is refused before anything is written. That includes baa0000's, since some of its records now have other effects, and to apply them again could give other notices.
Validators also tell each other the version of their protocol, and refuse an earlier one. `restore` and `recover` stop if such a validator answers.

**Tests.** `TestANameRevokedSinceABackupStaysRevoked` and `TestANameRevokedSinceTheBackupStaysRevokedThroughARestore` are under `internal/raftlog`, and `TestAnEarlierVersionIsRefusedWhicheverEndCalls` is in `internal/peer`.
The stories `TestAFolderOfAnEarlierVersionIsRefusedBeforeItIsTouched` and `TestAClusterMovesFromBaa0000ByBackupAndRestore` use files that those versions wrote.

**Cost.** The log is read once more at each start. A revocation is still lost if every folder and memory file that knew of it is.

For the notices of a cluster that moves, see [A-move-notices](a-move-notices.md).

## What a separate model's review found

It recorded what baa0000 agreed in seeds of its own simulation, and applied those records with this version. Of the first 60 logs, 6 came out differently.
At baa0000 an abandoned chain's blocks fell as they lost their batch, and now that takes a record of its own. So they stayed, and most later records were refused as stale. The move lost falls, heads and an operator's readmit.

A restore now applies an earlier version's records with that one old rule. All of 400 logs then give the same heads and the same count of notices, record by record.
`TestAMoveFromBaa0000KeepsWhatFollowedAnAbandonedChainsLostBatch` keeps one of them.
