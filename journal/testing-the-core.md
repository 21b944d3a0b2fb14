# Testing the core

Everything trusts the core, and it is clever: reaches, bisection, cursors, batches taken again. So it is held against a model that
is not. The model keeps every message of every block, forgets nothing, and works out each level and settled head afresh from the anchors.

After each record of a random history, the two must agree on every level, the top and settled blocks, the conflict, the rebuild owed, whether the
record was stale, whether a revision rose, and each notice in full. At random moments they must also agree on a block's standing, an exposure and what can be
vouched for, and the core is replaced by one restored from its checkpoint. One record in seven is held up, and delivered later or never.

The model was written after the core, and with knowledge of it. Where the rules leave a choice (which notice comes first, when a rebuild is demanded again) it follows
the core's, so there it guards against change and proves nothing. It asks the core which earlier cause a late notice inherits, which block of a cycle is at fault, and whether the
blocks of an ignored batch can still be voided. It knows nothing of halts, and it gives each hash one place, so scripts and `misplaced_test.go` cover those.

## A million histories

    go test -tags invariants ./internal/safety -run TestAgreesWithModel -v -timeout 0 -histories 167000

At 4fa8931 one history in about a million disagreed: a recovery forgot the blocks' serial numbers. With that mended, at 3a54911, there was **no disagreement in 1,008,000**.

The first such run was six at once, at commit bb00007: **no disagreement** in 1,002,000 histories and about 60 million records, in 11 minutes on a busy machine. `make test` runs 2,000. They held:

| Notices | | Other events | |
|---|---|---|---|
| rollback | 1,636,373 | a batch displaced published blocks | 554,239 |
| invalid message | 395,611 | a misplaced block ended a batch | 207,253 |
| cycle | 356,119 | an abandon was upheld by a later record | 369,488 |
| settlement conflict | 1,913,408 | a block fell by its declaration | 14,281 |
| settlement reorganization | 735,058 | a block returned after its source had fallen | 43,616 |
| abandoned | 1,359,468 | a restored chain caught up | 176,875 |
| voided | 312,102 | a cycle ran through two blocks of one chain | 16,739 |
| late consumer | 1,081,561 | a record was stale | 4,115,846 |
| return to an invalid block | 196,318 | a restart | 455,845 |

Two earlier attempts stopped: the first after 390,000 histories, on a fault in the core, and the second after 135,000, on a fault in its cure. A third passed, at 7315dbc.
A history has 2 to 5 chains and about 60 records. `TestWhatIsFinalIsForgotten` and the benchmarks run long ones, without the model.

## Three properties

A model can share a wrong rule with the core, and an earlier one did, through a million histories. So three properties judge the outcome, whatever the rule. Each passed on the core of bb00007.

| Property | Runs |
|---|---|
| **Every fall traces to a true cause.** Each notice is judged by what the chains and the operator did, and by the blocks' own logs. Its cause must have happened, and each first block replaced must itself consume from what fell. | 150,000 histories |
| **Honest chains finalize the same blocks in any order.** Two clusters watch one world, with their own gaps and held records. Each must finalize all that the chains end up with, and undo none of it. | 25,000 worlds. In 14,513 the two clusters' notices differed. |
| **A restored cluster finalizes what was finalized,** from the state before any record of a hostile history, and shows no lower finalized head on the way. No history is set aside. | 50,000 histories. 57,611 chains finalized blocks again, and 28,694 had finalized a block whose posted rival was voided. |

### What the properties leave out

