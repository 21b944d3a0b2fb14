# A quicker simulator

What came after is in [A simulator that fits](a-simulator-that-fits.md).

## The problem

At de916af3 the simulator needed 24 machines for the target. On one machine it took 10 cores for a twentieth of that load, in 376 processes with 16,000 feeds. On `real-peak.yaml` it
caused most of the p99 that it reported: on 17 shared cores, a cheaper simulator alone took 477 ms to 27. A log took 9 µs to build, half of it in scalar Keccak, and replicas built it again.

A throw-away build showed the way. It made compact receipts in 1.2 to 1.5 µs a log, ran all chains in one process, sent checks over a binary stream in ticks, and offered the target on 9 to 11 cores.
But it needed AVX-512, could not kill a packed node, left each header's bloom full, and gave validators compact receipts for nothing.

The aims were the whole of `target.yaml` on 12 cores, and `real-peak.yaml` on 2.5, with nodes that speak only JSON. **Without AVX-512 both are missed:** `real-peak.yaml` takes 2.6 to 2.7, and the target
takes 12 between rollbacks and falls behind after a deep one. No full-size run with AVX-512 has been made.

## The limit

The target has 1.2 million logs a second, and rollbacks add about 30%. These figures are arithmetic, at 42 ns a permutation with AVX-512 and 140 with AVX2.

| | AVX-512 | AVX2 | Profile without AVX-512, no rollback |
|---|---|---|---|
| Keccak for blocks and sequencers' checks. A log needs 9.7 permutations: its receipt's leaf 4.7, its transaction's 1, branches 0.5, payloads 2, checksums 1, blooms 0.5 | 0.5 core | 1.6 | about 2.6 |
| Keccak for entry points: 560,000 messages of 3.5 | 0.1 | 0.3 | 0.5 |
| Sending 1.35 GB of JSON a second, and polls | 0.5 | 0.5 | 0.8 in system calls |
| Entry points' system calls | 0.2 | 0.2 | 0.5 |
| All | 1.3 | 2.6 | 4.4 of 12 |

So the simulator is still at over four times its limit. Of the rest, about 3 cores draw, encode and replicate blocks. In the entry points 0.8 draws checks, 0.3 reads `belay_status`, and most
of the other 3.5 is the client's JSON, its goroutines, and Go's scheduler.

## What each change gave

Times for one log or hash are from a busy AMD EPYC of family 26, which has AVX-512. Cores are from the machine of the next section. Each figure is one or two runs.

| Change | Before | After |
|---|---|---|
| Encode receipts in the buffer that is hashed, and hash leaves and the lowest branches together | about 9,000 ns a log | 1,130 ns; 2,130 with AVX2 alone |
| Hash inputs of one length in step, with AVX-512's states kept in registers | 105 to 134 ns a hash; 255 with AVX2 | 71 to 78; 215 |
| Hex by AVX2 | 490 to 680 ns for a log's JSON | 270 to 300 |
| Keep busy users' bloom bits, reuse the payload hashes of a sequencer's checks, and put settlement in the shared process (not measured apart) | `real-peak.yaml` in the calm: 2.6 to 2.8 cores | 2.3 to 2.4 |
| One core for each 20,000 checks a second of an entry point | its entry points 1.30 cores | 0.93, and no later |
| Twice as many threads as cores in the shared process | at the target, nodes 56 ms late at the p99 | 9 to 26 ms; on three cores, 7.5 became 12 |
| One queue for the checks that a full client refuses, in place of a timer each | 83% of the checks offered to a collapsed Belay, over 20 s | 100% (with the other changes of that step) |
| A tick of 2 ms from 200,000 checks a second | entry points 6.0 cores | 5.6 |

The shared process was not measured by itself. With everything, 120 chains at 20,000 a second took 2.7 cores on family 26, where they had taken 10.3.

## What failed, or gave nothing

- **Writing the JSON ahead** ([patch](experiments/receipts-written-ahead.patch)) was the plan, as the old builder's JSON had come seconds late on request. But only the hashing is slow, and that is done ahead.
  In two runs each of `real-peak.yaml`'s first 18 s, freshness p50 was 314 and 293 ms ahead, against 327 and 308 on request. Its p99 was 426 and 430, against 419 and 411, and the cores 2.12 and 2.10,
  against 2.11 and 1.96. At the target it would keep 2.7 GB for each block time. So nodes write JSON as they send it. That may cost Belay 15 ms of freshness, and cannot flatter it.
