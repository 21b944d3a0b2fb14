# A restore forgot the archive's digests, and archived logs were called lost

Found by a model that tested the operator's tools.

**How it showed.** A backup was taken before the bucket was filled. Chain A's history then went to the bucket, and not to the disks. A died, and the cluster was restored from
that backup. A new block consumed two of A's finalized logs, and became invalid for ever. The bucket had both objects, and no index had been lost.

**Cause.** The digests were only in the agreed log. For a segment with no digest, `ConfirmLost` did not ask the store, and the peers' denials were enough.

**Cure.**

1. *A log is not lost while the bucket may have its object.* The store is asked about every segment that is wholly final, and in a cluster that has ever been restored, about every segment.
   An object with no digest counts until the store says that it is absent. After a restore, so does one whose table has another digest: it may have been corrected since the backup.
   The block waits, and `belay status` says why. See `internal/logindex/lost.go`.
2. *The digests are kept.* Each validator notes them in `index/archive`, and in `belay.yaml.memory.archive` beside its configuration. It offers a restored cluster those that it lacks. See `internal/validator/lost_digests.go`.

A wrong digest would be a wrong answer, so these are refused:

| The note is | Why it is not offered |
|---|---|
| another cluster's | Its name has the hash of the cluster's secret. |
| a drill's, or from any history that finalized other blocks | It has the finalized head of its time. Parent links must lead there from the restored cluster's finalized head. The index's marks of finality are not used, as they may be the drill's too. |
| older than a correction | The object in the bucket must have the digest, and no agreed digest is replaced. A validator with no `archive` cannot read the object, and leaves out that test. |

Nothing deleted or overwrote an object for want of a digest. Expiry goes by the times in verified tables and in blocks, and an object is replaced only once all its blocks have been had again. A test now holds that.

**Tests.** `TestAnObjectWhoseDigestIsForgottenIsNeitherLostNorTouched` fails without the first part, and `TestRestore_ADeadChainsArchivedLogsOutlastARestoreFromBeforeTheyWereArchived` without the second.
`TestRestore_ADrillsNoteOfDigestsIsNotOfferedToTheRealCluster` says valid of a made-up log if the finalized head is not compared.

The notes were [mended further](digest-notes.md).

**Still open: C-lost-digests.** If no usable note is left, a dead chain's objects cannot be believed, since whoever has a backup can make one. Their consumers wait. The same holds for an object that was corrected after
the backup, and if the blocks between the note's finalized head and the restored cluster's are on no disk. `TestRestore_ADeadChainsArchivedLogsAreReadThoughEveryNoteOfTheirDigestIsLost` is marked for it, and fails plainly if the consumer falls.

**Cost.** While the store is down, a block that needs a dead chain's lost logs now also waits if their segment is final and was never archived, or if the cluster has ever been restored. After a restore, an object whose table is damaged
must be deleted before its logs count as lost. A week's note is about 95 kB a chain. It is written and synced in both places when a digest changes, and at most every 10 s as finality rises.
