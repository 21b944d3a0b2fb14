# B-built-on-announced: one dead node made a consumer of a new block invalid

**How it showed.** A model that tested the core found it. A chain announced that it had dropped six blocks, built the very same first one again, and new ones on top.
With one of its three nodes dead, a consumer of a new block was invalid for ever in 4 s. `belay_block` also called the new block rolled back.

**Cause.** Until the chain passes the announcement's height, its blocks on top of the first are kept out, as if they were the dropped ones. The gate took any node that had the first block, and was below the last,
for a replica that had been left on the dropped branch. It never asked whether that node's head was of that branch.

**Cure.** Such a replica counts only if its head is one that the announcement or a notice names. It does not count where a sign of life is wanted: a replica that was left behind does not move a second later.
A second testing model did the same with a sequencer's node that is stuck for 8 s, so such blocks now count as new beside a low head too.
So a replica that is left among the dropped blocks holds a late consumer up until it counts as frozen, and with no block time until the chain builds (`TestAnnouncement_ReplicasThatAreLeftAmongAnnouncedBlocksHoldUpNoLateConsumerForLong`, which is expected to fail).
To discount it after 8 s was tried, and undone: a further testing model then felled a sound block on a chain with 12 s blocks. `belay_block` says retry for a block that is only kept out, while the chain may be on it.

**Test.** `TestAnnouncement_ADeadNodeRefutesNoConsumerOfABlockThatWasBuiltOnAnAnnouncedOne`.

**Cost.** With the sequencer's node dead, a late consumer of the dropped branch waits for the chain's next blocks in a few more cases. That is C-idle-source.
