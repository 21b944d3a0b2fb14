# A rival in settlement's own slot undoes a posted block's consumer (open)

**Who found it.** A model that was testing the core, at 12f1ce31.

**How it shows.** Settlement has slots of 12 s, and replaces its head by a block of the same slot, which has a batch. Its node shows that 7 s late. Meanwhile the chain leaves the posted block. A notice undoes it and its consumer. The block is later cross-safe, and the consumer stays invalid.

**The cause.** A head whose successor is not due counts as proof that nothing else is posted. The replies are just those of a healthy settlement.

**What was tried.** [A trial](../experiments/always-await-settlement.patch) has every notice wait for settlement's next block. The case then holds on real processes. These are plain rollbacks, in one run of three voters with each build.

| Seconds into the slot | 0.3 | 3.3 | 6.3 | 9.3 |
|---|---|---|---|---|
| Today | 1.7 s | 1.2 s | 1.7 s | 1.1 s |
| With the trial | 11.9 s | 8.9 s | 5.9 s | 2.9 s |

So about one plain notice in six would miss the 10 s, and more where settlement's blocks take time to arrive. The bug needs a proposer that equivocates, a node that trails, and a chain that drops a block which it has sent. The trial was left out.

A wait for that block, but for 8 s at most, would keep the 10 s. It was not built. It cures nothing, as the rival may be shown later still, and it takes the usual notice from 1.4 s to about 5. [The two histories](../two-histories.md#the-two-wrong-answers) stand.

**Settlement with no slots** already gets that wait, once two of its blocks have come within 2 s of each other. `TestSettlementsNextBlockIsDueAfterItsLeastGapWhateverIsConfigured` shows the rule.
Taking the gaps' greatest common divisor in place of the least would add only chains whose gaps are uneven and never short. It was not built: one odd gap, as after a genesis, would slow every later notice.

**Test.** `TestSettlement_ABatchInARivalOfTheSameSlotIsAwaited` is expected to fail. Its control, `TestSettlement_ABatchInARivalOfTheNextSlotIsAwaited`, passes.
