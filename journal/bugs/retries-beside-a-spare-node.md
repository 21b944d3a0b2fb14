# Forged logs get retry up to a poll before a chain's replicas are frozen

**Who found it.** `make regressions` at f4a7ef0d. Chaos seeds 460113 and 460070 each broke `no-retry-for-a-spare-node` (P45) once. It was Belay's bug, and [is cured](early-freeze.md). No answer was wrong.

**How it showed.** A sequencer died at 60 s. Its replicas were healthy until their head had stood for 8 s. Just before that, a forged log got `retry/unconfirmed`. The same validator still called real logs of that chain valid afterwards. Neither history shows a stall then.

| Seed | The replicas' last head | Retry | Too early by |
|---|---|---|---|
| 460113 | 58.306 s | 66.160 s | 146 ms |
| 460070 | 58.038 s | 65.948 s | 90 ms |

**The cause.** For an invalid answer, `Nodes.Heard` times a freeze from the last poll before the head changed (`forInvalid`). Polls may be 250 ms apart. That came with cec0f97d, which cured a wrong answer, and [its cost was noted](../last-sweep.md). But P45 allows no such retry, so the judge is right. A seed fails only if a forged check falls in that gap.

The later cures of the gate are not the cause. This workload, run once on each, broke the rule once at f90aceca and seven times at f4a7ef0d, all in the last 0.2 s before the freeze. With `real: 1, forged: 0` it passed at f4a7ef0d.

```yaml
name: early-freeze
seed: 1
duration: 30s
network:
  chains: 2
  block_time: 2s
  nodes: {per_chain: 3, settlement: 3, lag: 300ms}
settlement: {block_time: 2s, batch_interval: 6s, finality_delay: 12s}
cluster: {voters: 3, entry_points: 3}
traffic: {messages_per_second: 20}
checks:
  per_second: 600
  mix: {real: 0.5, forged: 0.5, future: 0, rolled_back: 0, expired: 0, malformed: 0}
events:
- {at: 11s, do: kill, node: chain-0, disk: keep, for: 10s}
```

**A cure to try.** Hold such a check while its nodes may have frozen, but have not surely done so. Say invalid if a new head comes, and retry once they have frozen. That costs those checks up to a poll's time. To undo cec0f97d would bring the wrong answer back.

## Seed 8056: Meridian lost count of its checks

The same regressions called this run invalid, as only 98.95% of its checks were offered in time. It had no violation, and no check was submitted over 28 ms late.

**The cause.** An entry point records its count every 250 ms (`accountEvery`), and a kill loses the rest. The judge's `loadSeconds` demands checks right up to the kill. This seed kills entry-1 during two bursts, at 16 times its load. Its last count was 183 ms old: about 243 checks, with which the share is 99.93%. A replay lost 150 ms, and passed with 99.14%, as that predicts. Any loss of over about 175 ms fails this seed.

**A cure to try.** Count a killed entry point's time only up to its last record, if that is within `accountEvery` of the kill. The 99% stays.

## `stock-peak.yaml`: the judge did not know that a rival waits for its child

Once notices waited for a rival's child, whole runs broke the same rule 735 to 1,561 times. It took the full load: three runs at a twentieth of it, and two short ones at full load on a quicker processor, showed nothing.

**The cause.** Chain 0 replaces one block at 36.25 s, beside a dead replica. The child comes at 38 s, and the notice at 38.3 s. Only then is the rival agreed, and its 33,000 logs read. The judge counted its 2 s from the rival's publication, and blamed the dead replica. Belay would say the same retry with every node well.

**The cure.** For a rival that no notice or announcement came before, the judge now counts from its child. Judged again, that history had no violation, and 0.8% fewer answers were examined.

## Drawn runs at peak, on 2 cores a validator

An earlier review saw `retry/unconfirmed` for logs that had been definite for over 2 s. Two runs of 64 s were drawn to trace that. Each had three rollbacks, and each of those overlapped four faulty replicas and a slow validator. A build noted why its checks were unconfirmed, up to seven a second.

Neither run repeated it. The notes that were read named a block in doubt before its notice, or a forgery of a block under a second old, or of a chain that was rebuilding. But both runs broke the rule in other ways, among 2.5 million checks each:

| Retries | Reason | Cause |
|---|---|---|
| 22 | `overloaded` | A queue was busy for 100 ms, 0.4 s after a notice, and refused a batch. |
| 16 | `not-indexed` | Forgeries named a rebuilt block. It was agreed only after the notice, and its second hashing waited behind the burst. |

Three draws were then run at 56bb1ddd, where a forged check needs a second hashing of only its log. One was clean. One broke the rule 24 times, first with `not-indexed`, and one 2,547 times, first with `not-seen`. Those were not traced. [A script](../experiments/draw-faults.py) draws them: they are its seeds 2, 1 and 3.

Chaos seed 600002 gave no such retry in four runs.

## Two causes, traced and cured

The draws were run again on quiet cores, 2 for each validator. A build noted when each block was fetched, and when each second hashing was ordered, admitted and done.
Every retry that broke the rule was `not-indexed`, for a forged check that needed a rebuilt block's second hashing. First hashings were in time.

**A check got only what was left of the hashing's second.** A check may wait 1 s for a second hashing. But a timer woke every waiting check each second from the hashing's start, and a check waits only once.
In draw 1, block 7 of chain 10 was digested at 15.25 s and corroborated at 17.52 s. At 17.26 s its checks got retry, some after waiting for 6 ms. Each check now has its own second.
New checks get retry at once only when the hashing has run for a second with no burst at either end of it.

**An order stayed with a validator that had since found itself slow.** In a burst the next validator is asked only after 20 s. In draw 4, validator-2 had a slowed processor, and got a third of the orders at 13.3 s.
It said that it was slow at 13.7 s. The others had cleared their own by 14.7 s, and waited for it until 16.6 s. An order is now passed on within 250 ms of its validator saying so.

Each cell is one run, and counts the breaches of the rule. All were valid, and broke no other. The first column had 16 cores, and the others 11.

| Draw | Before | With the first cure | With both |
|---|---|---|---|
| 1 | 21 | 0 | |
| 3 | 0 | | |
| 4 | | 3 | 0 |
| 5 | | 0 | |
| 6 | | 0 | |

Draw 3's 2,547 `not-seen` did not come back, and nor did `overloaded`. So neither was traced, and nothing was changed for them. Those earlier runs had shared their cores.

**The margin is small.** A block's second hashing has about 3 s from its publication: the judge's 2 s, and the check's wait. With two validators of 2 cores, a rollback two blocks deep took 2.4 s of that.

Chaos seeds 600002 and 700002 were each run once with both cures, on busy cores. The first passed. The second met `settlement-overdue`, as before, and gave no such retry. Both had failed only at times, so that shows no cure.
