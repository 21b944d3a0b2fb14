# C-dead-rival: a dead chain could not be abandoned behind a batch that nobody could place (open)

**How it showed.** Simulated seed 9001799, at 8efffbd4. A chain rebuilt, posted its new branch, and died before Belay had read any of it. Every abandon then failed with "chain 2 has moved", and its consumers waited.

**Cause.** A batch that differs from the published blocks displaces them only once a header, or nodes that are heard, show that it is [not misnumbered](bug-b6-off-by-one-batch.md).
And a plain abandon fells no block that a waiting batch may hold. With the nodes dead, neither wait ends.

**What was cured.** The refusal says what it waits for, and that force ends the wait. `TestAnAbandonThatABatchHoldsUpSaysToUseForce` shows both.

**Still open.** `belay status` advises the plain abandon first, and `abandon_after` does nothing. The core could let an abandon pass a batch that is known to differ, as the blocks fall either way. That was not tried, for lack of time to attack it.
`TestADeadChainIsAbandonedThoughItHasPostedARivalThatNobodySaw` is expected to fail. The simulation's judge does not name this bug, so such a seed fails.

**Cost.** None.
