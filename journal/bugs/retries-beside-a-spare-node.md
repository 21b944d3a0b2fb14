# Forged logs get retry up to a poll before a chain's replicas are frozen

**Who found it.** `make regressions` at f4a7ef0d. Chaos seeds 460113 and 460070 each broke `no-retry-for-a-spare-node` (P45) once. It is Belay's bug, and is open. No answer was wrong.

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

**A cure to try.** Hold such a check while its nodes may have frozen, but have not surely done so. Say invalid if a new head comes, and retry once they have frozen. That costs those checks up to a poll's time. To undo cec0f97d would bring the wrong answer back. `TestNode_AForgeryIsInvalidUntilItsNodeHasFrozen` is marked for it.

## Seed 8056: Meridian lost count of its checks

The same regressions called this run invalid, as only 98.95% of its checks were offered in time. It had no violation, and no check was submitted over 28 ms late.

**The cause.** An entry point records its count every 250 ms (`accountEvery`), and a kill loses the rest. The judge's `loadSeconds` demands checks right up to the kill. This seed kills entry-1 during two bursts, at 16 times its load. Its last count was 183 ms old: about 243 checks, with which the share is 99.93%. A replay lost 150 ms, and passed with 99.14%, as that predicts. Any loss of over about 175 ms fails this seed.

**A cure to try.** Count a killed entry point's time only up to its last record, if that is within `accountEvery` of the kill. The 99% stays.
