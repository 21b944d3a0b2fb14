# A lost chain was added as a new one, and its invalid block was finalized (lost-chain-as-new)

**Who found it.** The model that wrote [the cure for lost chains](../lost-chains.md).

**How it showed.** A chain was added after the backup, and kept a posted block that Belay had called invalid. A restore lost the chain and every note of it. `belay chains add` later took it as new, from an anchor above that block.

**Cause.** A new chain's history is trusted, and nothing told this chain from a new one.

**Cure.** [A chain that may have been lost must have consumed nothing](../lost-chains.md#a-lost-chain-that-seems-new).

**Tests.** `TestALostChainThatIsAddedAsANewOneHasNoInvalidBlockFinalized`, `TestRestore_OnlyAChainThatTheArchiveKnowsOfIsTakenForALostOne`.
