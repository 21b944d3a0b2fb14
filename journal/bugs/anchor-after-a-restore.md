# A chain that was added again after a restore made finalized blocks invalid

**How it showed.** A model that tested the operator's tools added chain D after a backup. Below its anchor, D had consumed a log that was rolled back. The backup was restored, and D was added again, as the procedure says.
D's finalized blocks became invalid for ever, and so did a finalized consumer on another chain.

**Cause.** `chains add` chose a new anchor by the backup's finalized heads, so a lower one. History that the lost log had trusted was then judged. The command even wrote over the old anchor in the file.

**Cure.** A lost chain comes back with the anchor that it had, or not at all. See `internal/validator/lost_chains.go`.

- Every validator, voter or reader, notes the anchors of added chains in `belay.yaml.memory.chains`. The note names its network, and has no URLs.
- Until the confirmation, `admin_addChain` takes only the anchor in that note, or else in the validator's configuration. `chains add` gets it from `admin_lostChains`. `restore` and `recover` refuse a configuration that differs from the note.
- A validator that knows no anchor refuses, and says where one may be found.
- The confirmation is refused while the note has a chain that the cluster lacks. Only the configuration counted before.

**Tests.** `TestAChainThatIsAddedAgainAfterARestoreKeepsItsAnchor`. `TestRestore_AValidatorWhoseFileNamesAChainThatTheBackupLacksStarts` now also tries another anchor.
`TestYesVoidsNoBlockThatMayHaveBeenFinalized` adds a chain that the cluster never had, so it now gives `--new-anchor`. It demands the same.

**Cost.** One more file, one admin method, and a refusal. If every note and configuration is lost, nothing says which anchor the chain had. The operator can then give [`--new-anchor`](new-anchor.md).
At first a validator consulted only its own note; see [the sequel](voter-that-missed-a-chain.md).
