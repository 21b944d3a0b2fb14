# A safe head from before a short cut vouched for its block

**Who found it.** A model that was testing other cures, with simulated seed 1000000000008. The rule is older than those cures, which only changed what that seed draws. It was not shown on real processes.

**How it showed.** Every validator was cut off from a derived chain for 0.77 s. Meanwhile the chain replaced a safe block, and came back to it, so that it was no longer posted. A question that came 0.55 s later got a cross-safe head that rested on that block.

**The cause.** A cross-safe answer needs a reading of the chain's head from after the question. But the safe head may be older, if the head has been watched since. Only a gap of over 1 s broke that watch, and a safe head from up to 1 s before the gap's end still counted.

**The cure.** One missed poll, which is a gap of 500 ms, now breaks it. The safe head must have been asked for after the gap's end. `TestASafeHeadFromBeforeAMissedPollVouchesForNothing` fails without that.

**Cost.** After such a gap, a cross-safe check of a derived chain waits for one reading of its op-nodes. If those are silent, it gets retry until they answer. That took a gap of 1 s before.

## A safe head from after the question

**What that left** was `unseen-return`: a return within a shorter gap. The test of the 500 ms rule was seen to fail without that rule. The rule is now gone.

**The cure.** An answer goes only by safe heads that were asked for after its question came, as it does for heads.
The poller of a rollup node also asks for its records, which can take 250 ms. So checks have the node asked apart from that, at most every 10 ms. Those replies tell the gate nothing. Polls for clients with no key come out of the node's ration, as those of heads do.

**Tests.** `TestASafeHeadFromBeforeAnyGapVouchesForNothing` has lost its mark. `TestDerived_NoCheckGoesByASafeHeadFromBeforeItCame` and `TestDerived_ACrossSafeCheckNeedsOnlyEnoughRollupNodes` fail without the cure, on real processes too.

**Cost.** While too few op-nodes answer, no cross-safe block of that chain is valid, nor any that depends on one. Before, those stayed valid while the chain's head was watched.
Each op-node gets up to 100 more calls a second from each validator.

These are cross-safe checks of a sole voter, as a real process, with stand-ins for the nodes on loopback. Each is one run of 3 s, on five busy cores. No real op-node, and no full load, was measured.

| Clients | Before: median, p99 | After |
|---|---|---|
| One with a key, every 37 ms | 1.0, 1.5 ms | 1.2, 8.4 ms |
| Eight with a key, 3 ms apart | 1.2, 3.7 ms | 7.1, 8.2 ms |
| One with no key | 1.1, 18 ms | 2.1, 18 ms |
| Eight with no key, which wait for the ration | 45, 51 ms | 46, 51 ms |

## What is left: the op-nodes then sync

**Who found it.** A model that was checking the promises, with simulated seed 1000966605071. It was not shown on real processes.

**How it showed.** A chain left a credited block for 3 ms, while the only validator was cut off. Its only op-node then synced to its head, and so called that block safe again. A check got cross-safe.

**The cause.** A bare safe head keeps an old credit standing. Records are asked for only above the last credit.

**[A trial](../experiments/synced-vouches-for-nothing.patch)** takes no safe head from a node that has no record of it. That seed still failed, 0.8 s later, and the reason was not traced. By reading, the trial also leaves the time until records are next asked for, and does not keep the old credit from becoming final.
A cure would ask again for the record of the last credited block, for answers and for finality. That was not built. `TestASyncedNodeVouchesForNoBlockThatItHasNoRecordOf` is marked.
