# C-long-return: a chain that went back to many announced blocks was followed slowly

**How it showed.** Seed 7 of the simulation, at 19f3e4f, where a record holds 5 blocks and not 2,048. A chain went back to 55 announced blocks that had never been agreed, and built on them. It was told of a doomed one after 11 s.

**Cause.** Such blocks return only under a new one, so Belay reads towards that a record at a time. Each record waited the second in which a node may be trailing.

**Cure.** A record that an announcement keeps out of the branch only has its blocks remembered, so it does not wait (`onTheWayBack`, in `internal/verdict/rule.go`). The record that lets them return waits as before.

**Test.** `TestAChainThatGoesBackToManyAnnouncedBlocksIsFollowedInTime`. It now allows 10 s and not 20, and also demands that last wait.

**Cost.** None. The headers must still be read, so the time now depends on the node alone.
