# After a sync, the next batch finalized the synced blocks too early

**Who found it.** A model that was making the last check.

**How it showed.** An op-node synced to an unposted block, and the chain then posted. That block was finalized 11 s before its batch. If settlement dropped the batch, it stayed cross-safe or finalized with none.

**The cause.** Once the safe head was above the finalized one, Belay took the finalized one for derived.

**The cure.** [A node must show a record of each block.](../proof-of-derivation.md)

**Tests.** `TestDerived_NoBlockIsPostedAboveOneThatItsNodeOnlySyncedTo`, `TestACreditStopsBelowTheFirstBlockThatItsNodeHasNoRecordOf`.
