# Testing the core

Everything trusts the core, and it is clever: reaches, bisection, cursors, batches taken again. So it is held against a model that
is not. The model keeps every message of every block, forgets nothing, and works out each level and settled head afresh from the anchors.

After each record of a random history, the two must agree on every level, the top and settled blocks, the rebuild owed, whether the
record was stale, and each notice in full. At random moments they must also agree on a block's standing, an exposure and what can be
vouched for, and the core is replaced by one restored from its checkpoint. The model was written after the core, and with knowledge of it.
Where the rules leave a choice (which notice comes first, when a rebuild is demanded again) it follows the core's, so there it guards
against change and proves nothing. It knows nothing of halts, and it does not check which earlier cause a late notice inherits; scripts do.

## A million histories

`go test -tags invariants ./internal/safety -run TestAgreesWithModel -v -histories 200000`, five at once, at commit a288857:
**no disagreement** in 1,000,000 histories and 50,974,787 records, in 9 minutes on a busy machine. `make test` runs 2,000. They held:

| Notices | | Other events | |
|---|---|---|---|
| rollback | 1,023,278 | a rival displaced published blocks | 163,262 |
| invalid message | 310,108 | a trial skipped a block | 138,820 |
| cycle | 424,868 | rivals were tried together | 23,524 |
| settlement conflict | 771,031 | a contested block was skipped | 106,766 |
| settlement reorganization | 391,314 | fallen blocks were kept out | 244,061 |
| abandoned | 921,175 | an abandoned chain returned | 701,089 |
| late consumer | 1,048,212 | a cycle ran through two blocks of one chain | 24,375 |
| return to an invalid block | 34,479 | a record was stale | 2,643,426 |
| over three chains or more | 182,830 | a restart | 618,655 |

Earlier attempts at that run had stopped on six disagreements. One led to a fault in the core, two to harmless differences for which the core was
changed, and three to faults in the model. An older model had passed a million histories at 95dcb19, with rising timestamps, and with the
same wrong rule for batches as the core.

So two properties judge the outcome, whatever the rule. Two clusters that learn of one world in different orders must make the same blocks cross-safe:
8,271 worlds, of which 1,440 left a dispute open, where one cluster may have fewer. And a replay from any backup must finalize what was finalized: 25,000 histories, less those that
it sets aside, with 3,619 chains that had finalized a replacement. Both went with [trials](conflicts.md).

A history has 2 to 5 chains and about 50 records. `TestWhatIsFinalIsForgotten` and the benchmarks run long ones, without the model.

## What it found

| What was wrong | Found by | Kept as |
|---|---|---|
| When one head gave two notices, the first showed cross-safe falling on chains where it had not: their batches had been cut short, and not yet taken again. | the model | `rollbacks/then-off-the-settled-branch` |
| A head that swapped invalid blocks for others of the same height was dropped as no news, so the branch never came to agree with the chain. | the model | `rollbacks/between-invalid-branches` |
| A notice left out the messages of a block invalidated by its own digest or refutation. | the model | `rollbacks/forged-message` |
| A head that lied about a block's parent left it both on the branch and gone. | `TestSurvivesLies` | `TestSurvivesLies` |
| A head rolled back posted blocks that it had itself just confirmed; another built on invalid blocks that it had just let a batch displace. | the model, and the audits | |
| A posted block refuted a consumer of its own replacement. | the order property | `settlement/consumer-of-a-batch-that-counts-later` |
| A chain could flap to a skipped block, with a notice each time. | the model | `settlement/chain-flaps-to-a-skipped-block` |
| An anchor at the last block number, or a chain with settlement's ID, was accepted. | reading | `TestAnInvalidRecordIsRefusedAndChangesNothing` |

## Breaking it on purpose

`make mutants`, with the core's own audits off. Each of the 47 is caught:

