# A21: a dead chain's consumer was never finalized again

**How it showed.** A died with A1 and its consumer B1 cross-safe. Both were finalized. After a restore B1 waited for A1, which nobody could read, and all of B stalled.

**Cause.** A restore forgot every digest above the finalized heads, [as a backup's link can fell a block that another log finalized](anchors-and-restores.md#several-restores).

**Cure.** A backup's digest is kept for as long as its block stays cross-safe. Only a void, or a reorganization of settlement, can end that. While the cluster catches up, each first forgets the digests of the blocks that it reaches, and of
those that are not cross-safe. So no link of a backup fells anything.

**Tests.** `TestARestoreFinalizesAgainTheConsumerOfAChainThatHasDied`, the scripts `restores/dead-chain-was-cross-safe` and `restores/void-forgets-only-what-it-reaches`, and the property of restores.
The simulation now restores with dead chains, and compares their heads.

**Cost.** None. A restore reads less.

## If the backup had them only cross-unsafe

They stalled in the same way, though the backup had both digests. Those are now set aside, and are taken back once a block and its whole support are on their branches and in final batches (`safety/redigest.go`).
No rival of theirs can then have been finalized. It needs no node, unless a dead chain's batch conflicts with the backup's blocks.

Tests: `TestARestoreFromBeforeADeadChainsLastBatchFinalizesItsConsumer`, the scripts `restores/dead-chain-was-cross-unsafe` and `restores/digest-of-a-replaced-source-is-not-taken-back`, and the property of restores, which now demands it.
A checkpoint's chains and blocks each have one more optional field.

## What stays open

The backup is older than A1 and its consumer B1. Both are in final batches, and no node of A is left. Settlement has only A1's hash.

1. A1 had the log. The lost cluster finalized B1, so Durability wants it finalized again.
2. A1 had other logs, and B1 is forged. It was posted while no cluster ran. Support forbids it even to be cross-unsafe.

The backup and B's nodes are the same in both, and settlement differs only in a hash that nobody can open. So Belay waits, and shows no head of B, as any might be lower than before.
`TestARestoreFromBeforeADeadChainsLastBlocksFinalizesTheirConsumer` is the first world, and is expected to fail. The simulation counts a run with such a chain as this bug, and still judges its answers.

Fingerprints of A1 on a surviving disk do not end the wait: they do not say what A1 itself consumed. If that disk also has its log, use `belay recover`, which keeps the digests.

The two worlds do not cover one narrower case. The backup had compared B1 with A1, and B1 waited only for a third chain, which is alive. That part of a digest is not set aside, so B1 waits too, though the backup knew enough.
Keeping it would take a record, for each source, of what was compared with which branch, and is not built. Nothing wrong is said meanwhile.

## What an independent review found

While one skipped chain waited for an operator, a void or a reorganization of settlement forgot every chain's links, though the others had caught up. So a voided block's consumers did not fall with it, and stood if the log reappeared.
Links are now forgotten only if a chain that has yet to catch up loses a cross-safe block, and the model says so too. Test: the script `restores/skipped-chain-stops-no-other-cascade`.

## Tests that were replaced

The scripts `restores/abandoned-chain-is-stale` and `restores/chain-is-no-longer-astray` now show A1 cross-safe after the restore, and its fall from there in the notice. Their ends are the same.

In `restores/one-void-finalizes-nothing`, B1 is now finalized once settlement is read, by the backup's digest. A1 still is not. The core's model has the new rule, in `model_relink_test.go`.
