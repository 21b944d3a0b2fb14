# Testing the core

Everything trusts the core, and it is clever: reaches, bisection, cursors, batches taken again. So it is held against a model that
is not. The model keeps every message of every block, forgets nothing, and works out each level and settled head afresh from the anchors.

After each record of a random history, the two must agree on every level, the top and settled blocks, the rebuild owed, whether the
record was stale, and each notice in full. At random moments they must also agree on a block's standing, an exposure and what can be
vouched for, and the core is replaced by one restored from its checkpoint. The model was written after the core, and with knowledge of it.
Where the rules leave a choice (which notice comes first, when a rebuild is demanded again) it follows the core's, so there it guards
against change and proves nothing. It knows nothing of halts, and it does not check which earlier cause a late notice inherits; scripts do.

## A million histories

`go test -tags invariants ./internal/safety -run TestAgreesWithModel -v -histories 100000`, ten at once, at commit 95dcb19:
**no disagreement** in 49,694,758 records, in 200 s. `make test` runs 2,000. They held:

| Notices | | Other events | |
|---|---|---|---|
| rollback | 968,450 | a sound ring rose | 568,704 |
| invalid message | 319,943 | a rolled-back block returned | 142,115 |
| cycle | 491,804 | a posted block became invalid | 726,717 |
| settlement conflict | 1,456,942 | finality rose | 1,804,619 |
| settlement reorganization | 417,609 | a partial digest | 1,029,677 |
| late consumer | 1,214,750 | a late record was taken | 224,405 |
| return to an invalid block | 98,661 | a record was stale | 1,679,805 |
| over three chains or more | 155,696 | a restart | 854,042 |

A history has 2 to 5 chains and about 50 records. `TestWhatIsFinalIsForgotten` and the benchmarks run long ones, without the model.

## What it found

| What was wrong | Found by | Kept as |
|---|---|---|
| When one head gave two notices, the first showed cross-safe falling on chains where it had not: their batches had been cut short, and not yet taken again. | the model | `rollbacks/then-off-the-settled-branch` |
| A head that swapped invalid blocks for others of the same height was dropped as no news, so the branch never came to agree with the chain. | the model | `rollbacks/between-invalid-branches` |
| A notice left out the messages of a block felled by its own digest or refutation. | the model | `rollbacks/forged-message` |
| A head that lied about a block's parent left it both on the branch and gone. | `TestSurvivesLies` | `TestSurvivesLies` |
| An anchor at the last block number, or a chain with settlement's ID, was accepted. | reading | `TestAnInvalidRecordIsRefusedAndChangesNothing` |

## Breaking it on purpose

`make mutants`, with the core's own audits off. Each of the twenty is caught:

| Breakage | Random histories | Scripts that fail | The first of them |
|---|---|---|---|
| The cut makes one pass | caught | 5 | cycles/last-member-closes-the-circle |
| The cascade goes one hop | caught | 3 | cycles/member-rolls-back |
| No cycle test | caught | 7 | cycles/each-consumes-before-it-emits |
| A cycle test on blocks | caught | 5 | cycles/blocks-consume-each-other |
| A log may consume itself | caught | 2 | cycles/through-a-plain-log |
| The rebuild point is the invalid block | caught | 32 | cycles/each-consumes-before-it-emits |
| A notice says to rewind one too far | caught | 20 | operations/exposure |
| Invalid is not for ever | caught | 1 | rollbacks/back-to-a-branch-it-left |
| Rolled back is for ever | caught | 3 | rollbacks/back-to-a-branch-it-left |
| A link is matched by height alone | caught | 1 | rollbacks/read-spans-a-rollback |
| Links do not pass to descendants | caught | 7 | operations/exposure |
| A block rises while it waits | caught | 6 | cycles/last-member-closes-the-circle |
| A stale head is believed | caught | 1 | rollbacks/slow-validator |
| A refutation outlives its source | missed | 1 | rollbacks/consumer-of-new-blocks-comes-first |
| Cross-safe ignores sources | caught | 9 | cycles/one-member-not-posted |
| Whatever is posted is final | caught | 22 | cycles/one-member-not-posted |
| Batches are not reconsidered | caught | 2 | settlement/batches-are-reconsidered |
| Vouching ignores waits | caught | 1 | operations/vouching |
| A checkpoint forgets gone blocks | caught | 27 | cycles/member-rolls-back |
| A resume lifts the newest halt | missed | 2 | operations/delayed-resume |

The histories differ from run to run. In the one other run they did catch the refutation that outlives its source, so 2,000 of them hold
that case only now and then, and its script is what guards it.
