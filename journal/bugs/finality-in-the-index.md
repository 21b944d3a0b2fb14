# A dead chain's finalized blocks stalled after a restore, and the advised void undid them

**Who found it.** A model that was testing the operator's tools, at 12f1ce31.

**How it showed.** A log and its consumer on another chain were finalized after the backup. The source chain died, and the agreed log was lost, with no archive. Every index was kept.
After the restore both got retry for good, and an abandon did not help. The status advised a void, which made the finalized consumer invalid. A restore that erases another voter's later log leads to the same place.

**Cause.** The index has a block's logs, but not what it consumed, so the block could not be judged again. [An earlier entry](a21-dead-chain-after-a-restore.md) stopped there.

**Cure.** The index also marks the blocks that were finalized, and such a block needs no second judgment. Once its chain is abandoned, a voter proposes a digest with no links for each block that its index marks, and for that block's ancestors.
The core takes it only while the chain catches up after a restore, and only if the block is in a final batch. The consumers are then compared with the index as usual. A void of such a block is refused, [by any voter's index](void-at-a-new-disk.md), and the advice names the abandon.

A drill may finalize other blocks, on a fork. So it leaves a note in its index, and no mark there counts.

| Also considered | Why not |
|---|---|
| The heads in `data/last-known` | They are up to 10 s old, so the last finalized blocks would still be voided. |
| No abandon first | A chain whose nodes are only slow would lose its blocks' counts of messages and their transactions. |

**Cost.** One optional field of a digest, under rules 4. Such a block's timestamp comes from the index, as no header is left, and it counts no messages.

**What is left.** A staging copy that was restored without `--drill` leaves no note, and nor did a drill of 12f1ce31. The simulation's judge has no rule for these digests.

**Tests.** `test/stories/restore_indexed_finality_test.go`, and `TestADigestFromTheIndexIsTakenOnlyOfABlockThatMayHaveBeenFinal`. The core's naive model has the rule too, in `model_was_final_test.go`: in 200 histories it finalized 116 such blocks and refused 335, just as the core did. The finder's case holds on real processes.
