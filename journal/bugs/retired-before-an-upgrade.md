# An upgrade stranded a retired derived chain's blocks

**Who found it.** A model that was testing the operator's tools.

**How it showed.** 659892ff retired a derived chain. After the upgrade its cross-safe blocks, and their consumers, were never finalized.

**The cause.** The new rules wanted the word of nodes that are no longer asked.

**The cure.** Such a chain keeps the old rule.

**Tests.** `TestADerivedChainThatWasRetiredBeforeAnUpgradeIsStillFinalized`.

**Cost.** It keeps [the old rule's risk](abandon-of-a-derived-chain.md) too.
