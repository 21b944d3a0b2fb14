# A retired chain's new logs were valid

**Who found it.** A model that was following up open leads.

**How it showed.** A retired chain built and posted a block, and a check of its log said valid finalized.

**The cause.** The core refused the chain's heads, and took its batches.

**The cure.** The core notes the height of the retirement, and a check of a log above it gets retry, as under a halt.

**A failed try.** The core ignored such batches. `TestARestoredClusterFinalizesWhatWasFinalized` then failed: one restore lost the retirement and finalized the block, and a second restore had passed over its batch for good. So the batches still count, and a block that consumes such a log without a check still stands.

**It came back.** A model that was testing the gate had settlement drop the chain's last batch. The chain posted a rival under the noted height, and its log became finalized. A rollback now lowers that height.

**Tests.** `TestAChainThatTheLastReleaseRetiredHasItsNewBlocksHalted`, `TestARetiredChainsNewBlockIsHaltedThoughItReplacesAnOldOne`, `TestAbandon_ARetiredChainsNewLogsAreNeverValid`, `TestAbandon_ARetiredChainsBatchStillCountsIfSettlementMovesIt`.

**Cost.** For a chain that 659892ff retired, the height is noted only when the new rules become active. A block that falls after the retirement stays halted, even if a later batch brings the same block back.
