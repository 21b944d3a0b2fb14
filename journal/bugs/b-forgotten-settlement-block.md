# B-forgotten-settlement-block: a node that came back on an old disk halted every chain

**How it showed.** A model that tested the core found it. Settlement reorganized, and the new block became final. Its node then restarted on the dropped block, for a second. Belay halted for broken finality.

**Cause.** A head that is known to have been dropped needs a sign of life before it counts as a rival. The core forgets dropped blocks at or below the finalized height, and what was forgotten counted as new.

**Cure.** A rival at the finalized height needs that sign too, unless the node calls it final.

**Test.** `TestSettlementNodeThatComesBackOnADroppedBlockHaltsNothing`.

**Cost.** If settlement's nodes leave their finalized block and call no rival final, the halt comes with their next block, or after a second if there is no block time. Nothing unfinalized is cross-safe meanwhile.
