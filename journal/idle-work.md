# What 120 idle chains cost

**The aim** was under 0.6 core for three validators, from 1.8. **It is missed:** they take about 1.5.

`workloads/target-idle.yaml` has the target's network, with 600 messages and 600 checks a second. The processor was an Intel Xeon with AVX-512, with other work beside it.

## Where it goes

One profile of 20 s, in cores of three validators. It came to 1.39.

| | Cores |
|---|---|
| Polls of 363 nodes, about 4,900 a second in all | 0.25 |
| Statuses for Meridian's twelve watchers: working them out, and JSON | 0.22 |
| The check stream, most of it vouching for 120 chains afresh | 0.16 |
| Go's scheduler, and its collector | 0.17 |
| The barrier and the agreed log | 0.10 |
| The gate | 0.04 |
| Looks at silence, witnesses and the note of moves | 0.05 |
| Over 30 other things, none above 0.05 | 0.40 |

**The floor.** A poll takes 50 µs, of which its system calls are 10 and the WebSocket 8. At the 16 µs that a poll's four system calls took when timed alone, polls would take 0.08 core. Each node has its own goroutine and buffers, and is touched four times a second, so nearly every access probably misses the cache. No one part of the rest is over a tenth.

## What was tried

Each run is 12 s of the validators' processor time, on 8 cores of their own with the simulator. The runs alternated.

| Build | Cores | Mean |
|---|---|---|
| Before | 1.76, 1.60, 1.50, 1.81 | 1.67 |
| [Replicas are polled twice a second](experiments/replica-pace.patch) | 1.65, 1.27, 1.40, 1.70 | 1.51 |
| That, and the small changes below | 1.52, 1.46, 1.48, 1.67 | 1.53 |

**The slower pace was left out.** It spares a third of the regular polls. But an invalid answer times a freeze from the poll before a head changed, so it would double the retries of `early-freeze`. It also leaves a late poll 500 ms of slack where there are 750. Under the target's load, checks cause most of the polls anyway.

**The small changes were kept, and their gain is within the noise.** By the profile they remove about 0.05 core. A watcher keeps its last ruling as one value, a branch is not compared with itself, nodes are counted only until enough concur, and a status asks once whether settlement is recorded.

| Not built | Why |
|---|---|
| One goroutine that sweeps all nodes | It needs our own WebSocket frames and our own epoll. It could save up to 0.2 core, which would not meet the aim. |
| An unchanged reply moves only a timestamp | Making the new reading is 4.5 µs of a poll's 50. |

## A second look, under load

Under the target's load the same work grows, and a burst needs its cores. These are cores of three validators on the Xeon, from one profile each. The loaded one is 22 s with a deep rollback, on 4 cores a validator.

| | Idle | Loaded |
|---|---|---|
| Polls | 0.27 | 0.61 |
| of that, system calls | 0.06 | 0.16 |
| of that, the WebSocket library | 0.04 | 0.08 |
| of that, decoding new heads | 0.03 | 0.07 |
| Encoding JSON replies, nearly all statuses | 0.09 | 0.12 |
| Working statuses out | 0.08 | 0.09 |
| Declarations, and gates | 0.02 | 0.05 |
| Go's scheduler, its monitor and growing stacks | 0.24 | 0.40 |
| Go's collector | 0.02 | 0.12 |
| Peers' links: the barrier and Raft | 0.11 | 0.17 |
| Applying the agreed log | 0.03 | 0.16 |
| All that the validators took | 1.57 | 10.5 |

A review had put this work at 3.4 cores, and it is about 1.7. New pages no longer show, since the heap is touched at the start. Declarations were thought worth a binary form, and take 0.04.

| Change | Gain by itself, from those profiles |
|---|---|
| A chain with only the usual fields is written without reflection. Any other goes to the library, so a new field cannot be lost. | `BenchmarkWriteStatus` takes 0.30 ms, from 1.42: 0.07 to 0.09 core |
| A poll's reply is checked for depth only if it differs from the last | 0.01 to 0.03 core |
| The console's timeline and the search for troubles no longer gather the gauges of every chain | 0.02 core |
| Readiness no longer searches the list of chains for each chain, and the list of watchers is made at its size | 0.01 core |

Together they should remove about 0.12 core idle, and 0.15 under load. **Timing did not confirm that.** In alternate runs of 10 s, on 8 cores of a busy Xeon, idle validators took 2.01, 1.87, 1.75 and 1.71 cores without them,
and 1.90, 1.81, 1.72 and 1.68 with them. Each run was cheaper than the one before, so a drift of the machine would explain it all. Both aims are still missed by far.

| Not taken | Why |
|---|---|
| Profile-guided optimization | It suits a flat profile. But in the target's calm, on the EPYC, validators took 11.5, 10.8 and 11.2 cores without it, and 10.9, 11.2 and 10.8 with it, in alternate runs. A build takes 4.5 core-minutes. The profile was of a quarter of the target, on the Xeon. |
| Setting a connection's deadline only twice a second | That is 0.005 core, and makes each timeout inexact. |
| Our own WebSocket frames for polls | At most 0.08 core under load. |
| Gathering checks' polls for 30 ms, and not 15 | By arithmetic a seventh fewer of those polls, for 15 ms more on 3% of checks, which is the p99. |

**Much of a light load's cost is waking up.** `real-peak.yaml` takes about 3 cores on a quiet machine. On one so busy that all work queued, it took 1.3, of which hashing 0.5, though with a check p99 of 1.1 s.
So the aim of 1.2 probably needs larger batches, at a cost in latency, more than it needs cheaper code.

## Meridian's short first slot

A run of `node-faults.yaml`, to check the slower pace, broke `no-retry-for-a-spare-node` 4,791 times. The first guess was the pace, and the second [the margin for slow clocks](slow-clocks.md). Builds without each broke it as often.

Meridian dated settlement's anchor at its launch, 7 s before the first block. Belay took that for the least gap, where slots are 12 s. So an unannounced rollback in the second half of any slot waited for its end: that notice took 3.2 s. With a whole first slot it takes 1.2 to 1.5 s. Earlier figures for unannounced rollbacks, from after the rule for current nodes, may include that wait.

## A stock chain's second notice

In `stock-peak.yaml` a deep rollback has its first notice after 1.3 s, and a second after 4.5. The chain rebuilds at once, and some new blocks consume from blocks that the first notice will undo. They are agreed only after that notice. Their refutation then waits for a sign of life from each source.

To refute at once any consumer that was seen before its source's notice would end that wait. It was not built: the source may have had another branch with the same log, and nobody had shown that rule sound. [It has since been built.](reading-ahead.md#the-second-notice)
