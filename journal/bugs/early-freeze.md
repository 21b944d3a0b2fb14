# Checks got retry just before a chain's nodes counted as frozen

**Who found it.** `make regressions`, first [for forgeries](retries-beside-a-spare-node.md), and then for every check. It failed 14 of the 17 seeds that [last failed](../last-checks.md).

**How it showed.** A sequencer dies. Its replicas are healthy until their head has stood for 8 s. Checks got retry up to 0.2 s sooner, which broke *Nodes*.

**The cause.** A head counts for answers until its timestamp is 8 s old, and it arrives after its timestamp. For an invalid answer it counts from the poll before the one that showed it.

**No answer is safe in that gap.** In one history the clocks are right, and the block took 0.3 s to arrive. In the other they are 2 s slow, the node trails by 2.3 s, and the block was dropped at once. At 8.1 s the first forbids retry, and the second forbids valid.

| Option | Result |
|---|---|
| Count the head from its arrival | Not built. It spends the 2 s that the promise keeps for slow clocks. |
| Have the judges allow the retry | Not built. The promise does not. |
| Hold the check until the nodes move or have surely frozen | Chosen. |

**The cure.** Such nodes are *fading* ([`fading.go`](../../internal/verdict/fading.go)). A check that is unconfirmed, and needs them, waits, and is then decided afresh with a new read barrier. If a block has come it gets its answer.
So a chain that misses exactly three blocks, or a settlement that misses three slots, now costs a wait and no retry. Nodes whose head was old when it came do not fade.

**Cost.** Those checks wait for as long as the head took to arrive, and at most 2.25 s, even with no `wait`. A JSON batch waits with them. Where no block comes, the client gets the same retry that much later.
Calls other than checks, such as for heads, do not wait.

**Tests.** `TestNode_NoCheckGetsRetryUntilItsNodeHasFrozen`, `TestAForgeryGetsNoRetryUntilItsNodeHasFrozen` and `TestOnlyHealthyNodesFade`. [The seeds](../regressions.md) have the counts.

**The clients wait only 2 s.** On the fake clock, checks of a head that had arrived 1.5 or 1.9 s late got `unconfirmed`. At 2.05 and 2.2 s, those of the fade's first moments got retry with a time-out error, and a stream that was otherwise silent was dialled again.
The verdict is the same, up to 0.25 s sooner. So it costs an answer only if such a chain builds in just that quarter of a second. A longer default would cost every client of a paused validator, and was not taken.

## A head that was first seen late

**Who found it.** A model that was checking the promises, with chaos seed 91400006. A validator started just as a sequencer died, and first saw the last block over 2.25 s after its timestamp. It gave retry 1.5 s before the nodes froze, while its peers held their checks.

**The cause.** It took the first sight for the head's arrival, and so the nodes for ones that trail.

**The cure.** Unless a node was seen without that head, it may have had it in time. It then fades for the whole 2.25 s. No answer rests on that.

**Test.** `TestANodeFadesThoughItsHeadWasFirstSeenLate` fails without it. The seed was not played again, as it met the bug only once.
