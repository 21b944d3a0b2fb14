# With no node marked, a late announcement felled a branch that was built since

**How it showed.** An independent tester suspected it from the code, and a test bore that out. A chain drops blocks 2 to 5, of which Belay never saw the last. It goes back to block 2 and builds
another block 3. Only then does its announcement arrive. Blocks 2 and 3 fell, though an announcement of blocks that are built upon must do nothing.

**Cause.** Such an announcement was held while the sequencer's node, or a chain's only node, kept the agreed branch. With several nodes and none marked, nothing held it.

**Cure.** `agree` nodes stand in for the sequencer's, as they do elsewhere (`Nodes.Keeps`). A rival ends the hold with a rollback, and a branch that grows as high as the last block ends it with none.

**Test.** `TestWithNoNodeMarkedALateAnnouncementFellsNoBranchThatWasBuiltSince`.

**Cost.** Replicas keep an old branch until a rival comes. So a true announcement of that shape now waits for the chain's next block, or until its nodes count as frozen, with retry meanwhile.
That can be over 10 s, and is listed under C-announce-ignored.

**Still open: B-late-announcement.** The hold ends if a marked node is not heard, or the nodes count as frozen. The replies are then those of a sequencer that announced and died,
whose consumers must be told in 10 s. To hold it there too would leave them waiting for an operator.
