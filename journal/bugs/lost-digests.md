# A dead chain's archived logs were not believed after a restore that took no copy of the log

**Found by** a model that was looking for guesses. It is what [an earlier cure](forgotten-digests.md) left.

**How it shows.** The backup is older than the objects. The restore has no copy of the agreed log and no note of digests, and no disk or node has the blocks. Their logs get retry.
`TestArchive_ObjectsAreBelievedAfterARestoreWithNeitherANoteNorTheLogsCopy` was marked for it.

**Cure.** With `--copy none` the digests were still in the bucket, in the log's signed copy. A confirmation now makes notes of them before it gives that copy up, and names what it cannot bring back. [The design](../archive-what-no-disk-has.md) has the rest.

**Tests.** That one, `TestArchive_ADeadChainsArchivedLogsOutlastARestoreThatTakesNoCopyOfTheLog`, `TestArchive_AConfirmationNamesTheArchivedLogsOfADeadChainThatItWouldLose`, `TestArchive_AStagingCopysDigestsAreNotTakenFromItsCopyOfTheLog` and `TestArchive_NoDigestIsTakenFromACopyOfTheLogThatIsNotSigned`.

The rest of this page is about the case that no cure reaches: the log's copy has been deleted too, so that every digest is gone.

## Why these objects cannot be believed

The restored cluster has the backup, its configuration and secrets, and the bucket. An object has a 16-byte fingerprint of each log, and no receipt or header. So nothing in it can be tested against a block's hash.
Take an object O, which says that a block has the log L.

1. The block has L. The cluster wrote O, and then lost its disks.
2. The block lacks L. Somebody with the backup and the store's credentials made O, with the backup's index key and the block's true hash, and put it in place of the cluster's object. Then the cluster lost its disks.

In both, the cluster sees the backup and a well-formed object with the true hashes. Only the receipts tell them apart, and those went with the nodes, so waiting cannot help.
A check of L must be valid in the first, and never in the second. Only retry is right in both.

## What was considered

| Option | Why not |
|---|---|
| A keyed sum in the object, or a note of digests in the bucket | Every backup has the cluster's key, so the second history has these too. |
| A signature by the takeover key, which no backup has | The log's copy is just that: the digests, signed, in the same bucket. This case is the one in which it was deleted, or the operator refused it with `--copy none`. A second signed list would share its fate. It would also vouch for a drill's objects, and for an object that was since corrected. |
| Headers and receipts in each object, to be tested against the finalized head | This would end the doubt for new objects, if the blocks above them were stored too. Receipts are about a hundred times the size of fingerprints, and validators do not keep them. It was not built. |

## A try that was not kept: sign each object

The two histories hold only for objects as they are written today. A model that checked them proposed a signature by the takeover key inside each new object, over its cluster, chain, range and digest.
That cannot be lost apart from the object, and the second history cannot make it.

With [`signed-objects.patch`](../experiments/signed-objects.patch), a voter ends each object with its finalized head, and a signature over that, the object's name and its digest. An object with no agreed digest then serves as its own note.
The marked test passed. Two new tests, which are in the patch, failed:

- **A signature cannot be withdrawn.** An object with a misread log was corrected, and its earlier bytes were put back. Their signature still counted. By the code, a restore would then agree on that digest, and call a real log invalid where it now says retry.
  That takes no secret: a store that returns to an earlier state is enough. This was shown in a unit test, up to the signature's check. A stale note has the same weakness, but it is not in the store's hands, and a running validator renews it.
- **It does not help if the chain finalized more after the backup,** which is why most objects are later than one. The backup had block 250 as final, and the object was signed at 266. No parent link leads there from the cluster's head, so block 8's log still got retry.
  Comparing the object's own hash of block 250 should save the blocks up to it. That was not built.

So it trades a retry for a possible wrong answer, and ends the rule that the store cannot cause one. To know that an object is the latest takes something outside it: the log's copy, or a note.
Each test ran once. The patch was not run in the simulation, or beside 659892ff.
