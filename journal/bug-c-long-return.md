# C-long-return: a chain that goes back to many announced blocks is followed slowly (open)

**How it showed.** Seed 7 of the simulation, at 19f3e4f, where a record holds 5 blocks and not 2,048. A chain went back to 55 announced blocks that had never been agreed, and built on them. It was told of a doomed one after 11 s.

**Cause.** Such blocks return only under a new one, so Belay reads towards that a record at a time. Each record waits the second in which a node may be trailing.

**A cure to try.** Wait only for the record that lets the blocks join the branch. No cure was built.

**Test.** `TestAChainThatGoesBackToManyAnnouncedBlocksIsFollowedInTime`, expected to fail.
