# A-expiry-outran: logs were deleted that a chain which was behind had consumed

**How it showed.** A model that tested the clients and connectors found it. B consumed a log of A an hour before it expired, while Belay did not hear B. A finalized two hours more, and the log left every index and the archive.
A then died and was abandoned. When B was heard again, its sound block became invalid for ever.

**Cause.** A chain's logs expired by its own finalized head. But a message expires by its consumer's timestamp, and that chain may be far behind.

**Cure.** Every chain's logs expire by the earliest finalized head among the chains that are not retired. That was already the rule for a retired chain, so its special case is gone.

**Tests.** `TestArchive_ALogOutlastsAChainThatIsBehindAndMayHaveConsumedIt` fails without the cure. `TestExpiryFollowsEachChainsFinalTime` demanded the old rule.
`TestExpiryFollowsTheEarliestFinalTime` replaces it, with the same edges of the window.

**Cost.** A chain that stands still, or stamps its blocks in the past, stops all expiry until it goes on or is retired. The index's budget still bounds each disk, but the archive grows meanwhile.
An empty index or archive is also filled back that much further. If the nodes have pruned those blocks, the filling does not end, and `belay status` reports the archive as failing. A testing model saw that, and no wrong answer.
