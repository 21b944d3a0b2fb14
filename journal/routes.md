# Routes, exposure and heads

## The problem

When the smallest chain's node died at peak, 82% of all checks got no answer, since every chain had drawn on its unposted blocks.
A trial as a new user, with a bridge on real nodes, found no way to prevent that or to see it coming. One could not halt one direction, demand
cross-safe of one source, or ask what was exposed without naming a block. An exchange had to poll for heads. A batcher could not tell a block that
rested on another chain's unposted block from one that did not, and wasted a batch.

## A check's route

Each message used to be compared with every halt in force, by 32-byte IDs. The same search over routes would grow with the settings, of which 120 chains may have 14,400.
So the core keeps a table of one byte for each source and destination, made anew when a halt, a route or the set of chains changes. A halt is a level that no block has.
A check takes its row once, and each message reads one byte. With nothing set there is no table.

Rough timings by `BenchmarkDecide` at 120 chains show no cost. They are the least of 80 short trials, taken three times in turn on a busy machine, where a difference under a tenth would not show.

| | ns a message |
|---|---|
| before routes (7cdb8adc) | 202, 228, 194 |
| with none set | 188, 189, 200 |
| with one set for all | 188, 213, 183 |

## Late copies

The Go client sends an operator's call to several validators, and a paused one may read its copy minutes later. A lift that arrives late must not undo a level
that was set since. One counter for all routes would make operators of different routes refuse each other, so each route counts its own changes.
A record that repeats the present level counts too. If it were no news, an operator who took back an unanswered lift would be acknowledged, and the lift could still land.

## Exposure

The core knew how many messages a block consumed, but not from where. Three designs were weighed, and only the last was built.

| Design | Why not, or its cost |
|---|---|
| Each validator counts what it reads | Only one reads each block, and a restart forgets. Answers would differ. |
| The core keeps a running sum for each route | Every record that moves a head, and every kind of fall, would have to keep it right. |
| A digest carries varints that the core only stores, and a reader sums them | A digest with 119 sources has 4,799 bytes, for 4,485 without. Applying it stores one slice. |

Rough timings by `BenchmarkExposure`, on a busy machine, for 120 chains that all consume from each other with a minute unposted:

| | ms |
|---|---|
| summing every block | 7.2 |
| the same with the sums kept from the last call | 1.3 |
| what each chain's rollback would cost, for all 120 | 17 |

The first grows with the unposted blocks, and twelve hours have 720 times as many. That is why the sums are kept. The last is only worked out when asked for, and is no metric.

On a running network of 120 chains with all 14,400 routes exposed, `belay_routes` took 35 ms and 1 MB, `belay_exposures` 14 ms, and the metrics had 440 series for routes.

One wrong guess: that only a digest makes a block digested. A restore takes digests away and can give them back without a new record, and the counts were lost on the way.
The naive model found that, on a random history.

## What it buys

`workloads/contained.yaml` at a tenth of its load, one run each way on a starved machine. Both were valid, with no violation. The counts mean something, and the times would not.

| | With no route | With `from: 11, min_level: cross-safe` |
|---|---|---|
| blocks undone by a rollback of 4 | 36 | 4, all its own |
| checks answered within 1 s | 70.8% | 99.4% |
| the same in the worst 10 s | 18.2% | 98.6% |

The rest is about the share of checks that name the silent chain's own rolled-back or forged logs, which need its nodes. They were not traced one by one.

A single consumer that goes around the route undoes this. In the strict check's `routes` run, 1% of messages had their block's own timestamp, and those bypass routes.
A rollback of the routed chain then reached ten of the eleven others.

At full load, 534c348d ran `contained.yaml` once, and also `one-chain-silent-at-peak.yaml`, which has no route and whose faults come at other times. Each had 16 cores of a quiet virtual AMD EPYC of family 25, with no AVX-512,
and 2 for a validator. The host took 1 or 2 core-seconds. Both were valid, with no violation.

| | With no route | `contained.yaml` |
|---|---|---|
| blocks undone | 35 | 4 |
| checks answered within 1 s; in the worst 10 s | 70.5%; 18.3% | 99.4%; 98.6% |
| check p99; wait p99, ms | 8.2; 11,016 | 12.4; 516 |
| messages consumed | 67.5% | 100% |

## Heads

An update is whole, so a slow subscriber skips some and the validator queues nothing. Sending only the changed chains would save little, since all publish at once.
A subscriber that wants one chain names it. One reading serves all subscribers. It is confirmed as a status is, and so costs a poll of settlement, which is why it is made at most ten times a second.
A subscriber's first update is read after it subscribed. Otherwise one that had moved from another validator could see a head go back with no notice.

`unpostedSources` is absent, and not empty, while any message in the block's support is unmatched. An empty list would tell a batcher that the block was safe from other chains.
