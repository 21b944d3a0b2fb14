# The target's other shapes, and today's figures

Until now these workloads had run only at a reduced size, or once. These are all their runs behind [Performance](../docs/guarantees/performance.md).
Each had a virtual machine of 32 cores, alone or shared as its section says: an AMD EPYC of family 25 with no AVX-512. Times are in ms. *Withheld* is the core-seconds that its host kept from it, of about 8,500 in a run.

## At ten times peak

These are whole runs of 5256c82e, by `scripts/measure.sh WORKLOAD --agents`, in the order in which they were made. The simulator was late in all. *Cores* are those of all validators, which have 18.

| Workload | Withheld | Check p50; p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed | Cascade: healthy; leader lost | A cycle's | Resume | Cores | MB | Broken |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `target-paced` | 724 | 5,350; 162,409 | 174,124 | 11,626 | 26,290 | 38.8% | 1,626; 552 | 707 | 27,255 | 14.6 | 8,186 | **Invalid. `keeps-up` 299,722 times, `agrees-with-truth` 6** |
| `target-hot-chain` | 896 | 8,541; 184,837 | 190,437 | 11,626 | 37,616 | 21.9% | 334; 76 | 29,351 | 38,941 | 14.9 | 8,475 | **Invalid. `keeps-up` 494,644 times, `agrees-with-truth` 6, `chain-told` 4, `fall-reported` 1** |
| `target-block-times` | 454 | 20; 5,193 | 90,292 | 6,726 | 8,289 | 77.8% | 162; 215 | 471 | 9,082 | 14.7 | 4,100 | |
| `target-paced` | 215 | 15; 1,497 | 8,976 | 2,462 | 3,126 | 90.2% | 112; 121 | 430 | 1,516 | 14.2 | 3,766 | |
| `target-sparse` | 6 | 11; 565 | 2,038 | 1,482 | 2,830 | 93.5% | 114; 71 | 300 | 2,438 | 13.0 | 3,682 | |
| `target-archive` | 2 | 11; 454 | 2,100 | 1,315 | 2,830 | 95.3% | 120; 69 | 357 | 2,028 | 13.1 | 3,806 | |
| `target-paced` | 8 | 12; 115 | 548 | 565 | 1,497 | 98.5% | 70; 41 | 307 | 1,159 | 13.0 | 3,883 | |

A check that is given up counts until the run's end, which is where a p99 of minutes comes from. No run had a wrong answer.

- **What the host withholds matters more than the shape.** The same paced workload had a p99 of 115 ms, of 1.5 s with 2.5% withheld, and collapsed with 9%. The validators are at 17 of their 18 cores after each deep rollback, so there is no slack.
- **The hot chain's cycle was told after 29 s,** where 10 are promised. A cycle is found only once its blocks are read, and freshness was 37 s. The histories of both collapses were not kept.
- **On a quiet host the tail is the lost leader.** Outside the 40 s after its death, no second's p99 was over 280 ms in the last three runs.
- **An archive costs a cascade nothing that one run shows.** Deep ones took 44 to 69 ms with it, and shallow ones 90 to 120. The target's worst healthy one is 56 to 131.
- With uneven block times one rollback took 8 notices. That was not traced.

The page had these figures before, of one whole run each at a12664fd:

| Workload | Withheld | Check p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed | Cascade: healthy; leader lost | Cores | MB |
|---|---|---|---|---|---|---|---|---|---|
| `target`, invalid | 141 | 116,951 | 144,130 | 11,511 | 9,817 | 64.5% | 213; 134 | 15.9 | 4,186 |
| `target-paced` | 20 | 1,100 | 10,953 | 2,038 | 2,614 | 94.8% | 98; 59 | 14.1 | 3,921 |

## A least age

`aged.yaml`, and the same without its `set_route`, ran side by side at 5256c82e, three times, with agents. Each had 16 cores, 4 for a validator, and they changed sides for the second. All were valid, with no violation. The host withheld at most 9 core-seconds.

| | 12 s | No age |
|---|---|---|
| Check p50 | 2.9, 2.8, 2.8 | 2.5, 2.5, 2.5 |
| Check p99 | 15.4, 13.9, 13.9 | 9.5, 9.3, 9.2 |
| In the worst 10 s | 51, 31, 24 | 14, 12, 14 |
| Checks left out | 82% | 21% |
| Wait p50; p99 | 47 to 48; 624 to 682 | 2.5; 54 to 56 |
| Longest `age_wait_ms` | 12,515, 12,566, 12,613 | |
| Blocks undone, which was the least in each | 82 | 280 |
| Consumed | 82.3% | 100% |
| Validators' cores | 2.7 to 2.8 | 2.8 to 2.9 |

