# The cost of the cures

This compares 659892ff (*old*) with ae673be6 (*new*), which has the cures up to that commit. All twelve runs were whole and valid, with no violation.

- **On `stock-peak`, checks are slower.** Their p99 rose from 10.7–11.8 ms to 15.9–17.2 (aim: 25), and the p99.9 of waits from 849–910 ms to 1,057–1,144.
  The share that waited over a second rose from 0.05–0.07% to 0.13–0.15%, and failed attempts rose by a third. Each new run is worse in these than each old one. The cause was not sought.
- **On `stock-peak`, the longest time to cross-safe** rose from 34.1 s to 35.0 in two runs, and to 40.6 in the third. The means overlap, though the two highest are new.
- **On `peak`,** the busiest validator's memory rose from 571–596 MB to 602–632. Checks, waits and the time to cross-safe overlap.
- **On both,** the worst cascades and CPU overlap, and retries did not rise. The median of CPU is about 4% higher, which three runs cannot tell from noise.

## Method

One virtual machine of 32 cores, an AMD EPYC of family 25 with no AVX-512, ran old and new in turn, three times, with no warm-up.
The workloads are unchanged. They ran side by side, on separate cores but one disk. In a checkout of each commit:

```sh
make build
OUT=runs/peak taskset -c 0-11 scripts/measure.sh peak --validator-cores 4 &
OUT=runs/stock taskset -c 12-31 scripts/measure.sh stock-peak --validator-cores 4 --agents
wait
jq -c -f cost-of-the-cures.jq runs/{peak,stock}/report.json
```

Copy [that filter](experiments/cost-of-the-cures.jq) in first. On its 12 cores, `peak`'s validators were held to four by `GOMAXPROCS` alone, and shared them with the simulator.
Each commit ran its own Meridian, with its own judge and Go client. The simulator was never late.
The host withheld 5, 6 and 87 core-seconds in the old runs, and 22, 15 and 2 in the new.

## Every run

