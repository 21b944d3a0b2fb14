# What a check costs at the target

**The problem.** A review put a check at 5 µs of a validator at the target, or 2 of its cores, and at 3.9 cores in a burst. The aim is 1.5 µs.
One validator of 4 cores should also answer 1.5 million checks a second on the stream, 800,000 in JSON batches, and 100,000 single calls.

[A later step](checks-in-a-burst.md#what-a-check-costs) built the beat, the flat table and the small held record.

## The roofline

By that review's measurements, a Keccak permutation takes about 135 ns with AVX2, a fingerprint 27, and a cache miss 11 if it overlaps others.

| | Needs | Floor |
|---|---|---|
| A message in an access list | a fingerprint, and about four misses | 0.1 µs |
| A whole message | three permutations more, for its checksum | 0.5 µs |
| A single call over HTTP | a write, two reads and its part of an `epoll_wait`, as profiled here | 11 µs |

## Where the time went

These profiles are of a virtual Xeon with AVX-512. *Wide* is the target's 120 chains and 400,000 checks a second, with a quarter of its messages, on 4 cores a validator.
*Dense* is `capacity.yaml` with three voters: 12 chains, and frames of 256.

| ns a check | Wide, before | Wide, after | Dense, before | Dense, after |
|---|---|---|---|---|
| Reading and decoding frames | 930 | 870 | 560 | 460 |
| Deciding, holding and writing | 2,210 | 2,470 | 1,080 | 910 |
| of that, whether the block stands | 210 | 200 | 60 | 40 |
| of that, finding chains by their IDs | 80 | 20 | 60 | under 40 |
| of that, writing | 230 | 290 | 80 | 50 |
| Goroutines that wait for polls | 180 | 200 | 80 | 30 |
| **All three** | **3,320** | **3,540** | **1,720** | **1,400** |

Each is one profile. The dense ones ran at 1.2 and 1.5 million a second. The polls themselves took another 1,200 ns a check in the first column, and most are for the 2% that are forged.

**So the aim of 1.5 µs is missed at the target, where a calm check got no cheaper.** The two wide profiles are an hour apart on a shared machine, and the polls too rose, to 1,510 ns.
The changes pay where frames are large, in halts and bursts, and for single calls.

**The profile is flat.** The same code takes twice as long in the wide run, where a frame has about 110 checks, each of another chain. We take that for cache misses, but did not count them.

## What was built

Where a gain is a row of that table, it shows only in the dense run, but for finding chains.

| Change | Gain by itself |
|---|---|
| A frame is decoded straight into its batch, and a socket keeps its two timers | the rows for reading and writing |
| One goroutine waits for all of a batch's polls. Only a late one gets its own. | the row for polls |
| Whether a block stands is asked for 64 messages at once, with cheaper comparisons of times | its row |
| A chain is found by the last byte of its ID | its row |
| Held checks are decided again less often, the more there are, during a halt too | In a halt's last 2 s and the 2 s after, the validators took 9.5 to 9.9 cores at most before, and 7.3 to 8.6 after. |
| A key's single calls share one queue, and small batches share a decision | At 60,000 a second, 3.5 cores and a p99 of 146 ms before; 3.0 to 3.1, and 31 to 39 ms, after. |
| A check that has waited for a second hashing goes on with the latest confirmed state. A table fills in only the chains that are asked about. | Not timed by itself. In a profile of a burst with the leader dead, old states' tables and observations took 1.0 of 5.85 cores. |
| Checks that have had no result do not queue behind those that were held | In its test, the new check's answer was the last of 25,601, and is now among the first 257. It was not timed under load. |

The halt's figures are from the three pairs of runs below.

## Measured

The wide workload ran for 26 s, with a halt of 6 s, on 20 cores of a virtual EPYC with no AVX-512. The versions took turns, and a search for capacity ran on the other 12 cores.
The last change above, and one line of the one before it, came later. No run had a violation.

| | Before | After |
|---|---|---|
| Validators' cores in all | 7.68, 7.20, 7.15 | 8.03, 6.67, 6.57 |
| `wait_ms` p99 | 463, 308, 11,000 | 11,000, 347, 242 |
| A validator's memory, MB | 2,575, 2,558 | 2,220, 2,183 |
| A lone check's median, at 300 a second, ms | 1.27, 1.33, 1.35 | 1.63, 1.32, 1.43 |

The host took 176 core-seconds from the first run after, and at most 15 from any other. The two runs with 11,000 were invalid, as the simulator offered too few checks.

Capacity was then measured on 16 cores of the Xeon, while other work ran on the rest. Each figure is a step of 6 s.

| Checks a second | p99, ms | The validator's cores | The same before |
|---|---|---|---|
| 1.5 million on the stream | 47; in an earlier run 115 | 2.5; 2.7 | 40 ms, at 2.8 |
| 800,000 in JSON batches | 44, 36, 62 | 2.9 to 3.1 | missed twice, at 3.2 to 3.3 |
| 60,000 single calls | 39, 31, 34 | 3.0 to 3.1 | 146 ms, at 3.5 |
| 75,000 single calls | 43, 82, 88 | 3.4 | |
| 90,000 single calls | 190 | 3.9 | fell seconds behind |

So only 60,000 single calls held for three steps in a row. On this processor the stream reached its aim in one step before these changes too.

Ten of the tests in `make floods` ran to their end. The checks, gates and halts kept their limits. Nine failed on the limit of 2 s for a notice,
as `TestIsolationWithNoAttack` does with or without these changes. It passed at 3670e519, and fails at ad9952f3.

## What was not built, and what failed

- **One beat of 5 ms for all streams.** The review proposed it. The barrier's rounds and the wake-ups were about a tenth of a check's cost, and the beat would add 1.5 ms to the median. It was not tried.
- **A ring of recent fingerprints.** In 100 s of the wide workload, no system call showed among the look-ups. Old messages there name blocks from before the start, so a longer run may differ.
- **A loop over `epoll` for single calls.** The review's trial held 44,000 a second on 2 cores against 16,000, with no TLS, time limits or budgets. A call now takes 35 µs, from 42: 11 in the kernel,
  about 5 in fasthttp, 4 in taking turns and 7 in the queue. The aim of 100,000 needs 30.
- **A shared status** ([the patch](experiments/shared-status.patch)). A status of 120 chains takes nearly 3 ms, half of it to encode. We guessed that sequencers ask together as their blocks begin, and let callers share one that is begun after they ask.
  But at the target the callers are the simulator's watchers, 40 ms apart. Status took 1.8 of 32 core-seconds with it, and 1.7 of 38 without, so it was taken out. Nor can a status be encoded once for each state, as the state changes more often than anyone asks.
- **What to try next.** A forged check is decided twice, and needs polls. A held check is a record of 448 bytes, reached through two maps.
- **The drift.** The review saw the p99 rise after 45 s. A check cost 4.0 µs at 20 s and 3.9 at 74 s, in a run at 250,000 a second whose simulator was starved. So its cost does not drift. The p99 there was too noisy to judge.
- **The end of a halt.** At a quarter of the target's messages, waits reach 0.6 s just after the resume, where the review saw 11 s. The judge counts any check that ends in retry as 11 s, and that was seen here only with a late simulator. The full target was not run.
- **6 ms at peak.** In 24 s of `real-peak.yaml` with no events, the p99 was 9.1 ms. The simulator was itself 3.8 ms late at its p99, and the client gathers checks for up to 3 ms. The validator answered 98% of the frames within 5 ms.
