# B1: a block that was left just after its batch was rolled back

**How it showed.** With no fault. Settlement's nodes trailed by 0.6 s, and the chain left a block 0.1 s after its batch landed. Its consumers became invalid for ever.

**Cause.** Settlement was asked at once, when healthy nodes may still lack the batch.

**Cure.** Rule 1 of [the gate's rules](../read-or-unreached.md): only replies to requests sent a second after the drop count.

**Tests.** `TestRollback_NoFalseNoticeIfABlockIsLeftJustAfterItsBatch`, `TestSettlementIsAskedASecondAfterTheBlocksWereDropped`.

**Cost.** About a second on every cascade, in which the blocks and their dependents get retry. [The figures](../read-or-unreached.md#what-it-costs).
