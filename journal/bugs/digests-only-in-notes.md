# A second loss just after a confirmation lost a dead chain's archived logs

**Found by** [a model that tried to break the cures of restores](../breaking-last-copies.md), in 8 of 8 runs.

**How it shows.** A restore with `--copy none` is confirmed, and the machines are lost in the next second. After another restore, a dead chain's archived logs get retry. No confirmation named that loss.

**Cause.** The confirmation gave up the old copy of the log once its digests were in local notes. They reached the agreed log only afterwards, one by one.

**Cure.** Before a copy is given up, each digest that only it has is agreed and copied to the archive, or named as a loss. That holds for a chain with nodes too, as they may have pruned.
The first cure named the objects above the backup's finalized head only for a dead chain, reasoning that a live one must serve them again. A second model broke that in 4 of 4 runs: the chain died just after the confirmation, with the machines. So they are named too.
A note no longer says which objects the backup shares with its copy, since those digests need no note.

| Option | Outcome |
|---|---|
| Propose the usual `Archived` records first | A wrong guess. The core refuses every observation until the confirmation. To let this one through would let an unconfirmed cluster's archiver agree on objects too. |
| Put the digests in the confirmation's record | Not built. A week of 120 chains is 6 MB in one record, and the archive notes which copies are replaced before that record is proposed. |
| Each confirmation reads the copies that earlier ones gave up | Not built. The second restore could not tell its first backup's cluster from a staging copy. |
| A record for each chain, `KeepDigests`, that only an unconfirmed cluster takes | Chosen. A week of one chain is 46 kB. |

**Tests.** `TestRestore_ADeadChainsArchivedLogsOutlastASecondRestoreJustAfterAConfirmation`, `TestRestore_ADeadChainsArchivedLogsOutlastTwoRestoresThatTakeNoCopy`, `TestArchive_AConfirmationNamesTheArchivedLogsOfALiveChainThatItCannotTakeOver`, `TestArchive_AConfirmationNamesTheLaterArchivedLogsOfALiveChain` and `TestDigestsAreKeptOnlyBeforeTheConfirmationAndReplaceNone`.

The story that first showed it was played again later, on real processes, and kept the log in 8 of 8 runs.
