# A12: a restored cluster told a chain to rebuild below its finalized head

**How it showed.** The backup was taken while B owed a rebuild. B obeyed, and was finalized. After the restore, `belay_gate` gave the old order.

**Cause.** The order was served as the backup had it.

**Cure.** `State.Order` withholds an order until the chain's nodes have borne out its branch, and for as long as the block that it would undo may have been final. The nodes' word alone is not enough, as they may be frozen.

The property of restores, once it looked at notices, found a second way. A chain was *sent back* from its finalized blocks, to a posted one whose batch had been dropped since the backup, or was misplaced. A chain that has
yet to catch up is now sent back only once settlement is read, and its final batches hold no rivals.

**Tests.** `TestRestoredClusterTellsNoChainToRebuildBelowWhatItHadFinalized`, the scripts `restores/old-order-is-withheld` and `restores/not-sent-back-from-what-was-final`, and the property of restores.

**Cost.** An order that is still owed is missing from `belay_gate` until then. A chain that leaves a posted block after the restore has compared it, and whose rival's batch is final before the cluster has caught up, waits for an operator.
