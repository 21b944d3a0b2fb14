# C-dead-rival: a dead chain could not be abandoned behind a batch that nobody could place (open)

**How it showed.** Simulated seed 9001799, at 8efffbd4. A chain rebuilt, posted its new branch, and died before Belay had read any of it. Every abandon then failed with "chain 2 has moved", and its consumers waited.

**Cause.** A batch that differs from the published blocks displaces them only once a header, or nodes that are heard, show that it is [not misnumbered](b6-off-by-one-batch.md).
And a plain abandon fells no block that a waiting batch may hold. With the nodes dead, neither wait ends.
In that seed the horizons were small, so later batches were left unread, and might have held anything. With the real horizons it takes a vast backlog, or a later batch that has the published block.

**What was cured.** The refusal says what it waits for, and that force ends the wait. `TestAbandonThatABatchHoldsUpSaysToUseForce` shows both.

**Still open.** `belay status` advises the plain abandon first, and `abandon_after` does nothing. If the first batch is misnumbered, the second posts the block, and it must not fall. So Belay waits for an operator.
`TestAbandon_ADeadChainIsAbandonedThoughItHasPostedARivalThatNobodySaw` is expected to fail. The simulation's judge does not name this bug, so such a seed fails.

**Cost.** None.
