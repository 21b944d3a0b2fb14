# C18: a chain that forked below its finalized head was not told

**How it showed.** A sequencer came back from an old disk, and built on that. It got no order, and the consumers of its lost blocks did not fall, until the fork was as high as the finalized head.

**Cause.** The core forgets final blocks, so any lower head looked like that of a node which is behind.

**Cure.** The poller holds a low head against the log index's final marks, and has a missing mark fetched. A node's branch is *forked* once it has grown by a block that is a rival of a final one.
One such head is not enough, as a node may come back on a block that has since been rolled back. The branch is kept as it grows, so that nodes at different heights concur on it.
From there the gate treats it like any other rival. The order names a block of the fork, which need not be its first.

**Tests.** `TestRollback_AChainThatForksBelowItsFinalizedHeadIsSentBack`, `TestRollback_AForkBelowFinalityIsToldOnceThoughItsNodesShowDifferentHeads`, and `TestRollback_ANodeThatIsBehindFinalityShowsNoFork`, which guards against a false notice.

**Cost.** A validator must see the fork grow, which may take one block time after it starts. The chain is told again when it can no longer be seen to be on the block that it was told to leave:
about once in 256 blocks. An optional field in a head, `Forked`. A fork at a height whose final block no validator, archive or node has any more is still taken for a node that is behind.

## What a separate model's review found

Nothing. With three voters, the chain was told within 3 s when the final marks were only in the archive, when only a voter with a new disk heard the fork, and when the fork had one block.
