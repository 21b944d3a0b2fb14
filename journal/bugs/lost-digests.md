# A dead chain's archived logs are not believed once every digest is lost

**Found by** a model that was looking for guesses. It is what [an earlier cure](forgotten-digests.md) left, and it is still open.

**How it shows.** The backup is older than the objects. The restore has no copy of the agreed log and no note of digests, and no disk or node has the blocks. Their logs get retry.
`TestArchive_ObjectsAreBelievedAfterARestoreWithNeitherANoteNorTheLogsCopy` is marked for it.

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

## A fix that is left to try

The two histories hold only for objects as they are written today. A model that checked them proposed a signature by the takeover key inside each new object, over its cluster, chain, range and digest.
That cannot be lost apart from the object, and the second history cannot make it. It has not been tried.
