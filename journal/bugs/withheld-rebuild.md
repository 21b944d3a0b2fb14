# After a restore, the gate denied a rebuild that it only withheld

**Who found it.** A model that was trying to break the cures of derived chains.

**How it showed.** A derived chain's new block was invalid, and `belay_gate` gave no rebuild for 33 to 98 s.

**The cause.** The order waits until the nodes have shown how much the lost log held safe.

**The cure.** The gate says retry meanwhile. Once the chain's nodes have been seen to move, and are not catching up, their head is also recorded. No lost log can have finalized a later block, so its rebuild is ordered at once.

**Tests.** `TestDerived_ARestoredGateDeniesNoRebuildThatItWithholds`, `TestAfterARestoreARebuildIsOrderedInTimeThoughTheRollupNodeTrailsSettlement`.

**Cost.** For that head and earlier blocks, and with no `block_time`, the order is as late as before. The nodes may be behind, and the block one that the lost log finalized.
