# A retirement that was repeated after a restore lost finalized logs

**Who found it.** A model that was testing upgrades and restores.

**How it showed.** A chain was retired again while its node was down, and the node then returned. An inbox chain's finalized logs got retry for ever. A derived chain, and its consumer, never showed heads again.

**The cause.** The retirement took its height from the backup's branch, and ended the reading of the chain's nodes.

**The cure.** An inbox chain's retirement is refused until its batches have been taken. A derived chain may be dead for good, so its retirement is taken, but has no height yet. Its nodes are read until they have said how much is safe, and that becomes the height.

**Tests.** `TestRestore_ARetirementHaltsNoLogThatWasFinalized`, `TestRestore_ARetiredDerivedChainIsReadUntilItIsAsFinalAsItWas`.

**Cost.** What a derived chain makes safe between its retirement and its nodes' return counts too. Nothing tells that from what the lost log had finalized.
