# A restore passed over the archive, or failed on it

**Who found it.** Models that were testing the operator's tools and the object store, and one that read the code.

**How it showed.** A restore lost a halt without asking if its file had no `archive` or a wrong prefix, or if a tail was missing. One SlowDown failed it, and so did a flipped bit in an object's first byte.

**Cause.** No copy counted as no later copy. No request was sent twice. The version's byte was believed, though nothing authenticates it.

**Cure.** A backup says in its gzip header that its cluster has an archive. The restore asks in all three cases. Reads and listings are retried for 5 s. A later version is damage, unless the store has that release's mark.
To ask at every restore with no archive was considered. It would have broken the scripts of all who have none.

**Tests.** `TestRestoreAsksBeforeItGoesOnWithoutTheClustersArchive`, `TestRestoreAsksBeforeItGivesUpWhatIsBeyondAMissingTail`, `TestRestoreOutlastsAStoreThatSaysSlowDown`, `TestAFlippedBitInAnObjectsVersionIsDamage`.

**Cost.** A restore into a new archive needs `--copy none`. One fails after 5 s if the store is down, and after a minute if it hangs.

**Cured later:** [a backup from before the archive](archive-unknown.md).