Times are in ms unless marked. [The report](../meridian/README.md#the-report) defines the figures.

### Cascades

Each time but the median is the run's worst. No run undid more blocks than it had to.

| Run | Median | Healthy | Leader lost | Any | From the rival | Resume | Most notices | Blocks undone |
|---|---|---|---|---|---|---|---|---|
| `peak`, old 1 | 1,162 | 1,224 | 1,162 | 1,224 | 1,062 | 1,895 | 1 | 249 |
| old 2 | 1,163 | 1,165 | 1,164 | 1,165 | 1,065 | 1,734 | 1 | 249 |
| old 3 | 1,162 | 1,169 | 1,162 | 1,169 | 1,068 | 1,815 | 1 | 249 |
| new 1 | 1,162 | 1,167 | 1,160 | 1,167 | 1,067 | 1,626 | 1 | 249 |
| new 2 | 1,158 | 1,163 | 1,163 | 1,163 | 1,063 | 1,808 | 1 | 251 |
| new 3 | 1,159 | 1,165 | 1,156 | 1,165 | 1,064 | 1,734 | 1 | 249 |
| `stock-peak`, old 1 | 522 | 591 | 182 | 619 | 506 | 1,208 | 4 | 307 |
| old 2 | 519 | 647 | 174 | 647 | 547 | 1,432 | 4 | 307 |
| old 3 | 585 | 700 | 174 | 700 | 599 | 1,402 | 4 | 307 |
| new 1 | 171 | 626 | 171 | 635 | 535 | 1,225 | 4 | 303 |
| new 2 | 547 | 656 | 168 | 656 | 556 | 1,316 | 4 | 305 |
| new 3 | 208 | 589 | 168 | 589 | 488 | 1,264 | 3 | 303 |

### Checks

No counted check went unanswered.

| Run | Check p50 | p99 | p99.9 | p99, worst 10 s | Wait p99 | p99.9 | Within 1 s, % | In the worst 10 s | Longest gap |
|---|---|---|---|---|---|---|---|---|---|
| `peak`, old 1 | 2.78 | 21.8 | 399 | 257 | 1,036 | 1,302 | 98.91 | 96.87 | 27 |
| old 2 | 2.81 | 22.7 | 467 | 252 | 1,036 | 1,396 | 98.87 | 96.28 | 44 |
| old 3 | 3.04 | 28.0 | 477 | 305 | 1,057 | 1,410 | 98.80 | 96.39 | 49 |
| new 1 | 2.98 | 24.1 | 449 | 240 | 1,057 | 1,396 | 98.78 | 96.45 | 48 |
| new 2 | 3.07 | 25.1 | 423 | 250 | 1,057 | 1,410 | 98.83 | 96.68 | 53 |
| new 3 | 2.70 | 20.8 | 496 | 233 | 1,046 | 1,383 | 98.86 | 96.60 | 41 |
| `stock-peak`, old 1 | 2.70 | 10.8 | 21.0 | 17.4 | 710 | 849 | 99.95 | 99.75 | 59 |
| old 2 | 2.73 | 10.7 | 20.8 | 20.1 | 703 | 858 | 99.94 | 99.76 | 47 |
| old 3 | 2.89 | 11.8 | 24.1 | 21.0 | 717 | 910 | 99.93 | 99.69 | 37 |
| new 1 | 3.20 | 17.0 | 27.4 | 22.7 | 717 | 1,144 | 99.85 | 99.58 | 54 |
| new 2 | 3.26 | 17.2 | 29.4 | 23.9 | 724 | 1,144 | 99.85 | 99.59 | 44 |
| new 3 | 3.01 | 15.9 | 25.3 | 20.6 | 703 | 1,057 | 99.87 | 99.60 | 38 |

### Attempts with no definite answer

`peak` gave about 4.7 million valid answers in a run, and `stock-peak` 6.0 to 6.1 million. The columns after *Failed* are reasons for retry.

| Run | Failed | `below-level` | `not-seen` | `unconfirmed` | `not-indexed` | `no-quorum` |
|---|---|---|---|---|---|---|
| `peak`, old 1 | 117,584 | 65,086 | 248,095 | 1,363,455 | 2,801 | 83 |
| old 2 | 118,811 | 63,165 | 229,042 | 1,352,118 | 6,883 | 24 |
| old 3 | 118,265 | 61,583 | 235,614 | 1,350,290 | 551 | 77 |
| new 1 | 118,163 | 62,493 | 232,973 | 1,331,475 | 449 | 18 |
| new 2 | 119,344 | 65,009 | 241,039 | 1,346,201 | 868 | 31 |
| new 3 | 119,237 | 61,551 | 219,373 | 1,355,463 | 254 | 40 |
| `stock-peak`, old 1 | 36,403 | 192,291 | 613,189 | 13,511 | 55,013 | 334 |
| old 2 | 40,864 | 187,100 | 605,910 | 16,089 | 51,403 | 36 |
| old 3 | 36,879 | 195,311 | 616,145 | 15,350 | 55,380 | 344 |
| new 1 | 48,690 | 191,806 | 608,697 | 12,928 | 48,415 | 436 |
| new 2 | 56,073 | 193,759 | 605,901 | 12,180 | 50,268 | 149 |
| new 3 | 49,746 | 186,810 | 594,887 | 12,918 | 47,590 | 99 |

### Levels, CPU and memory

The report has no time to cross-safe, so the filter takes it from the reported heads: for each rise of a chain's cross-safe head, the time since that height last became cross-unsafe.
That times only the newest block of each rise, and includes the wait for batches and settlement. *Cores* are those of all validators and agents.

| Run | Rises | To cross-safe, s: mean | Longest | Freshness p99 | Consumed, % | Cores | Busiest validator | MB | Simulator's cores |
|---|---|---|---|---|---|---|---|---|---|
| `peak`, old 1 | 48 | 8.84 | 11.94 | 1,057 | 98.65 | 2.96 | 0.99 | 596 | 1.83 |
| old 2 | 48 | 8.85 | 11.94 | 1,057 | 98.68 | 2.89 | 0.98 | 587 | 1.78 |
| old 3 | 48 | 8.83 | 11.95 | 1,046 | 98.68 | 3.15 | 1.07 | 571 | 1.91 |
| new 1 | 48 | 8.88 | 11.94 | 1,067 | 98.68 | 3.09 | 1.05 | 632 | 1.85 |
| new 2 | 48 | 8.84 | 11.96 | 1,046 | 99.03 | 3.19 | 1.09 | 605 | 1.91 |
| new 3 | 48 | 8.85 | 11.94 | 1,057 | 98.68 | 2.79 | 0.94 | 602 | 1.69 |
| `stock-peak`, old 1 | 65 | 10.07 | 34.06 | 824 | 98.76 | 3.72 | 1.14 | 643 | 2.43 |
| old 2 | 68 | 11.16 | 34.03 | 769 | 98.74 | 3.67 | 1.14 | 645 | 2.42 |
| old 3 | 62 | 8.97 | 34.07 | 892 | 99.15 | 3.91 | 1.21 | 661 | 2.55 |
| new 1 | 62 | 9.93 | 34.97 | 803 | 98.65 | 3.86 | 1.20 | 622 | 2.49 |
| new 2 | 68 | 12.10 | 35.04 | 866 | 99.10 | 3.95 | 1.22 | 632 | 2.57 |
| new 3 | 78 | 15.77 | 40.58 | 746 | 98.70 | 3.46 | 1.05 | 661 | 2.27 |

## The later cures

The same method compared 659892ff with cad0435a. All twelve runs were valid, had no violation, and undid no more blocks than they had to.
The later cures added no cost that three runs can show. In the first pair the virtual cores waited for their host for 829 and 521 s, and in the others for under 27 s.

| Runs 1, 2, 3 | Worst cascade | Check p99 | Cores | MB |
|---|---|---|---|---|
| `peak`, old | 1,260, 1,168, 1,171 | 63.2, 22.2, 21.2 | 3.32, 2.89, 2.92 | 610, 600, 631 |
| new | 1,231, 1,166, 1,163 | 43.8, 22.0, 22.9 | 3.17, 3.01, 3.03 | 631, 626, 608 |
| `stock-peak`, old | 1,223, 678, 621 | 26.4, 10.7, 10.9 | 4.12, 3.60, 3.68 | 713, 632, 696 |
| new | 745, 665, 622 | 21.2, 16.8, 16.8 | 4.01, 3.74, 3.81 | 677, 662, 649 |

## Hashing twice, and spare copies

The same method compared 659892ff with c2a3d3c8. All twelve runs were valid, had no violation, and undid no more blocks than they had to. No run waited over 22 s for its host.
On both workloads, each new run took more cores than each old one, by about 9% at the median, and had a higher p99 of checks.

| Runs 1, 2, 3 | Worst cascade | Check p99 | Cores | MB |
|---|---|---|---|---|
| `peak`, old | 1,186, 1,167, 1,162 | 20.1, 21.0, 18.8 | 2.82, 2.97, 2.81 | 584, 599, 575 |
| new | 1,167, 1,167, 1,161 | 24.3, 23.6, 22.3 | 3.06, 3.09, 3.03 | 599, 599, 618 |
| `stock-peak`, old | 653, 631, 634 | 10.6, 10.7, 9.9 | 3.54, 3.68, 3.53 | 651, 683, 647 |
| new | 686, 833, 638 | 16.5, 16.7, 16.3 | 3.89, 3.91, 3.78 | 676, 640, 681 |

## Not measured

- The time to cross-safe after ae673be6.
- Which cure costs what, and whether the cost lies in the validator, the agent or the client.
- Cross-safe checks apart, as the report does not split times by level. They are 5% of the checks.
- Which retries were needless, and why attempts failed. The report only counts them.
- Every other workload, checks sent as JSON, capacity, restores, the archive, and real nodes.

## The cures after 12f1ce31

These are three alternate runs each of 12f1ce31 and cc7a12bf, with agents, on a quiet machine of 32 cores. cc7a12bf has every first cure but the second hashing. Times are in ms.

| | Check p99 | Wait p99 | Worst cascade |
|---|---|---|---|
| `real-peak` | 11-13 to 11-16 | 99-118 to 104-114 | 20-33 to 25, 29 and 119 |
| `stock-peak` | 222-496 to 368-403 | 1,239-1,468 to 1,355-1,396 | 4,170-5,302 to 3,787-5,175 |
| `heavy-blocks` | 279-649 to 2,018-2,038 | 1,239-1,527 to 2,945-2,975 | 1,590-1,871 to 3,110-3,121 |

The rise on `heavy-blocks` was not traced. The last two rows are suspect, as Meridian's anchor then [shortened settlement's least gap](slow-clocks.md), and half of all unannounced rollbacks waited for its next block.

