# A12: a chain that had obeyed was told to rebuild below its finalized head

**How it showed.** B obeyed its notice while its nodes were down. Its new blocks were posted and finalized. `belay_gate` still said "rebuild on B0", which a restarted sequencer without `OnBranch` would do.

**Cause.** Only a head from the chain's nodes ends an order.

**Cure.** No order is served whose block to rebuild on is below the chain's cross-safe head (`State.Order`). The core keeps it, so it is served again if that head falls.

**Tests.** `TestRollback_NoChainIsToldToRebuildBelowItsFinalizedHead` and `TestRollback_NoChainIsToldToRebuildBelowItsCrossSafeHead`.

**Cost.** If a chain is astray while its settled head rises, `belay_gate` has no order for it until it has been sent back to the new head. That was [a bug of its own](c-order-vanished.md). The notices are as before. No format changes.
