# Anchors and restores

A new cluster, an added chain and a restored cluster all begin in the middle of a history that they did not see. A hostile review got a wrong answer out of each.

| | What happened |
|---|---|
| `init`, `chains add` | Each chain was anchored at its own last finalized batch. B1's batch was final and its source A1 was unposted, so B1 became trusted history. A1 was rolled back, and B1 stayed finalized. |
| `restore` | The backup lacked a chain that was added later. Within 30 ms, before any operator could add it, the blocks that had consumed from it were invalid. |
| `restore` | Notice numbers were used again, so a client waited for notice 4 while notice 1 told its chain to rebuild. |
| any | Settlement does not say which posted blocks were invalid, so the core guessed. The guess could finalize another block than the first cluster had. |

## Anchors

Nothing below an anchor may have consumed from above one.

| Option | |
|---|---|
| Read the receipts near each last final block, and lower anchors until the cut is consistent | Not built. It needs a second digester, and has no bound: any old block may rest on one that is still unposted. |
| **Cut every chain at one time** | A source is never later than its consumer, so headers are enough. |

The time is strictly before the earliest of the chains' last final blocks, because blocks may share a timestamp. An added chain is cut before every finalized head, which `admin_finalizedTime` gives.

I first took this for a change to `init` alone. But a batch had to extend the anchor exactly, and a cut by time falls inside batches. So the core now takes the rest of a batch that
holds the anchor. And a chain whose batcher began late has blocks that will never be posted, so it is never anchored below its first batch, even if that is after the cut. The blocks in between [are then read](bugs/a2-late-anchor.md).

The price is that the slowest chain sets everyone's anchor, and the new cluster reads all of them from there.

## Posted blocks that a chain has left

The guess is gone from the core. The commands list those blocks, and an operator voids them before anything is decided. Three details mattered:

- **Only the first block of a branch is voided,** and only if it forks from the branch that the nodes show. Nothing else can be settled, so junk costs no entries.
- **A hash in the wrong place is not voided.** A batch that is off by one posts a real block at a height where the nodes show another. A void goes by hash, and would undo that block where it belongs.
- **The search begins at the oldest batch that the backup still holds,** not at its finalized settlement block. A batch can be final while its block waits for a source, and fall afterwards.

If a chain's nodes do not agree, or have yet to reach a height at which it posted two blocks, `restore` stops rather than list nothing. `--skip` goes on, as one dead chain must not prevent a restore.

## Several restores

The property of restores lost the log only once. Once it lost it up to four times, and went back to a backup of any of those logs, three runs in four failed within 400 histories.

Backup K has `A1`, linked to `B1`. The cluster goes down, `B1` gives way to `B1'` with the same log, and `A1` and `B1'` are posted and final. There are two worlds:

1. K is restored. `A1` was reported cross-unsafe, so Containment wants it to fall with `B1`.
2. An older backup is restored first. It never knew `B1`, so it must finalize `A1`. That log is lost too, and K is restored. Durability wants `A1` finalized.

No chain got a notice, and K and the chains are the same in both. So one promise must give way. The first restore of world 2 has broken Containment's clause already, as any backup
that is too old must, while nothing may ever take back a finalized block. The rule that we had missed: **a backup's links are not facts, as another log may have judged the same blocks by others.**

| Option | |
|---|---|
| Tell operators never to go back to an earlier backup | What we had. It does not even cover world 2, where the second backup is the newer. |
| Drop a link only when its source falls during the catch-up | Not built. It is a second kind of cascade, with its own conditions. |
| **Forget every digest above the finalized heads** | It replaces the rule for declared links, and the guard against finalizing between two voids. |

With that, 15,000 histories passed at 62a2792. In one run of 5,000, the backup was older than an earlier restore 4,038 times, and the log was lost again during the catch-up 3,399 times.

The price is that those blocks are fetched and digested again, which has not been timed under load. The posted blocks of a chain that is dead by then cannot be, and wait for an operator's void.
[Cross-safe digests are now kept](bugs/a21-dead-chain-after-a-restore.md).
A consumer whose log did not reappear still falls, as a late one.

What a backup holds invalid stays so. A chain that returns to such a block, which a notice has named, has not obeyed. A block that a notice only rolled back, and that was skipped when it was posted later, [is reprieved](bugs/a-silent-invalid.md).

A second pair of worlds remains. A chain has posted `A1`, and now shows a rival. Either `A1` fell with a source that has since returned, or it was finalized and the chain has left it. Settlement and the nodes show the same in both, so only
the operator can say, and `--yes` says the first. Where another chain still shows a posted consumer of `A1`, the command could warn. That needs a digester, and is not built.

## Notice numbers

A restore cannot know how many notices were lost, and the same backup can be restored twice. So "the backup's latest, plus a lot" is not enough. Numbers go on from the time in microseconds, as the log's indexes
already do, and the old notices are forgotten. With a wrong clock a collision is still all but impossible: the two runs would have to pick numbers within a few notices of each other.
The price is sixteen-digit numbers. The console and `belay notices` counted back from the latest, and now stop at `oldestNotice`.

## Moving from aadf8e7

A backup is a checkpoint and the records after it. A checkpoint is written after each megabyte, so a young cluster has none. The new core reads old checkpoints, but cannot apply old observations.

| Option | |
|---|---|
| Keep the old core, to apply those records | Not built. It is the code that was being removed. |
| **Keep the operator's records, and drop the observations** | It is then a restore from a slightly older backup, which must work anyway. |

`TestAClusterMovesFromTrialsByBackupAndRestore` restores a backup that aadf8e7 made. An abandon after the checkpoint is lost, as it states an observation too.

## Whether it works

The seven stories of a restore found one bug in the new core. A consumer that is live together with a source falls with it, even if it has not been digested yet. After a restore, the backup's
long-dead source and today's consumer of its reappeared log were live together, so a finalized block became invalid, in 12 runs of 12. A branch that the nodes have not borne out no longer counts.

Then a second cluster followed `meridian up` for 100 s: 5 chains, 200 messages a second, four rollbacks of 8 blocks whose logs all reappeared and whose consumers were posted, three forgeries by a chain that
ignored its notices, two reorganizations of settlement and a conflicting batch. It took a backup every 7 s, and was afterwards restored from each in turn, with three seeds.

| Of 30 restores | |
|---|---|
| finalized heads were the chains' own blocks, as high as the first cluster's | 30 |
| showed a lower finalized head than before | 0 |
| branches voided | 4 to 21 |
| time for `belay restore` | 0.14 to 0.25 s |
| from the confirmation until it had caught up | 0.4 to 1.6 s |

That is a short history, on loopback, with one voter. A week-old backup needs the receipts of some 50,000 settlement blocks, and has not been timed.

## What is left

- The history below the anchors is trusted, forgeries included. So is a chain's own `finalized` tag, if it has never posted a batch.
- `init` believes a chain's first batch, wherever it begins. It [reads all the others](bugs/a3-whole-history.md).
- A block that fell after the backup, and that its chain never left, stands if its log has reappeared and [it may have been final](bugs/b13-restore.md), or the backup lacks its links.