**The aim of a fifth is missed on a quiet machine too:** the p99 is 1.5 to 1.6 times as long. So the busy machine of [the first runs](least-age.md#what-it-buys) was not the cause. Nor is it only the deep rollback, as most spans of 6 s are slower. The most held checks were not read.

## The hot chain again

One more run, of 77376467 on a host that withheld 9 core-seconds, was valid with no violation. It does not replace the first.

| Check p50; p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed | Cascade: healthy; leader lost | A cycle's | Resume | Cores | MB |
|---|---|---|---|---|---|---|---|---|---|
| 15; 4,990 | 56,565 | 6,150 | 5,245 | 74.2% | 95; 29 | 1,297 | 4,662 | 14.8 | 4,382 |

Each deep rollback left checks waiting for 2 to 6 s. Three validators' counters came to 44 GB from nodes, and 102 from agents, by 200 s after the launch, though one had restarted.
That fits [the guess](target.md#other-shapes) that an agent keeps too few of such large blocks, but it was not traced.

## At peak

These are whole runs of 77376467, two side by side, each on 16 cores with 3 for a validator. All were valid. *Others* is `untouched_check_ms`. An unannounced cascade includes 100 ms until the rival.

| Workload | Withheld | Check p50; p99 | Others' p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed | Cascade: healthy; leader lost | Notices | Resume | Cores; agents' | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `real-peak --agents` | 1,870 | 6.7; 55 | 57 | 74 | 250 | 537 | 99.8% | 35; 117 | 1 | 847 | 3.4; 0.3 | 677 |
| | 9 | 2.6; 10.0 | 10.2 | 17 | 91 | 347 | 100% | 19; 26 | 1 | 484 | 2.9; 0.2 | 703 |
| | 3 | 2.5; 10.0 | 10.2 | 16 | 88 | 255 | 100% | 8.9; 24 | 1 | 539 | 2.9; 0.2 | 696 |
| `real-peak` | 62 | 2.6; 11.9 | 11.9 | 17 | 250 | 516 | 98.9% | 9.8; 24 | 1 | 485 | 3.1 | 624 |
| `stock-peak --agents` | 1,870 | 9.2; 436 | 143 | 1,191 | 1,542 | 1,621 | 92.0% | 1,930; 1,484 | 3 | 2,985 | 4.0; 0.7 | 757 |
| | 9 | 3.2; 55 | 24 | 808 | 1,203 | 1,046 | 99.1% | 1,902; 1,238 | 4 | 2,375 | 3.4; 0.5 | 692 |
| | 3 | 3.1; 63 | 23 | 776 | 1,191 | 957 | 99.2% | 1,897; 1,216 | 3 | 2,399 | 3.4; 0.4 | 732 |
| `stock-peak-sealed --agents` | 62 | 3.5; 34 | 22 | 284 | 996 | 919 | 97.5% | 1,916; 1,194 | 1 | 2,054 | 3.2; 2.0 | 751 |

- **The first `stock-peak` broke `no-retry-for-a-spare-node` 913 times,** first by `retry/overloaded`. The host withheld 30% of the machine, and the simulator was late. Its history was not kept. No other run had a violation.
- **`stock-peak` misses the promised 50 ms even on a quiet host,** through the checks that wait for a rollback's proof. Its deep rollbacks take 1.2 s, and those of one block 1.9, as they wait for the rival's child.
- The page had a check p99 of 9.2 for `real-peak`, on 24 cores with 4 for a validator. The two were not run in turn, so whether 10.0 is a loss is not known.

## Not run again

The page also had figures of 12f1ce31 for twenty other workloads, for JSON checks and for earlier versions. [The last timings](last-timings.md) has those runs. It had these too, of the present version:

- After an outage of every validator for 60 s at peak, with no agents, three validators of 2 cores took 12 to 13 s to catch up (aim: 10). Settlement's next block came after 8 s.
- A log's first hashing took 2.4 µs in a block of 20,000 receipts, 1.8 with seven logs a receipt, and 6.3 in a block of 37. Its second took 1.2, 1.0 and 3.8. Each is the worst of six runs of `BenchmarkCostOfALog`.
