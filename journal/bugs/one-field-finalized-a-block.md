# A wrong `current_l1` finalized a block with no batch

**Who found it.** A model that was replaying other projects' bugs. Base's rollup node once gave settlement's head in that field.

**How it showed.** The node stalled, and settlement dropped a batch. The block was finalized after 3 s.

**The cause.** `current_l1` alone showed that the safe head came from the agreed branch.

**The cure.** [The node's record](../proof-of-derivation.md) must name an agreed block, and finality needs `finalized_l2` too.

**Tests.** `TestDerived_NoOneFieldFinalizesABlock`, `TestANodeThatHasStalledPostsNothingThoughItNamesSettlementsHead`, `TestABlockIsFinalizedOnlyOnceItsNodeCallsItFinalized`.
