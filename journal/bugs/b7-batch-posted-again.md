# B7: an abandoned chain's consumers fell though its batch was posted again

**How it showed.** A reorganization dropped the batch and posted it again: in its 301st block, in one that was slow to read, or beyond a node that trailed.

**Cause.** The core felled the block on whatever part of the reorganization had been recorded.

**Cure.** Rule 4 of [the gate's rules](../read-or-unreached.md). The block is only in doubt, until a validator has read settlement and proposes its fall. The waits of a reorganization are deleted.

**Tests.** `TestAbandon_NoFalseNoticeIfAnAbandonedChainsBatchIsPostedAgain`, and the script `nodes/abandoned-chain-loses-its-batch`.

**Cost.** The fall comes a second later. A reorganization may now be recorded in pieces, so cross-safe can fall and rise again where it used to stay. `Fall` has a new field.