| Breakage | Random histories | Scripts that fail | The first of them |
|---|---|---|---|
| The cut makes one pass | caught | 5 | cycles/last-member-closes-the-circle |
| The cascade goes one hop | caught | 3 | cycles/member-rolls-back |
| No cycle test | caught | 10 | cycles/each-consumes-before-it-emits |
| A cycle test on blocks | caught | 6 | cycles/blocks-consume-each-other |
| A log may consume itself | caught | 10 | cycles/each-consumes-before-it-emits |
| The rebuild point is the invalid block | caught | 40 | cycles/each-consumes-before-it-emits |
| A notice says to rewind one too far | caught | 23 | nodes/announced-blocks-return |
| Invalid is not for ever | caught | 2 | rollbacks/back-to-a-branch-it-left |
| Rolled back is for ever | caught | 8 | nodes/abandoned-chain-returns |
| A link is matched by height alone | missed | 1 | rollbacks/read-spans-a-rollback |
| Links do not pass to descendants | caught | 8 | cycles/through-two-blocks-of-one-chain |
| A block rises while it waits | caught | 8 | cycles/last-member-closes-the-circle |
| A stale head is believed | caught | 1 | rollbacks/slow-validator |
| A refutation outlives its source | caught | 1 | rollbacks/consumer-of-new-blocks-comes-first |
| Cross-safe ignores sources | caught | 10 | cycles/one-member-not-posted |
| Whatever is posted is final | caught | 31 | cycles/one-member-not-posted |
| Batches are not reconsidered | caught | 3 | settlement/batches-are-reconsidered |
| Vouching ignores waits | caught | 2 | operations/vouching |
| A block that may wait for a fallen one is vouched for | caught | 1 | operations/vouching-while-a-source-has-fallen |
| A checkpoint forgets gone blocks | caught | 46 | cycles/member-rolls-back |
| A cascade misses blocks that are not matched | caught | 2 | rollbacks/forged-message |
| Timestamps must rise | caught | 3 | cycles/own-later-block |
| An edge always names the block linked | caught | 1 | cycles/sound-over-two-blocks-of-one-chain |
| A circle cannot run through an earlier block | caught | 1 | cycles/through-two-blocks-of-one-chain |
| Fallen blocks return with no new one | caught | 5 | nodes/abandoned-chain-returns |
| Announced blocks return below the last | caught | 2 | nodes/announced-blocks-return |
| An announcement undoes what was built upon | caught | 1 | nodes/announced-blocks-return |
| An announcement undoes posted blocks | caught | 1 | nodes/announcement-of-unseen-or-posted-blocks |
| An abandon spares the blocks that wait | caught | 1 | nodes/abandoned-chain-returns |
| An abandoned chain is told to rebuild | caught | 3 | nodes/abandoned-chain-returns |
| A chain that has returned still refutes | caught | 1 | nodes/late-consumer-of-an-abandoned-chain |
| A retired chain returns | caught | 1 | nodes/retired-chain |
| A rival need not be sound | caught | 2 | settlement/ring-of-rivals |
| A trial looks only at the rival | caught | 1 | settlement/invalid-block-on-a-sound-rival |
| A sound block may rest on a disputed one | caught | 1 | settlement/rival-needs-a-disputed-block |
| Rivals tried together are skipped together | caught | 0 |  |
| A chain is told to rebuild on an unproven block | caught | 2 | settlement/invalid-batch-comes-first |
| A disputed block refutes | caught | 2 | settlement/invalid-batch-comes-first |
| A block with a stand-in refutes | caught | 1 | settlement/consumer-of-a-batch-that-counts-later |
| A disputed block is vouched for | caught | 1 | settlement/posted-differs-from-published |
| An order outlives its settled head | caught | 1 | settlement/reorg-of-blocks-never-published |
| A replay takes the first batch | caught | 3 | settlement/replay-keeps-what-the-chain-kept |
| A replay does not wait for the rest | caught | 1 | settlement/replay-waits-for-the-rest |
| A replay trusts a head from before it | caught | 2 | settlement/replay-keeps-what-the-chain-kept |
| Batches overtake those not yet read | caught | 1 | settlement/batches-read-later |
| A halt's key works only once | missed | 1 | operations/key-used-again |
| A resume lifts the newest halt | missed | 2 | operations/delayed-resume |

The histories differ from run to run. Some cases, such as a link matched by height alone, turn up in 2,000 of them only now and then,
and the model knows nothing of halts. Scripts guard those.
