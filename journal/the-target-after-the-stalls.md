# The target, after the cures for stalls and floods

These are alternate runs of `scripts/measure.sh target --agents`, on 32 virtual cores of an AMD EPYC of family 25, with no AVX-512. All were valid, with no violation. The simulator was late in all, by 13 to 29 ms at the p99 of its checks.

| Build | Withheld, core-seconds | Check p99, ms | Worst 10 s | Consumed | Cascade: healthy; leader lost | Cores | Memory, GB |
|---|---|---|---|---|---|---|---|
| 62735a4c | 70 | 682 | 3,523 | 92.8% | 157; 79 | 13.9 | 3.8 |
| 62735a4c | 4 | 147 | 938 | 96.1% | 40; 22 | 11.9 | 3.8 |
| 62735a4c | 11 | 255 | 1,329 | 95.5% | 34; 101 | 12.5 | 3.8 |
| 87178bba | 30 | 1,026 | 2,693 | 94.3% | 38; 48 | 12.8 | 5.4 |
| 87178bba | 4 | 938 | 2,945 | 94.4% | 49; 50 | 12.3 | 5.6 |
| 87178bba | 10 | 731 | 2,858 | 94.5% | 39; 30 | 12.9 | 4.9 |

**87178bba is slower, and takes over 1 GB more.** The checks' p99 differs most while the leader is dead: 3 to 4 s, against 1 to 2 s in the quiet runs before. [The cause was traced later.](the-target-at-the-end.md)
Two changes act just then. Work that can wait now gets a tenth of a burst, and a validator takes others' older blocks before its own.

## Two days of history

`workloads/archive.yaml` with a span of 48 h, on 87178bba, was archived in 218 s. Its one run was valid, with no violation. Checks had a p99 of 11.5 ms, all messages were consumed, and a validator took 609 MB. [A week](interfaces-beside-12f1ce31.md#a-week-of-history) has yet to finish.