## With the speed work

These are three alternate runs each of 12f1ce31 and 680f85f1, for 46 s with agents, on a quiet EPYC of 32 cores with no AVX-512. All were valid, with no violation. Times are in ms.

| | `real-peak`: 12f1ce31 | 680f85f1 | `heavy-blocks`: 12f1ce31 | 680f85f1 |
|---|---|---|---|---|
| Worst cascade; from the rival for `heavy-blocks` | 6.2, 8.2, 5.3 | 5.5, 14.3, 6.2 | 223, 240, 257 | 1,058, 1,063, 1,061 |
| Resume | 805, 759, 720 | 218, 291, 290 | 821, 913, 873 | 1,553, 1,642, 1,538 |
| Check p99 | 8.3, 7.7, 7.8 | 7.5, 8.3, 8.0 | 7.3, 8.3, 7.8 | 11.7, 13.1, 11.9 |
| Freshness p99 | 477, 411, 445 | 147, 191, 207 | 784, 966, 884 | 884, 841, 808 |
| Messages consumed | 100% | 100% | 99.2 to 99.3% | 97.6 to 98% |
| Validators' cores | 3.0 | 2.6 to 2.9 | 2.7 to 3.0 | 2.7 to 2.9 |

`heavy-blocks` does not announce, so its notice now waits a second for its proof.