- **Hex in ordinary registers,** eight digits at a time, was guessed at 80 ns a log, and took 330.
- **A lazier collector.** `GOGC=300` took the chains from 1.3 cores to 2.1 and 3.2, probably as a virtual machine's fresh pages are dear. `GOGC=400` gave entry points nothing clear.
- **A fixed single core for an entry point.** On two overloaded cores, the client's retries after a partition held its checks back for 1.5 s, and a chaos run was invalid. It now gets all cores while it is behind.
- **The throw-away validator, to carry the target.** With JSON receipts and no AVX-512 it collapsed too, with or without its binary stream.

In an outage of all validators at peak, the entry points take 15 to 18 cores, under the old simulator as under this one. That is probably the client asking again for every waiting check. It was not profiled.

## The baseline: de916af3 under this simulator

The simulator was f9a5aa4b with [a patch](experiments/simulator-for-de916af3.patch) for de916af3's announcements. The machine had 32 virtual cores of an AMD EPYC of family 25, with no AVX-512.
*Stolen* is the time that its cores waited for the host's. Times are in ms. [Performance](performance-to-de916af3.md#one-machine) has the commands.

| | `real-peak.yaml` | The same, old simulator | `peak.yaml` | `target.yaml` |
|---|---|---|---|---|
| Stolen, core-seconds | 2, 11, 377 | up to 1,075 | 22, 31, 1 | 1,019 |
| Valid; simulator late | all; the third | yes | all; none | **no**; yes |
| Violations | none, **2**, none | none | none | 899,274, all of *recovery* |
| `check_ms` p50 | 2.4, 2.3, 2.9 | 3.1 | 2.4, 2.4, 2.3 | 95,000 |
| `check_ms` p99 | 19, 15, 77 | 139 | 41, 30, 22 | 223,000 |
| The same in the median second | 7.7, 7.9, 10.2 | | 8.1, 8.6, 7.9 | |
| `wait_ms` p99 | 1,036, 1,026, 1,179 | 1,315 | 1,089 in each | 37,000 |
| Freshness p50 | 323, 317, 372 | 436 | 240, 235, 228 | 33,000 |
| Freshness p99 | 1,315, 1,290, 1,558 | 1,920 | 1,264, 1,342, 1,264 | 78,000 |
| Worst cascade | 1,058, 1,065, 1,091 | 1,073 | 1,176, 1,173, 1,198 | 1,151 |
| Worst `resume_ms` | 2,024, 1,958, 2,682 | | 1,827, 1,925, 1,865 | 71,000 |
| All validators' cores | 4.3, 4.3, 4.6 | 5.7 | 3.9, 4.0, 3.7 | 13.7 |
| The simulator's | 2.70, 2.63, 2.95 | 7.7 | 1.97, 1.97, 1.85 | 10.3 |
| Of those, chains | 1.61, 1.57, 1.83 | | 0.90, 0.90, 0.83 | 4.9 |

**The two violations are not explained.** They were of `verdict/invalid-only-if-false`, among 12 million answers, and the run's folder was not kept. The fault may be de916af3's, the simulator's or the judge's.
The old simulator's run lost much time to the host, so it overstates the difference.

At the target de916af3 collapses before the first rollback, also on a quiet host. Over the whole run it answered 66,000 checks a second, and chains consumed 21,000 messages.
The simulator had 12 cores, and offered 89% of the checks and 10% of the messages in time: a sequencer that stays behind for 20 s no longer counts. In a quiet run of 20 s it offered all of both, on 11.1 cores.

## Looking for the two violations again

