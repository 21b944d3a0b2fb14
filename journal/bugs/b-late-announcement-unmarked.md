# With no node marked, a late announcement felled a branch that was built since

**How it showed.** A testing model suspected it from the code, and a test bore that out. A chain drops blocks 2 to 5, of which Belay never saw the last. It goes back to block 2 and builds
another block 3. Only then does its announcement arrive. Blocks 2 and 3 fell, though an announcement of blocks that are built upon must do nothing.

**Cause.** Such an announcement was held while the sequencer's node, or a chain's only node, kept the agreed branch. With several nodes and none marked, nothing held it.

**Cure.** `agree` nodes stand in for the sequencer's, as they do elsewhere. A rival ends the hold with a rollback, and a branch that grows as high as the last block ends it with none.

**Test.** `TestWithNoNodeMarkedALateAnnouncementInvalidatesNoBranchThatWasBuiltSince`.

**What a second testing model found.** With every node healthy, the branch still fell if the announcement came before the new block was agreed, as it keeps that block out while it waits. It also fell if unmarked nodes went unheard,
and at once if the marked node was. So the hold now goes by what the nodes last showed, frozen or not, and not by the agreed branch (`look.mayBeLate`).
The test is `TestALateAnnouncementInvalidatesNothingThoughItComesBeforeTheNewBlockIsAgreed`.

## B-late-announcement

**How it showed.** That cure still let a timer decide: with the marked node unheard, its replicas got at most 5 s to show a further block. A third testing model felled the new branch in three more ways:
the marked node was heard but stuck; no node was heard for 4 s; or the validator restarted, and its nodes were slow.

**Cause.** All four broke one rule. Missing evidence was taken for proof that the announcement was true.

**Cure.** The timer and the special cases are gone. Such an announcement does nothing while `agree` nodes, or the sequencer's, last showed a child of its first block that does not lead to its last.
A node that has not answered since the validator started counts as one of the `agree`. A rival or a low head fells the blocks, as it would with no announcement.

**What a fourth testing model found.** The branch still fell if the nodes came back behind the child, or one validator's last reply was older than it. So a child on the agreed branch holds the announcement too.
And a true one never counted if the replicas were stuck. Two things now show that it is true: the sequencer's node goes on building a rival of the first block while the replicas are dead or frozen, or some node was seen to rise from that child to the last block.
At first that node's moves alone were enough, and so was the order of a node's heads. Two more testing models felled the branch with each, by one faulty node of three (`TestALateAnnouncementInvalidatesNoNewBranchOnTheWordOfOneNode`).
A sequencer's node that replays an old rival's branch while its replicas are lost too still fells the new one. But a node that moves along a dropped branch lies, and it is then the only witness.
`TestAnnouncement_ATrueAnnouncementOfAnUnseenBlockCountsThoughTheReplicasAreStuck` has both. That testing model checked the argument below, and found that it holds for what is left.

**Tests.** `TestALateAnnouncementInvalidatesNoNewBranchWhateverBecomesOfTheNodes` has five ways on real processes, and each fails without the cure. `TestALowHeadBearsOutAnAnnouncementOfAnUnseenBlock` shows that a true one is still in time.

**Cost.** This touches only an announcement of two or more blocks, whose last was never agreed. If it is true, its consumers get retry at once, as before. But their notice comes with the chain's next block, or after 9 s by the low head, where it took 1 s.
If the replicas are stuck on the old branch, it waits until they count as frozen: 8 to 10 s with 2 s blocks, and for ever with no block time. A testing model found that the wait for unheard nodes then took over, which is mended.
If the sequencer has died too, it waits until the chain builds or is abandoned, where it took up to 5 s. The replies are then just those of a late announcement whose chain has stalled, so Belay is late rather than wrong.
That is listed under C-announce-ignored. Its test is the half of `TestWithTheSequencersNodeDeadItsReplicasNextBlockShowsThatAnAnnouncementIsLate` that demanded a notice, with the same steps and limits, now marked as expected to fail.
To keep both promises, an announcement would have to name the dropped child of its first block. That changes a method of the contract.
