# A tie undid a sound block

**Who found it.** A model that was [trying to break the cure of `left-tie`](../breaking-ties-and-fading.md), with three voters as real processes.

**How it showed.** B1 is posted and invalid, and B leaves it. A1 consumes a real log of B's new branch, at B1's timestamp. B1 also names a block of A, so each waits for the other.
A1 was called `invalid-message` for ever. The log that it consumed was then valid, and no notice ever named that log's block.

| Why B1 is invalid | The log is at B1's height | It is above that |
|---|---|---|
| It consumed from C1, which C has dropped. Nobody forges, and nothing fails. | A1 fell, at 62735a4c too. | A1 fell. At 62735a4c it stood. |
| It is forged. A1 is posted, and A's node restarts behind for 8 s. | A1 fell, at 62735a4c too. | A1 fell. At 62735a4c it stood. |

Each is one run. A1 stood in the two controls that were run: one in which B1 did not name A1, and one with no restart.

**The cause.** A posted block [is proof only once it is sound](refuted-by-a-doomed-posted-block.md). A tie was the exception, and asked nothing of the rest of what the block rests on.
It also took nodes that lack the consumer for a chain that has left it. And the cure of `left-tie` spread the exception to blocks that the new branch has.

**The cure.** It is in [`hearing.go`](../../internal/verdict/hearing.go) and `tie.go`.

- All else that the tied block rests on must stand, and must have matched or be in the tie too. What the consumer itself rests on is left out.
- The consumer's nodes must be on a rival, and not merely behind.
- A block whose messages have not all matched refutes an unbuilt block only if the new branch has passed the timestamp by that height.

All four cases then held on real processes.

**Tests.** `TestBatch_ATiedBlockRefutesNothingWhileItMayFallWithAnotherSource`, `TestBatch_ALeftForgeryRefutesNoBlockWhoseNodeIsOnlyBehind` and `TestBatch_ALeftForgeryRefutesNoBlockThatItsChainHasLeftToo`.

**Cost.** A tie waits for the next block of each further unposted source, as any posted block's proof does. One kind of tie again gets no notice.

## Reading the new branch

**What that left** was `left-tie`. If A too had replaced its sound posted block, and the log was at B1's height, the first judged still fell. So did A1 if B1 rested on a forgery that also waited for A1.
If both named higher blocks that the new branches have, neither fell. Only the new branches' receipts tell which block is forged, and nothing read a branch that is not agreed.

**The first try** only deleted: a block that rests on an unmatched message counted in no tie, unless timestamps ruled the log out. That was sound, and the simulated tangles passed.
But it brought back [the hang](refuted-by-a-doomed-posted-block.md) in which both blocks are invalid: three cases of two stories never ended.

**The cure.** Such a block counts only if the branch that its chain's nodes show lacks the log too.

- The nodes must show that branch late and moving, as for any refutation.
- Its block at the named height is fetched by its hash, and read twice by each validator that a second reading needs. Or an earlier block of it is proven later than the consumer.
- A log that is found there is remembered, so it is not fetched again, and the block's other messages have their turns.
- A later batch of a third branch may have the log, so [that is read too](posted-tie.md).

**Tests.** `TestBatch_ALeftForgeryRefutesNoBlockThatItsChainHasLeftToo` and `TestBatch_TwoLeftForgeriesOfBlocksOfTheNewBranchesFall` have lost their marks.
`TestBatch_ATiedBlockRefutesNothingWhileItRestsOnAForgeryThatWaitsToo`, `TestBatch_AForgeryRefutesNoConsumerOfALaterBatch` and `TestBatch_TwoLeftForgeriesFallAmongThreeVoters` are new.

**Cost.** Two more fetches of one block, in such a tie only. It was not timed. No record or request has changed, and a voter of an earlier release still judges by its own rule.

## What is left

`left-tie` is now a wait. If each block consumes a real log of the other's new branch, neither falls, though either's fall would be right. One of them used to.
To end that, one judgment must know that the other's messages are all on its own rival. That was not built. `TestBatch_OneOfTwoLeftBlocksThatConsumeFromTheNewBranchesFalls` is marked.

A block whose log is in a later batch still fell then. That was [`posted-tie`](posted-tie.md).