1f2f044d, as both Belay and simulator, ran the first 110 s of `real-peak.yaml` six times, with `--validator-cores 4`. It had 16 of 32 virtual cores of an AMD EPYC of family 25, with no AVX-512.
[Another workload](slow-validator.md#at-peak-with-2-cores-and-with-4) ran on the others. The host was busy, and the simulator was late in every run.

| | The first three runs | The last three |
|---|---|---|
| Stolen from all 32 cores, core-seconds | 397, 246, 660 | 2,269, 1,694, 1,811 |
| Valid | all | **none**: 46.4, 98.8 and 78.3% of the messages were offered in time |
| Answers, millions | 5.8, 5.9, 5.9 | 5.7, 5.9, 6.0 |
| Violations of `verdict/invalid-only-if-false` | none | none |
| Other violations | none | 11,142; 5,304; 9,163, all of `no-retry-for-a-spare-node`, from 36 to 40 s on, with a replica dead |
| Freshness p99, ms | 1,056, 1,078, 1,099 | 2,562, 1,958, 2,639 |

So no wrong `invalid` came in 35 million answers, of which 18 million were in valid runs. **That neither explains the two violations nor shows that their cause is gone.**
They came in only one run of three, at an unknown time. These runs also left out the last two deep rollbacks, and the leader's kill at 110.05 s, which coincides with one of them.
The retries came only in the invalid runs, where the host took a third of the cores or more. They were not traced.

## The simulator at the target

No validator carries the target, so the simulator was measured against [one that bluffs](experiments/bluffing-validator.patch), added to the throw-away build, with `head_polls_per_second: 30`.
It reads blocks and gives notices, but answers nearly all checks without looking. The judge found its wrong answers by the million. The simulator had 14 cores.

| | Offered in time: checks; messages | Cores: chains; entry points | Late at the p99, ms: checks; nodes; blocks | Judging |
|---|---|---|---|---|
| The first 20 s, twice (the second with `GOGC=400` for entry points) | all; all, and all consumed | 6.4, 6.1; 5.6, 5.3 | 16, 12; 26, 21; 996, 866 | 9 and 7 s |
| The first 50 s, with a deep rollback | all; **86%** | 7.1; 5.6 | 16; 14; 884, and rebuilds 2,916 | 23 s |

The bluffing validator fell behind after that rollback too, so the 86% is not the simulator's alone. What to try next, by the profile:

- The client's binary stream, for up to 3 cores.
- Building a block's plain logs before its checks are answered. That is two thirds of the work, which now must fit in half a block time.
- Handing blocks to replicas in the same process without JSON, for 0.3 core, and giving the judge no tags for logs that nobody names, for about as much.

## With the check stream, and plain logs built ahead

A profile of 30 chains at 100,000 messages a second, without AVX-512 and with nobody reading receipts, took 0.93 core. Half of it was Keccak, and handing blocks to replicas only 6%. So little can be saved
without making receipts lighter than real ones. Instead the work is spread: a block's plain logs are built from three quarters of a block time ahead, and only what it consumes must wait for its checks.

These are single runs of 3cc80e51, with agents, on 32 virtual cores of an AMD EPYC of family 25, with no AVX-512. The host took at most 30 core-seconds from each. `scripts/measure.sh WORKLOAD --agents --duration 30s` ran them,
but for 40 s of `stock-peak.yaml`. None had a violation. Times are in ms.

| | Valid | Cores: chains; entry points | Late at the p99: checks; nodes; blocks | `check_ms` p50; p99 | Cores: validators; agents; pushing |
|---|---|---|---|---|---|
| `real-peak.yaml` | yes | 1.16; 0.98 | not late | 2.5; 7.5 | 2.72; 0.37; 0.11 |
| `stock-peak.yaml` | yes | 1.37; 1.00 | not late | 2.5; 7.7 | 3.03; 0.44; 0 |
| `target.yaml` | no: 67% of messages offered | 4.5; 6.9 | 1,006; 65; 17,139 | 496; 44,107 | 12.8; 1.7; 0.4 |
| The same, nothing built or pushed ahead | no: 96% of checks offered | 3.9; 7.9 | 1,605; 40; 7,966 | 1,939; 44,107 | 14.3; 1.3; 0.3 |
| The same as the first, entry points on 4 cores of their own | no: 98% of checks offered | 6.0; 3.9 | 1,410; 17; 1,302 | 48; 46,357 | 13.8; 2.4; 0.7 |

**`real-peak.yaml` now fits in 2.5 cores. The target is still not offered whole.** Belay and the simulator fall behind together, and these runs do not show which does so first.
Nor do they show what building ahead gains, as both runs collapsed.

An entry point that is behind takes every core, and there are twelve. That is the likely reason why blocks were 17 s late, and 1.3 s once the entry points were kept apart. They filled their 4 cores, so from 200,000 messages a second
they now get a third of the simulator's, which is 5 here. That was not measured.

## The two violations, again

Under this simulator, de916af3 broke `verdict/invalid-only-if-false` in three of four short runs of `cascades-leader.yaml`, on a busy machine. In the two that were kept, it said `no-such-log` just after a notice,
at the heights that chains were rebuilding. The present validator broke that rule in none of 65 chaos runs. That is probably the cause of the two above, but their folder is gone.
