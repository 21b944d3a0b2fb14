# A restore without the takeover secret erased the settings, and locked them

**Who found it.** A model that was testing the operator's tools.

**How it showed.** An operator added a credential and replaced a node. All three voters crashed, and `belay recover` ran at one whose `takeover.hex` was missing or wrong. It succeeded. Even with the right secret back at every voter, the credential was refused and the removed node was read again. Every change of settings was refused, and the status said "All is well".

**Cause.** The restore took any other key for a deliberate replacement. It dropped what it could not decrypt, and named the wrong key in the settings, while the cluster still heeded the right one. The other voters then discarded their memories, as those named another key.

**Cure.** The settings take the voter's key only if the cluster will heed it: with `--forget-old-secrets`, in a drill, or if it does already. Otherwise the restore leaves them encrypted as they are. It refuses if it needs them, because an operator has set some, or the file lacks a chain.
Going ahead then too was considered and left out: the restore must ask the chains' nodes, and the file's may be the ones that were removed.

**Cost.** Such a cluster, if its secret is lost, is restored only by replacing the secret, which waits for settlement's finality.

**Tests.** `TestSettings_ARestoreWithoutTheTakeoverSecretErasesNone` and `TestSettings_ARestoreWithoutTheTakeoverSecretLocksNone`. On real processes the finder's case is refused, and keeps everything once the secret is there.
