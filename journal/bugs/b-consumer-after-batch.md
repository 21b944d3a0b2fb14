# B-consumer-after-batch: a rollback felled a consumer that came after its cause had ended

**How it showed.** A chain left a block, its batch landed, and a consumer then drew on it. That consumer fell with the block, though it was sound.
A separate model's review found the same if the chain had gone back to the block (B-consumer-after-return), and if the consumer was still unread when the rollback was agreed (B-undigested-consumer).

**Cause.** A rollback is true of a past moment, as nodes may trail by a second. Its record named every consumer up to when the nodes were asked. An announcement, and an abandoned chain's lost batch, had no bound at all.
And a consumer whose digest came after the record fell at once, whenever it had come.

**Cure.** See [`moment.go`](../../internal/verdict/moment.go).

- Every record that rolls blocks back says which blocks had come by its moment, which is a second before the nodes were asked. The core refuses it while it would take a newer consumer, and it is given again with a later moment.
- A block that is rolled back keeps that moment. A newer consumer that is digested later is a late one, which only the nodes can refute.
- So that new consumers cannot put a fall off for ever, its blocks get no new links once it has been refused, or once a low head has lasted.

**Tests.** `TestARollbackInvalidatesNoConsumerThatCameJustAfterTheBatch`, `TestAnAbandonedChainsLostBatchInvalidatesNoConsumerThatCameAfterItsReturn`, `TestAConsumerThatIsNewerThanARollbacksMomentDoesNotFallWithIt`,
`TestANewConsumerPutsAFallOffByASecondAndClosesItsBlocks`, and those of [the second attack](b-second-attack.md). The core's model has the same rule.

**Cost.** If a chain's first consumer comes while a rollback waits, the notice is up to a second later. One that comes after that needs a notice of its own.
A checkpoint has a new optional field for each block that has gone.

## Tests that were replaced

- The test of the abandoned chain never digested that chain's blocks, so its consumer fell by the abandon itself, whatever the gate did. It now digests them.
- `TestAnAnnouncementHoldsUpNoConsumerOfALowerBlock` passed because its message had expired. Its consumer must now stand.
- `testdata/checkpoint-v3` is written again. The old file is still read, as `checkpoint-v3-without-moments`.
