# A stale node ended a dead chain's abandon

- **Found by:** a model that was making the last check.
- **How it showed:** An abandoned chain's node returned, imported a few old blocks, and stood still. The chain was no longer abandoned, and a new consumer got no notice in 25 s. No answer was wrong, and the status advised a second abandon.
- **Cause, by reading:** 05dfc0f8, which lets an abandoned chain be followed while it catches up. Its `evenLate` takes any move for the chain's return.
- **Cure:** [An old head is followed, and ends no abandon](../current-nodes.md#an-abandon-and-old-heads).
- **Test:** `TestANodeThatImportsOldBlocksEndsNoAbandon`.
