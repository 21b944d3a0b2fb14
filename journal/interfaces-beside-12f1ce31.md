# Each interface, fast chains and a week, beside 12f1ce31

These are alternate runs of 12f1ce31 and 62735a4c, three of each, on 32 virtual cores of an AMD EPYC of family 25, with no AVX-512. Both got 62735a4c's simulator and Go client.
The host withheld about 380 core-seconds from each run of the first pair, and 5 to 14 from the others.

## One validator's capacity

`scripts/capacity.sh DIR '--rates 100000' '--batch 100 --rates 800000' '--stream --batch 256 --rates 800000'`, after three steps at 1,000 a second. Each cell is the range of the six steps of the two quiet runs, and then the worst of the noisy run's three.

| Checks a second | | 12f1ce31 | 62735a4c |
|---|---|---|---|
| 100,000 single calls | p99, ms | over 7,000 | 111 to 231; 519 |
| | unanswered | 39 to 45%; 52% | none |
| | cores | 3.6 to 3.8 | 3.5 to 3.8 |
| 800,000 in JSON batches | p50, ms | 7 to 19; 451 | 6 to 7; 29 |
| | unanswered | 0.7 to 5.3%; 17% | 0.2 to 1.1%; 3.1% |
| | cores | 3.6 to 3.8 | 3.1 to 3.5 |
| 800,000 on the stream | p99, ms | 28 to 57, and one step over 7,000 | 14 to 80 |
| | unanswered | 0 to 1.3%; 28% | none; 30% |
| | cores | 2.5 to 2.9 | 2.1 to 2.4 |

**No interface is slower than it was, and none holds these loads within 50 ms on this processor.** The worst gap was that of single calls, which no longer collapse. What is left is that JSON batches lose some checks though cores are free.
In the noisy pair the stream left a quarter or more unanswered in both builds, with the validator half idle. That was not traced.

## Blocks of 200 ms

`scripts/measure.sh fast-chains --agents --duration 45s` is peak's load on blocks of 200 and 250 ms, with a rollback of 40 blocks. All six runs were valid, with no violation. Times are in ms, with the noisy run first.

| | 12f1ce31 | 62735a4c |
|---|---|---|
| Check p99 | 15, 8, 9 | 21, 10, 10 |
| A wait's p99 | 423, 340, 372 | 96, 84, 62 |
| Freshness p99 | 655, 605, 611 | 245, 262, 228 |
| Consumed | 97.5, 97.6, 97.6% | 99.8, 99.0, 99.6% |
| Worst cascade | 6, 9, 6 | 7, 6, 6 |
| Validators' cores | 4.1, 3.9, 4.0 | 4.1, 3.9, 3.8 |

Such blocks were not run at ten times peak.

## A week of history

`workloads/archive.yaml` on 62735a4c was stopped after 880 s, with no report. In its first 180 s of archiving it had done 14% of the week, and was doing about 0.1% a second. That points to 17 minutes, where [cbdb6d5 took 325 s](archive.md#at-peak-on-a-week-of-history).
Each log is now hashed twice before it is archived, and the host withheld 832 core-seconds. Which of those matters more was not measured.
