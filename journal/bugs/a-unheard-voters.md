# A-unheard-voters: `restore` and `recover` went ahead beside voters that were alive

**How it showed.** A model that tested the operator's tools replaced one of three voters after a backup, paused two, and restored the third alone.
The two woke, and said valid after a halt. That testing model also suspected the second case: with an expired certificate on either side, or a revoked name,
both commands went ahead beside a cluster that was serving. Real processes did so for all three.

**Cause.** They counted a paused majority in a list that could be out of date, and took every failure to ask for silence.

**Cure.** The rule is now that each process which may be a voter must be heard, or be gone ([survey.go](../../internal/raftlog/survey.go)).

- One address that takes a connection and gives no status is enough to refuse, whether it hangs or replies. Only a validator that says that it is of another cluster is passed over.
- Each validator notes the latest voters beside its configuration, in `belay.yaml.memory.voters`. Both commands look for those too, and for any that an answer names.
- A voter that the file gives a new address is asked at its old one too. A drill must be able to run beside the real cluster, so an old address that only the backup has is only checked for a paused process.
- Most voters that are running and have their votes count as a serving cluster, even during an election.

**Tests.** `TestARestoreGivesUpNoVoterThatIsOnlyPaused`, `TestVotersThatWereAddedSinceABackupOrAnOldDiskAreLookedFor`, `TestRecoverLooksForAServingClusterAtTheVotersFormerAddresses`,
`TestARefusalOfACertificateIsNotTakenForSilence` and `TestAnElectionDoesNotHideAServingCluster`. The testing model's script is now refused.

**What a second testing model found.** Two voters had moved to new addresses, and `restore` looked only at those of the founding. The note and the backup now have each voter where it was last seen.
A third found that `recover` on an old disk passed over that note. `TestARestoreLooksForAVoterWhereItHasMoved` shows both.
A reader's note still lacks the new addresses, so a restore on its machine, from a backup that is older than the move, does not see those voters.

**A test that was changed.** `TestRestore_RecoverSaysWhatToDoAboutAProxyThatHoldsConnectionsOpen` closed one of two proxies, and demanded that `recover` go on. That is the bug, so it closes both.

**Cost.** One paused voter, a proxy that holds connections open, or another program at a voter's address stops both commands until it is stopped or refuses them. They say so.
A machine that is off, and a proxy that hangs up, are no obstacle. Old addresses that are silent take up to 4 s more. A change of members writes one more small file.

**What stays open** is [A10-most-voters](a10-most-voters.md): voters that are cut off, or that nothing on this machine names, cannot be seen.
