# A21: a dead chain's consumer was never finalized again

**How it showed.** A died with A1 and its consumer B1 cross-safe. Both were finalized. After a restore B1 waited for A1, which nobody could read, and all of B stalled.

**Cause.** A restore forgot every digest above the finalized heads, [as a backup's link can fell a block that another log finalized](../anchors-and-restores.md#several-restores).

**Cure.** A backup's digest is kept for as long as its block stays cross-safe. Only a void, or a reorganization of settlement, can end that. While the cluster catches up, each first forgets the digests of the blocks that it reaches, and of
those that are not cross-safe. So no link of a backup fells anything.

**Tests.** `TestRestoreFinalizesAgainTheConsumerOfAChainThatHasDied`, the scripts `restores/dead-chain-was-cross-safe` and `restores/void-forgets-only-what-it-reaches`, and the property of restores.
The simulation now restores with dead chains, and compares their heads.

**Cost.** None. A restore reads less.

## If the backup had them only cross-unsafe

They stalled in the same way, though the backup had both digests. Those are now set aside, and are taken back once a block and its whole support are on their branches and in final batches (`safety/redigest.go`).
No rival of theirs can then have been finalized. It needs no node, unless a dead chain's batch conflicts with the backup's blocks.

Tests: `TestRestoreFromBeforeADeadChainsLastBatchFinalizesItsConsumer`, the scripts `restores/dead-chain-was-cross-unsafe` and `restores/digest-of-a-replaced-source-is-not-taken-back`, and the property of restores, which now demands it.
A checkpoint's chains and blocks each have one more optional field.

## If the backup had compared them, and they waited for a third chain

The backup had compared B1 with A1, and B1 waited only for C, which is alive. Or A1 had its whole digest, and waited for its source on C to rise. Both stalled, though the backup knew enough.

A restore now keeps, for each such block, how high it had matched each chain, and which chains it still waited for (`safety/partial.go`). The block is complete once all of this holds:
it is in a final batch; the blocks that it had matched have never left their branches, and are final; and the restored cluster has itself compared what the backup had not.
That a message matches a final block is true in any history. No link comes back, so nothing can fall by it.

Tests: `TestARestoreKeepsWhatItsBackupHadComparedWithADeadChain` and `TestARestoreKeepsADeadChainsWholeDigestThatWaitedForItsSourceToRise`. The core's model has the rule, in `model_partial_test.go`, and the property of restores must meet it.
A checkpoint's chains and blocks each have one more optional field.

## What stays open

The backup is older than A1 and its consumer B1. Both are in final batches, and no node of A is left. Settlement has only A1's hash.

1. A1 had the log. The lost cluster finalized B1, so Durability wants it finalized again.
2. A1 had other logs, and B1 is forged. It was posted while no cluster ran. Support forbids it even to be cross-unsafe.

The backup and B's nodes are the same in both, and settlement differs only in a hash that nobody can open. So Belay waits, and shows no head of B, as any might be lower than before.
`TestRestoreFromBeforeADeadChainsLastBlocksFinalizesTheirConsumer` is the first world, and is expected to fail. The simulation counts a run with such a chain as this bug, and still judges its answers.

Fingerprints of A1 on a surviving disk do not end the wait: they do not say what A1 itself consumed. If that disk also has its log, use `belay recover`, which keeps the digests.

The two worlds do not cover one case. Blocks of one timestamp consume from each other, one of them needs the dead chain, and the backup had compared that but held none of them cross-unsafe.
Each then waits for the other to be final. To take them back together would need their edges too, and a search for cycles. That is not built, and nothing wrong is said meanwhile.

## What a separate model's review found

While one skipped chain waited for an operator, a void or a reorganization of settlement forgot every chain's links, though the others had caught up. So a voided block's consumers did not fall with it, and stood if the log reappeared.
Links are now forgotten only if a chain that has yet to catch up loses a cross-safe block, and the model says so too. Test: the script `restores/skipped-chain-stops-no-other-cascade`.

## Tests that were replaced

The scripts `restores/abandoned-chain-is-stale` and `restores/chain-is-no-longer-astray` now show A1 cross-safe after the restore, and its fall from there in the notice. Their ends are the same.

In `restores/one-void-finalizes-nothing`, B1 is now finalized once settlement is read, by the backup's digest. A1 still is not. The core's model has the new rule, in `model_relink_test.go`.

## Since closed

[A copy of the log in the archive](../log-copy.md) cures what stayed open. With no archive it is [a stated limit](../what-no-system-can-do.md).
