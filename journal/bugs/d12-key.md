# D12-key: a backup let its holder forge a log

**How it showed.** By reading. The log index's key is in every backup, and cannot be changed. With it, two logs with one fingerprint took about 2⁶⁴ steps to find. Emit one, and the other checks as valid.

**Cause.** A fingerprint depended only on the key, the log and its position, so a pair could be sought before the block was built.

**Cure.** Each fingerprint is also salted with 16 bytes of its block's hash. That hash depends on the log, so every log that an attacker might emit has another salt, and no search for a pair is quicker than a search for one match.
The key no longer has to be secret.

A new key at each restore was the obvious cure, and was not taken. It would discard the index and the archive, which may have [the only copies](a23-only-copies.md) of a dead chain's logs. And the next backup would hold the new key.

**Tests.** `TestAPairOfLogsThatWasFoundWithTheKeyDoesNotCollideInTheBlockThatEmitsOne` makes the attack on 3 bytes of the fingerprint, where it is quick.
`TestABlockThatAnEarlierVersionFingerprintedIsStillRead` and `TestAnObjectMayHoldBlocksWithSaltAndWithout` cover what was written before.

**Cost.** A fingerprint is still one compression of SHA-256. A block's record has a new kind, and an archive's table a new bit for each block. Blocks without salt are still read, until they expire;
only a pair that was found before such a block was built can harm it. An object without salt is written again if one of its blocks is read a second time, and is not on the disk.

## Tests that were replaced

`TestAnOldBackupDoesNotHoldTheKeyThatARestoredClusterUses` was expected to fail, and asked for that new key. The first test above asks instead that the forgery fails for someone who has the present key.
