# A spare node's death held up `invalid` for a second (K17, part of E5)

**Who found it.** `make promises`, in `peak-all-faults`: forged checks took 1.0 s just as a replica died and settlement made a block. In JSON their whole batches waited.

**The cause.** A check that the quickest nodes do not settle waits for all the nodes, and only then for settlement's newest block to be agreed.
A node that has just hung is waited for until it is no longer heard, which takes 1 s. The check needed only that block, which was agreed within milliseconds.

**The cure.** Once `agree` nodes of each source have answered, the wait is cut short by a further reply, by a notice, or by the block of settlement that the check lacks.
The check is decided again, and goes back to waiting if that was not enough. See `internal/check/late_node.go`. No rule of evidence changed: only the times at which it is applied.

| Other designs | Why not |
|---|---|
| End every wait at `agree` replies | Some checks need a certain node, such as the sequencer's for a rolled-back log. One that is healthy and 300 ms away would cause retries. |
| Wait for settlement's block first | A dead node of settlement then holds the check in the same way, as does any other order. |
| Decide again at doubling intervals, whatever has come | Beside a node that is always slow, every check of a block in doubt would be decided seven times. |

**What it costs.** A timer and a context for each wait that the quickest nodes do not end, and up to eight further decisions beside a late node. [At peak](../slow-checks.md) no change showed.

**Test.** `TestCheckOfAForgeryIsQuickJustAfterASpareNodeDies` took 1.0002 s on the fake clock before, for a chain's node and for settlement's. It now demands 100 ms.

## What is left of K17

Each needs a fact that no reply gives. In both, the two histories give a validator the same replies at the same times.

| Bug | Valid would be right if | It would be wrong if |
|---|---|---|
| [C14](c14-low-node-dies.md) | The sequencer's node came back a block low, and died or froze. The chain is idle on the block that the replicas hold. | The chain rewound by that block, and its node was then cut off. Replicas keep a dropped block until a rival comes. After 10 s no check may rest on it. |
| [C-returned-node](c-returned-node.md) | The node was unheard for 5 s, and got its new head just before it answered again. | It got that head just after its last reply, froze, and its chain dropped the block. Only the block's timestamp differs, and a timestamp may only withhold: the clocks may be wrong by as much. |

## On real processes

One run each had 2,000 JSON checks a second, a fifth of them forged. Four replicas were paused or killed, each 50 ms before a block of settlement.
At 62735a4c each fault held some checks for 0.95 to 1 s, sound ones among them, and the run broke `no-retry-for-a-spare-node`. With the cure the slowest took 61 ms, and it held.
