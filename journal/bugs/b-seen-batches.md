# What a check of the gate's tests and latest cures found

A separate model's review read every test that [the gate's rules](../read-or-unreached.md) replaced, and attacked their six latest cures. It showed each finding in a unit test, and C-two-hops with real processes.

## Mended

| What showed | The cause | The cure | The test |
|---|---|---|---|
| A batch that had been read did not count as seen. | Its read ended after settlement's nodes were last heard. Reads were noted only beside a record from the gate. | They are noted at every look. | `TestABatchIsSeenThoughItIsReadAfterItsNodesWereLastHeard` |
| The same, when settlement went back to a branch that it had left. | The block was still listed as dropped when the first part of that reorganization was agreed. | The reorganization that a block waits for cannot have dropped it. | `TestABatchStaysSeenWhileItsReorganizationIsRecordedInPart` |
| Cross-safe fell with healthy nodes, though a reorganization posted the same batches again. | It was recorded as soon as its first block had been read. | It waits for all its blocks, within the second that it already gave the first. | `TestAReorganizationWaitsAMomentForAllItsBlocksToBeRead` |

**Cost.** A reorganization with a block that is slow to be read is recorded up to a second later. No format changed.

## Mended later

B-consumer-after-batch has [its own file](b-consumer-after-batch.md).

| Bug | The cause | The cure | The cost | The test |
|---|---|---|---|---|
| B-seen-overtaken | A rival in the agreed log was taken for later news than a batch that had been read. A held record may be older. | A batch stays seen until nodes show a rival, to this validator or to a peer that asks for it, or the log undoes what it agreed only since. | The open bug C-seen-rival: the same replies, where the rival is the later news and settlement dies just then. | `TestABatchStaysSeenThoughAnOlderRecordIsAgreedLate` |
| C-reorg-in-part | A faulty node and one healthy node concurred on a reorganization's first blocks. | If any node has more of it, the nodes are asked again a second later. | Such a reorganization is a second later, and so is a rollback that waits for it. | `TestAReorganizationIsNotRecordedOnlyAsFarAsANodeThatLagsHasIt` |
| C-two-hops | A validator lent only the replies to its own requests, but passed on that a peer reaches settlement. | It passes a loan on, and what its peers have seen. Once is enough, as any two of a quorum reach the leader. | Peers are asked once a second while any chain is out of reach. `/word` has new fields. | `TestARollbackIsReportedThoughSettlementIsHeardOnlyTwoHopsAway` |

## Tests that were replaced

One case of `TestABatchIsNoLongerSeenOnceTheLogHasGoneAnotherWay` demanded B-seen-overtaken. It now has a peer that is shown the rival, and the old case is kept as the test of C-seen-rival. [The list](../tests-replaced.md#since-baa0000) says which were made stricter. Two of the gate's guards in `scripts/guards.sh` disabled nothing, and one did not compile. Each now plants its defect.
