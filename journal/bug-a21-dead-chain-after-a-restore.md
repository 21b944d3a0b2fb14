# A21: a dead chain's consumer was never finalized again

**How it showed.** A died with A1 and its consumer B1 cross-safe. Both were finalized. After a restore B1 waited for A1, which nobody could read, and all of B stalled.

**Cause.** A restore forgot every digest above the finalized heads, [as a backup's link can fell a block that another log finalized](anchors-and-restores.md#several-restores).

**Cure.** A backup's digest is kept for as long as its block stays cross-safe. Only a void, or a reorganization of settlement, can end that. While the cluster catches up, each first forgets the digests of the blocks that it reaches, and of
those that are not cross-safe. So no link of a backup fells anything.

**Tests.** `TestARestoreFinalizesAgainTheConsumerOfAChainThatHasDied`, the scripts `restores/dead-chain-was-cross-safe` and `restores/void-forgets-only-what-it-reaches`, and the property of restores.
The simulation now restores with dead chains, and compares their heads.

**Cost.** None. A restore reads less.

## What stays open

The backup may be older than B1, with A's logs gone from every node, peer and archive. In one world B1 consumed a real log, and was finalized. In another it consumed a forged one, and was posted while nobody watched. The backup, settlement
and B's nodes are the same in both. So Belay waits, which `TestARestoreFromBeforeADeadChainsLastBlocksFinalizesTheirConsumer` shows. The simulation counts such chains as this bug, and judges only that they say nothing wrong.

## What an independent review found

While one skipped chain waited for an operator, a void or a reorganization of settlement forgot every chain's links, though the others had caught up. So a voided block's consumers did not fall with it, and stood if the log reappeared.
Links are now forgotten only if a chain that has yet to catch up loses a cross-safe block, and the model says so too. Test: the script `restores/skipped-chain-stops-no-other-cascade`.

## Tests that were replaced

The scripts `restores/abandoned-chain-is-stale` and `restores/chain-is-no-longer-astray` now show A1 cross-safe after the restore, and its fall from there in the notice. Their ends are the same.