- They test the core. Their validators are stand-ins, which conclude only what the world bears out. `internal/verdict` has the real rule, and its own model.
- A cause counts as true if it was true at any earlier time. Only the simulation of whole clusters has clocks.
- Honest chains emit no log twice, and return to no branch, for there the promises allow either outcome. None of their posted blocks falls: the restore property has those.
- The property of restores now loses the log [several times](anchors-and-restores.md#several-restores). It goes back only to a backup whose notices the chains have obeyed: none is on a block that a notice there
  has named, and that the backup holds invalid.

## What it found

[The list of bugs](bugs-found.md#in-the-core-by-its-model-and-its-properties) has those since the core lost its trials. Of the five ways in which a backup could fell a finalized block, random histories found only the
abandon. The other four were found by reasoning about why the property should hold, and each script was seen to go wrong before its cure. A random history seldom strings together so many rare events: a sixth way, in which one void finalized a block, turned up once in about 200,000, after the runs above. Earlier:

| What was wrong | Found by | Kept as |
|---|---|---|
| When one head gave two notices, the first showed cross-safe falling on chains where it had not: their batches had been cut short, and not yet taken again. | the model | `rollbacks/then-off-the-settled-branch` |
| A head that swapped invalid blocks for others of the same height was dropped as no news, so the branch never came to agree with the chain. | the model | `rollbacks/between-invalid-branches` |
| A notice left out the messages of a block invalidated by its own digest or refutation. | the model | `rollbacks/forged-message` |
| A head that lied about a block's parent left it both on the branch and gone. | `TestSurvivesLies` | `TestSurvivesLies` |
| A head rolled back posted blocks that it had itself just confirmed; another built on invalid blocks that it had just let a batch displace. | the model, and the audits | |
| A posted block refuted a consumer of its own replacement. | an earlier property of order | The rules now allow it. |
| A chain could flap to a skipped block, with a notice each time. | the model | `settlement/chain-flaps-to-a-skipped-block` |
| An anchor at the last block number, or a chain with settlement's ID, was accepted. | reading | `TestAnInvalidRecordIsRefusedAndChangesNothing` |

## Breaking it on purpose

`make mutants`, with the core's own audits off. At 1647032 there were 86, and each was caught. These rows are from three earlier runs, between e658074 and 7315dbc:

| Breakage | Random histories | Scripts, or else other tests, that fail | The first of them |
|---|---|---|---|
| The cut makes one pass | caught | 5 | cycles/last-member-closes-the-circle |
| The cascade goes one hop | caught | 4 | cycles/member-rolls-back |
| No cycle test | caught | 10 | cycles/each-consumes-before-it-emits |
| A cycle test on blocks | caught | 6 | cycles/blocks-consume-each-other |
| A log may consume itself | caught | 10 | cycles/each-consumes-before-it-emits |
| The rebuild point is the invalid block | caught | 51 | cycles/each-consumes-before-it-emits |
| A notice says to rewind one too far | caught | 26 | nodes/announced-blocks-return |
| A link is matched by height alone | caught | 1 | rollbacks/read-spans-a-rollback |
| Links do not pass to descendants | caught | 9 | cycles/through-two-blocks-of-one-chain |
| A block rises while it waits | caught | 18 | cycles/last-member-closes-the-circle |
| A stale head is believed | caught | 1 | rollbacks/slow-validator |
| Cross-safe ignores sources | caught | 11 | cycles/one-member-not-posted |
| Whatever is posted is final | caught | 42 | cycles/one-member-not-posted |
| Vouching ignores waits | caught | 1 | operations/vouching-while-a-source-has-fallen |
| A checkpoint forgets gone blocks | caught | 62 | cycles/member-rolls-back |
| A cascade misses blocks that are not matched | caught | 4 | operations/declaring |
| An edge always names the block linked | missed | 1 | cycles/sound-over-two-blocks-of-one-chain |
| A circle cannot run through an earlier block | caught | 1 | cycles/through-two-blocks-of-one-chain |
| Fallen blocks return with no new one | caught | 7 | nodes/abandoned-chain-returns |
| Announced blocks return below the last | caught | 2 | nodes/announced-blocks-return |
| An announcement undoes what was built upon | caught | 1 | nodes/announced-blocks-return |
| An announcement undoes posted blocks | caught | 1 | nodes/announcement-of-unseen-or-posted-blocks |
| An order outlives its settled head | caught | 10 | restores/chain-is-no-longer-astray |
| Batches overtake those not yet read | caught | 1 | settlement/batches-read-later |
| A halt's key works only once | missed | 1 | operations/key-used-again |
| A resume lifts the newest halt | missed | 2 | operations/delayed-resume |
| Invalid is not for ever | caught | 3 | rollbacks/back-to-a-branch-it-left |
| Rolled back is for ever | caught | 18 | nodes/abandon-overtaken |
| A block returns though its source has fallen | caught | 2 | nodes/abandoned-chain-returns |
| A block returns without its links | caught | 1 | rollbacks/returned-block-keeps-its-links |
| Batches are not reconsidered | caught | 5 | operations/voiding |
| A block that may wait for a fallen one is vouched for | caught | 1 | operations/vouching-while-a-source-has-fallen |
| A block that has waited long is vouched for | caught | 1 | operations/vouching |
| What a batch would displace is vouched for | caught | 1 | settlement/posted-differs-from-published |
| Timestamps must rise | caught | 3 | cycles/own-later-block |
| A head undoes live blocks | caught | 1 | rollbacks/a-head-undoes-nothing |
| A fall ignores its basis | caught | 1 | settlement/conflict-with-a-dropped-batch |
| A fall ignores settlement's revision | caught | 0 |  |
| A fall undoes posted blocks | caught | 1 | settlement/rollback-overtaken-by-a-batch |
| A fall undoes what was built upon | caught | 1 | rollbacks/slow-validator |
| A conflict needs no batch | caught | 2 | settlement/misplaced-block |
| A displaced chain is not told where to go | caught | 14 | restores/abandoned-chain-is-stale |
| A batch displaces blocks without a fall | caught | 15 | restores/abandoned-chain-is-stale |
| A conflict changes no revision | caught | 15 | restores/abandoned-chain-is-stale |
| An invalid block is settled | caught | 4 | restores/posted-block-that-fell |
| A batch may give a block another parent | missed | 1 | TestABatchEndsBeforeABlockThatIsKnownToHaveAnotherParent |
| A misplaced block ends its whole batch | caught | 1 | settlement/misplaced-block |
| A block is read above one that is not | missed | 1 | TestAKnownBlockOnAnUnreadOneHidesNoMisplacement |
| A head that is astray shows nothing | caught | 1 | settlement/astray-above-an-unread-block |
| A chain is sent back whatever settlement did | caught | 1 | settlement/sent-back-to-a-dropped-batch |
| A chain is sent back to an older settled head | missed | 1 | settlement/sent-back-to-a-dropped-batch |
| Settlement is replaced by a record that only adds | caught | 0 |  |
| A reorganization drops blocks that it never saw | missed | 1 | settlement/reorg-overtaken-by-a-block |
| A refutation outlives its basis | caught | 2 | rollbacks/consumer-of-new-blocks-comes-first |
| An idle announcement changes the revision | caught | 2 | nodes/announcement-of-unseen-or-posted-blocks |
| A declaration outlives the digest | caught | 2 | operations/declaring |
| A declaration outlives the batch | caught | 1 | operations/declaring |
| An abandon spares the blocks that wait | caught | 6 | nodes/abandoned-chain-loses-its-batch |
| An abandon spares the blocks that wait in vain | caught | 0 |  |
| An abandoned chain keeps blocks that lose their batch | caught | 2 | nodes/abandoned-chain-loses-its-batch |
| A chain that has moved is abandoned | caught | 1 | nodes/abandon-overtaken |
| An abandoned chain is told to rebuild | caught | 6 | nodes/abandon-overtaken |
| A head ends a forced abandon | caught | 2 | nodes/abandon-overtaken |
| A late readmission ends a newer abandon | caught | 1 | nodes/abandon-overtaken |
| A void is forgotten until its block is seen | caught | 2 | restores/posted-block-that-fell |
| A finalized block is voided | caught | 1 | operations/void-overtaken-by-finality |
| A restored cluster decides before it is confirmed | caught | 1 | restores/posted-block-that-fell |
| A block links to a stale branch | caught | 0 |  |
| A restored chain shows its heads too soon | caught | 9 | restores/abandon-goes-on |
| A backup's declarations still bind (now: any of its links) | missed | 1 | restores/declaration-has-lapsed |
| A backup's gone blocks keep their links | missed | 1 | restores/blocks-return-in-another-order |
| A backup's abandon holds before settlement is read | caught | 3 | restores/abandon-goes-on |
| A backup's abandon holds before its chain is read | caught | 2 | restores/abandon-waits-for-the-history |
| A backup's order to go back bears its branch out | caught | 1 | restores/chain-is-no-longer-astray |

The histories differ from run to run, and 2,000 of them missed 9 of these. Some cases are that rare, and the model knows nothing of halts. Scripts and other tests guard those.
