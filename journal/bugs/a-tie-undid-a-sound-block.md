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

## What is left

That is `left-tie`, with two marked tests. If A too has replaced its sound posted block, and the log is at B1's height, the first judged still falls. If both name blocks that the new branches have, neither does.
By reading, a forgery that B1 rests on counts as part of the tie if it too waits for A1, and A1 can then fall.

Only the new branches' receipts tell which block is forged, and nothing reads a branch that is not agreed. To refuse every such tie would bring back [the hang](refuted-by-a-doomed-posted-block.md) in which both blocks are invalid. Neither was built.
