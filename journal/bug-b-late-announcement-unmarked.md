# With no node marked, a late announcement felled a branch that was built since

**How it showed.** An independent tester suspected it from the code, and a test bore that out. A chain drops blocks 2 to 5, of which Belay never saw the last. It goes back to block 2 and builds
another block 3. Only then does its announcement arrive. Blocks 2 and 3 fell, though an announcement of blocks that are built upon must do nothing.

**Cause.** Such an announcement was held while the sequencer's node, or a chain's only node, kept the agreed branch. With several nodes and none marked, nothing held it.

**Cure.** `agree` nodes stand in for the sequencer's, as they do elsewhere. A rival ends the hold with a rollback, and a branch that grows as high as the last block ends it with none.

**Test.** `TestWithNoNodeMarkedALateAnnouncementFellsNoBranchThatWasBuiltSince`.

**What a second tester found.** With every node healthy, the branch still fell if the announcement came before the new block was agreed, as it keeps that block out while it waits. It also fell if unmarked nodes went unheard,
and at once if the marked node was. So the hold now goes by what the nodes last showed, frozen or not, and not by the agreed branch (`look.mayBeLate`).
If the marked node is not heard, its replicas get a block time and 2 s, at most 5 s, to show a further block. One that comes over a second after the announcement holds it for good.
The tests are `TestALateAnnouncementFellsNothingThoughItComesBeforeTheNewBlockIsAgreed` and `TestWithTheSequencersNodeDeadItsReplicasNextBlockShowsThatAnAnnouncementIsLate`.

**Cost.** Replicas keep an old branch until a rival comes. So with none marked, a true announcement of that shape waits for the chain's next block, however long that takes, with retry meanwhile.
That is listed under C-announce-ignored. With a marked node that is dead, it takes up to 5 s where it took one.

**Still open: B-late-announcement.** The marked node is not heard, and the chain builds nothing in that time. The replies are then those of a sequencer that announced and died, whose consumers must be told in 10 s.
A cure is left to try: the announcement could name every child of its first block that was dropped. That changes a method of the contract. The marked test now waits 10 s, where it waited 3.

A third tester found three more ways, which the README lists, and for which no cure was tried: the marked node is heard but stuck; no node is heard for 4 s during the hold; or the validator restarts, and its nodes are slow.
For the first, the replicas could decide when that node has never shown the child. For the others, the hold could be recorded in the agreed log. And unmarked nodes that die on a child hold a true announcement for as long as they are dead.
