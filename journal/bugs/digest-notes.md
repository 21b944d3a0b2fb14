# Notes of digests were ignored, overwritten, or of no use

Found by a model that tested [the notes](forgotten-digests.md). In each case chain A is dead, and the bucket is whole.

| How it showed | Cause | Cure |
|---|---|---|
| Every voter started on an old disk. A note with three digests was overwritten by one with a single digest. | Only the log's index was compared, and that passes the note's again. | A note is set aside if the next lacks any of its digests, but for the lowest, which this process has seen expire. The index is no longer noted. |
| After that start the notes were never offered. | They were read only after a restore. | All are read at each start, and when one is set aside. The tests of a digest are the same. |
| A was abandoned, and a new consumer of a finalized, archived block fell. | The old log had never seen that block, and no block may wait for an abandoned chain. | No digest tells of such a wait while a note has the block's object. `belay status` says why. |
| After a restore a consumer fell, as the file had no `archive` and the note could not be offered. | `ConfirmLost` counted only an agreed digest. | A note counts too. It need not be shown to be of this history, as it only makes a block wait. |
| A finalized one block after the backup, and the note was useless for an object far below. | The note had only its latest finalized head. | With each digest it has the lowest finalized head that the validator saw above the object. Parent links to either will do. |

**Tests.** `TestANoteOfDigestsIsSetAsideUnlessWhatTheNextLacksHasExpired`, and those in `test/stories/archive_digest_notes_test.go`.

**Still open.**

- *C-lost-digests.* The note has no head that the cluster can reach. It is so if the object's blocks are above the cluster's finalized head, if the validator first saw them as final under a higher head,
  or if the blocks between the heads are on no disk. Consumers wait.
- *C-forgotten-archive.* Only a validator's own note holds back its digest of a consumer. With none, the consumer falls if no validator has `archive`, or if every voter went back to before the source was final.
  In that case a consumer whose wait was agreed before the abandon falls with it, as the core does not know of notes. So does one of a block that was final and not yet archived.
  The marked test shows the first case. To wait whenever a restored cluster has no archive would keep every cluster without one from ever giving up a lost log, so that was not done.

**Cost.** A note is about twice as large. A start after objects have expired may set one aside for each chain, and it is deleted at a start or a restore once its blocks have expired.
A drill's note makes a consumer of an abandoned chain's block at those heights wait where it would have fallen. Delete the note and restart, or void the block.
