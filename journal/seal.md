# Sealing a notice

## The problem

A Raft log does not show how much of its end was agreed. When most disks are lost or old, the cluster goes on from one log. A notice at its end may have been agreed and told, and must stay.
Or a leader that was cut off appended it, and the others finalized its blocks. [The first cure](bugs/a-recovered-notice.md) guessed, by a file of counts. A review then showed two wrong answers at de916af3, each in 5 runs of 5:

- A plain start applied a rollback that was never agreed, and a finalized block became invalid for ever (`TestNotice_APlainStartKeepsNoRollbackThatWasNeverAgreed`).
- So did `recover`, when the log had gone back and `log.counts` had counted another notice of the same number (`TestNotice_ACountOfAnotherNoticeVouchesForNoRollback`).

The opposite guess lost a notice that others had told. That was the known issue A-doubtful-notice.

## The options

| Option | Result |
|---|---|
| Keep the log's end | Fells finalized blocks. |
| Drop what the survivor had not seen agreed | Loses told notices. Needed `log.counts`, other survivors as witnesses, and a question to the operator about each void. |
| Store Raft's commit index | Not built. A follower learns it after the leader has told the notice, so it has the second option's fault unless the leader waits for a majority to store it. That is a seal by another name, inside Raft, and backups would lack it. |
| **Append a seal, and tell nothing until it is agreed** | Chosen. A sealed notice was agreed. An unsealed one was told to nobody, unless every disk with its seal is lost. |

The review's trial ran `cascades.yaml` twice on each build, on three cores. The median cascade was 1,044 and 1,047 ms without the seal, and 1,055 and 1,048 with it.

## What differs from that trial

- **One rule, written once.** The trial had one replay in the replica and another in the restore. `safety.Unsealed` now serves both.
- **Only the notices are dropped.** The trial's plain start dropped every record after an unsealed notice. A halt among them may have been acknowledged, once a seal that this disk lacks was agreed.
  Nobody has seen an unsealed state, so no later record rests on it, and each is simply applied again without the notice. That also replaced the list of the kinds that a recovery carried over.
- **The rules' number says which notices need a seal,** in place of a second prefix for dated records.
- **A checkpoint is saved only where no seal is due.** Otherwise it could hold a notice whose seal comes after it, and two copies of one log would disagree about what a restart drops.

Every validator appends the seal as it applies the notice. The leader is first, so the cost is one round. The others' seals are a few bytes each, and are sent again to a new leader like any record.
If only the leader sealed, a follower would need a timer, and a leader that had diverged would stall them all (`TestNoticeIsToldThoughTheLeaderDiesBeforeItsSeal`).

## What it costs

If every voter stops between a notice and its seal, the notice is judged again from the chains (`TestNoticeThatACrashLeftUnsealedIsJudgedAgain`). A void in that place was not acknowledged, and must be repeated.

The logs of de916af3 have no seals. A plain start keeps all their notices, as that release did. `recover` refuses such a log if its last notice is uncounted and some voter is unheard, and names the release that can guess.

The models in `spec/` are unchanged. To them a seal is one more write, and a notice counts as acknowledged when its seal is.
