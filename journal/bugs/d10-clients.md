# D10: a handler's panic hung the follower, and the example died on geth

This is the clients' part of D10.

**How it showed.** If the handler of `FollowNotices` panicked, the call neither returned nor followed. `examples/rebuild` died with "invalid timestamp" when it was sent back to posted blocks.

**Cause.** The follower waited for its subscriptions before it stopped them. The example reused the timestamp of the block that it left, which may be earlier than the block that it goes to.

**Cure.** The follower stops them first. The example takes a later timestamp. It also waits for a posted block that its node has yet to import, makes sure that the head moved, and leaves no `safe` block on the branch that went.

**Tests.** `TestAPanicOfTheHandlerIsNotSwallowed`, `TestTheRebuildExampleGoesBackToPostedBlocks`, `TestTheRebuildExampleLeavesNoSafeBlockOnTheBranchThatWent`.

**Cost.** None.
