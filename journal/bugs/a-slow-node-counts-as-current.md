# A node that trailed, or imported slowly, counted as current

- **Found by:** a model that was making the last check of 12f1ce31, and another that reviewed that release.
- **How it showed:** With a block time of 2 s, a node imported a block every 3.4 s. A dropped log was still valid 29 s after its rollback. Beside a node that trailed by 2.7 s, a sound consumer fell. So did a posted block, beside a node of settlement that trailed, or froze with no true `block_time`.
- **Cause:** A node earned its currency by keeping pace, at any age. With no block time it needed no sign of life at all.
- **Cure:** [One rule says that a node is current](../current-nodes.md).
- **Tests:** `TestANodeThatTrailsSteadilySupportsNoAnswer`, `TestANodeThatTrailsRefutesOnlyOnceItHasABlockFromAfterTheConsumer`, `TestASettlementNodeThatTrailsSteadilyShowsNothingUnposted`, `TestSettlementsNextBlockIsDueAfterItsLeastGapWhateverIsConfigured`, `TestAFrozenNodeSupportsNoAnswerThoughItsChainHasNoBlockTime`.
