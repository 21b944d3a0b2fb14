# Old disks lowered the finalized heads

**Who found it.** A model that was testing the operator's tools.

**How it showed.** Every data folder went back, with no act or notice since. A derived chain and its consumer showed lower finalized heads for a finality delay, and a void of a finalized block was accepted.

**Cause.** The memory files noted only acts and notices.

**Cure.** They also note the sum of the finalized heights. A log below that is [a known loss](a-known-loss-was-served.md).

**Tests.** `TestDisk_VotersThatRememberAHigherFinalizedHeadWaitForARecovery`.

**Cost.** Such a start needs `belay recover`, though the chains could give the levels again. Each rise of finality writes a small file, and waits for no sync.
