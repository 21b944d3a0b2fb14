# What a check of the gate's tests and latest cures found

An independent review read every test that [the gate's rules](read-or-unreached.md) replaced, and attacked their six latest cures. It showed each finding in a unit test, and C-two-hops with real processes.

## Mended

| What showed | The cause | The cure | The test |
|---|---|---|---|
| A batch that had been read did not count as seen. | Its read ended after settlement's nodes were last heard. Reads were noted only beside a record from the gate. | They are noted at every look. | `TestABatchIsSeenThoughItIsReadAfterItsNodesWereLastHeard` |
| The same, when settlement went back to a branch that it had left. | The block was still listed as dropped when the first part of that reorganization was agreed. | The reorganization that a block waits for cannot have dropped it. | `TestABatchStaysSeenWhileItsReorganizationIsRecordedInPart` |
| Cross-safe fell with healthy nodes, though a reorganization posted the same batches again. | It was recorded as soon as its first block had been read. | It waits for all its blocks, within the second that it already gave the first. | `TestAReorganizationWaitsAMomentForAllItsBlocksToBeRead` |

**Cost.** A reorganization with a block that is slow to be read is recorded up to a second later. No format changed.

## Open

| Bug | The cause | Why it is not mended |
|---|---|---|
| B-consumer-after-batch | A fall may name blocks from up to when settlement was asked, though its nodes may trail by a second. An abandoned chain's fall has no such bound at all. | With a second less, each chain's first new consumer would put the notice off by a second, and a low head has none to spare. The other half changes the core's record. |
| B-seen-overtaken | A rival in the agreed log is taken for later news than the batch. A held record may be older. | Nothing orders the two. To keep the batch would hide a rollback for good where the rival is the later. |
| C-reorg-in-part | A faulty node and one healthy node concur on a reorganization's first blocks. | To wait a second for a node that has more lets one liar make a low head late. |
| C-two-hops | A validator lends only the replies to its own requests, but passes on that a peer reaches settlement. | It needs loans that are passed on. |

## Tests that were replaced

None. [The list](../docs/testing.md#since-baa0000) says which were made stricter. Two of the gate's guards in `scripts/guards.sh` disabled nothing, and one did not compile. Each now plants its defect.
