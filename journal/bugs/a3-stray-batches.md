# A3: `init` believed batches that settled nothing

**How it showed.** A1 to A3 were posted, and then a batch of A6 and A7. `init` anchored A at 6, and the unposted A4 was `valid finalized`. With an anchor inside a batch that skipped or overlapped, the new cluster
counted that batch, and then ignored every real one. `chains add` and `restore` had the same search.

**Cause.** The search went backward, and took any batch whose last block the chain showed.

**Cure.** `provision/replay.go` takes the batches forward, as the core does, and compares every hash and parent with the chain.

- Settlement does not say where a chain's batches began, so the oldest that is read is believed. If that one settled nothing, the chain seems stuck at it, and its anchor comes out near the end of what was read.
  So the search goes on until it has read 2,000 blocks below settlement's anchor, and back to the time of each anchor's child.
- If a later batch begins lower than the oldest, the one that settles more is believed. If the chain has since posted on the other, or its nodes show no batch's parent, the command stops.
- The cut is lowered until no ignored batch could extend an anchor. After 32 tries, the command stops.

**Tests.** `TestAnchor_InitCallsNoBlockFinalThatABatchHasSkipped` and `TestAnchor_InitIsNotMisledByABatchThatSettledNothing`. `TestACoreThatBeginsAtTheAnchorsSettlesWhatOneFromGenesisWould` draws histories, and asks the real core.
The other tests of `provision/anchors_test.go` have the edge of what is read, and the refusals.

**Cost.** `init` and `chains add` always read the receipts of 2,000 settlement blocks or more, and each chain's headers for that time. So does a `restore` that adds a chain.

## What a separate model's review found

**Mended.** Where the nodes had dropped their oldest blocks, the first batch that could be compared with them was believed, though the batches before it showed a gap. Now those must lead to it, or the command stops.
`TestAGapIsFoundAmongBatchesThatAreOlderThanTheNodesHistory` shows it.

**Mended later.** A gap over 2,000 settlement blocks before the anchors looked like a batcher that began there, and a posted block that its chain had left below them was taken for invalid. See [the next entry](a3-whole-history.md).
