# Reviewing the judges

A judge that is changed after a run fails can hide the fault that it had found. So a model that wrote none of the code read the changes to the judges, workloads and tests from 36048932 to 3cc80e51, beside the contract.

## What allowed too much

| Allowance | Why it was wrong | Now |
|---|---|---|
| The simulation let a derived chain's block stay cross-safe, after a rival had un-posted it, until the notice. | Only a level *below* cross-safe may outlast a rollback. It hid a wrong answer: a validator that was cut off from the chain said cross-safe for 8 s. | Belay needs a reading from the last second, which is a healthy node's lag. The judge allows no more. `TestDerived_WhatRestsOnASilentChainGetsRetryUntilThatIsAbandoned` failed without the cure. |
| With derived chains, all of recovery had settlement's finality delay added. | Only a finalized head waits for its credit. | Any other lack has 20 s, except after a restore. |
| A late consumer could fall once its source had shown any rival. | A return to a block that a notice had rolled back is only a doubt. | Such a rival does not count. |
| Two cases of old voters moved from the known issues to the premises: a dropped takeover, and copied folders. | The contract accepts neither premise. | [The known issues](../docs/guarantees/known-issues.md#wrong-answers) have them again. |
| Derived chains have four longer waits. | "No clock is longer unless this file says so." | They cost only time, and are [listed](../docs/guarantees/known-issues.md#derived-chains-are-slower). The simulation still allows them. |

## What was right

- **An unseen batch counts as unposted for checks too.** That sentence stands before all the promises, and a frozen node of settlement is not reached.
- **A rival that was built before the consumer is a new block.** The consumer is then judged against the source's branch, which lacks its log.
- **A block may be valid over 10 s after its rollback,** if replicas got it late and no validator saw the sequencer's node show it. An answer may trail by the lag of the nodes that are heard. Belay stops 8 s after they got it.
- **The other new premises** are the contract's own: nodes that trail or freeze count as lying, an unseen batch is unposted, and logs that nobody has get retry.
- **The scenes `announcements`, `takeover`, `takeover-frozen`, `log-copy` and `upgrade`** assert their sentences. The first did not record its replies, which the excuse for a chain's word needs. It does now.

Meridian pushes two thirds of a block 1.5 s early. A sequencer that executes evenly has a quarter by then, so the freshness with pushed receipts is a best case.

## The first runs of the new scenes

`restarts` and `stream` held. `unsent` missed its 300 ms, with 112 to 377 ms, while it shared three cores with `stream`'s flood on a machine at a load of 130. Without the flood it took 13 to 26 ms.
The whole check now counts `stream` as five cores. That run also showed a mistake of the scene: it took its cursor from a status, which did not come in time while settlement was paused.

`TestDerivedChainsArePostedWhileTheyCatchUp` waited for cross-safe on a chain that could no longer be read, so it passed only within those 8 s. It now waits for the posted head.

The strict check accuses Belay wrongly in chaos seed 500064, of P19. Blocks fell on a false word, rightly returned under a new block, and fell with a source 0.8 s later. The rule sees a return only of sound blocks. It is not mended.
