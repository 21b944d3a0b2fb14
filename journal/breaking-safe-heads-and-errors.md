# Trying to break ties, fresh safe heads and one validator's error

A model that wrote none of them tried the cures of [`posted-tie`](bugs/posted-tie.md), [a tie's other branch](bugs/a-tie-undid-a-sound-block.md#reading-the-new-branch), [`unseen-return`](bugs/unseen-return.md) and [a quick restart](bugs/quick-restart-was-a-rollback.md).
Each run had three voters as real processes, mock nodes on loopback, and a few busy cores.

## What broke

- [A check did not wait for its safe head](bugs/a-check-did-not-wait-for-its-safe-head.md), so a healthy op-node caused retries.
- [An error was told of the wrong low heads](bugs/an-error-was-told-of-the-wrong-low-heads.md). That withheld a notice, or let a sound block fall.

## What held

**Ties.** Twelve shapes were each run once. The sibling with the log was higher, in a further batch, one of seven, posted late, unserved for 9 s, or only on the nodes' branch. Three chains made a ring, and both blocks were forged.
No sound block fell, and the first notice took about 2 s. Two forgeries still ended beside a voter of 12f1ce31, and one of 87178bba.

**Safe heads.** Three op-nodes called a block safe and then not, in turns of 5 to 80 ms. Of 1,779 checks that lay within a "not", none was valid. At 87178bba, 2,585 of 2,609 were.
One op-node of three that hung, or was 100 or 600 ms away, caused no retry in 264 checks.

**Errors.** The doubt outlasted the death of the validator that had the error, and its loss of the node, each 2 s later.

## What fresh safe heads cost

Each row is 44 checks of a cross-safe log at `cross-unsafe`, half with a key, beside one op-node. The status takes as long.

| Its round trip | Median at 87178bba | Median now | Slowest now |
|---|---|---|---|
| loopback | 3 ms | 5 ms | 15 ms |
| 100 ms | 4 ms | 103 ms | 116 ms |
| 300 ms | 4 ms | 440 ms | 605 ms |

A request waits for the one before it. So with op-nodes over 25 ms away, busy checks of cross-safe logs can miss the promised 50 ms, at whatever level they ask.

## The changed tests

- **A refutation's wait for settlement.** Eleven defects were planted in its proof. Two went unseen: `TestABlockThatCameAfterItsConsumerRefutesOnlyOnceSettlementIsReadAsOfThen` passed without its rule, as the new wait covered its case, and nothing tested a gap in the polls. Each has a further case, which fails without its rule.
- **The tests of safe heads** are as strict, by reading. `TestBatch_AForgeryRefutesNoConsumerOfALaterBatch` only lost its mark.
- **The simulation's judge is wider than a tie of siblings.** In the quarter of the tangles' seeds that have small horizons, it asks for no later batch at all. In seed 600011 one chain never posts a sibling, so a judge that demanded one failed that seed. Two far forgeries are excused there too.
  The judge does not check that a batch was shed, so a hang of another cause could pass in those seeds. The other seeds would show it.
  While a tie lasts, and for 10 s after, it also excuses any late notice that concerns either chain. Of 140 tangles, one met the excuse, with a true tie, and none had a violation.

## Only read, or not tried

The relay of breaks and of settings, the changes to fading, and the wait for a chain's unseen return were only read. Streams beside slow op-nodes, a full load, and a real op-node were not tried.
