# An abandon of a derived chain finalized replaced blocks, and felled safe ones

**Who found it.** Models that were reviewing the design, and tracing the simulation's failing seeds.

**How it showed.** The chain replaced a safe block, or made one safe, while it was unheard. After an abandon, the replaced block became finalized, or the safe block's sound consumers fell. `abandon_after` did it with no operator. A chain that was forced out also left a finalized block with no halt.

**The cause.** An abandon is sound because settlement shows what a silent chain has posted. Of a derived chain, only the silent nodes know that. Six places put the decree in their stead.

**The cure.** A chain that has died and one that lives unheard give the same inputs, so no abandon can be right. From the third rules on it is refused. An operator voids the first block that is not final, and may then retire the chain, which fells nothing. Where only the sequencer is dead, an op-node's progress is the sign of life that finality needs.

**Tests.** `TestADerivedChainIsOnlyVoidedAndRetiredOnceTheThirdRulesAreActive`, `TestADeadSequencersBlocksAreFinalizedOnlyByANodeThatGoesOnDeriving`.

**Cost.** What rests on a dead derived chain waits for its nodes or for a void, which may be a finality delay deep.
