# A18: a restored cluster called finalized logs invalid

**How it showed.** Before the confirmation, a message from or to a chain that was added since the backup got `invalid unknown-chain`. And a validator whose file named that chain exited at its start.

**Cause.** Both took the backup's list of chains for the truth, though the confirmation is what says so.

**Cure.** Until then an unknown chain gets retry, from checks and from every other method. Such a validator starts, and refuses to confirm the chains until that one is added again.

**Tests.** `TestRestoredClusterCallsNoLogOfAChainAddedSinceTheBackupInvalid` and `TestRestore_AValidatorWhoseFileNamesAChainThatTheBackupLacksStarts`.

**Cost.** None. A validator whose file does not name the chain still takes the operator's word.

## What a separate model's review found

`supervisor_localUnsafe`, `_localSafe`, `_crossSafe` and `_finalized` still said "unknown chain". They now say retry, and the first test above has them too.
