# What checks cost at the target, and what the slowest wait for

**The problem.** At cf3234a8, in one whole run of [the target](target.md) on a Xeon with AVX-512, checks took 2.05 of the validators' 9.6 cores. That is 5 µs each, against [a floor](checks-at-the-target.md#the-roofline) near 0.5.
Their p99 was 79 ms, against an aim of 50, and 482 as a halt ended. **Neither aim is reached by what follows.**

## Where the time went

These are cores of all three validators, from `perf`'s stacks, with the kernel's part.

| | To 168 s | Leader dead, 112 to 119 s |
|---|---|---|
| Reading and decoding frames | 0.39 | 0.40 |
| Finding logs in memory | 0.28 | 0.38 |
| Reading older fingerprints, a system call each | 0.18 | 0.25 |
| The rule itself, of which forgeries are over a third | 0.31 | 0.37 |
| Deciding again | 0.33 | 0.63 |
| Putting checks aside, and writing results | 0.36 | 0.29 |
| Single logs: **summing the whole block again for each** | 0.14 | 0.32 |
| Single logs: all their HTTP | 0.06 | 0.21 |

**A wrong guess:** [the last table](where-the-time-goes.md#what-stands-in-the-way) put the single logs' cost down to HTTP. Most was that sum.

| Change | Its own gain |
|---|---|
| A block's copy remembers its sum | That row. It was not profiled again. |
| A check of several coming blocks waits for the newest | Not timed. It was decided again for each block that was newer than the last that it waited for. |
| Answers that are alike are counted together | At most 1% of a validator that is behind, which that took in a profile |
| [Remember the old entries that have matched](experiments/matched-entries.patch). **Not kept.** | At peak, with memory cut to the target's seconds, reads took 0.017 core for 0.023, and all of finding logs 0.048 for 0.052. That is one profile of each, and would be 0.04 core at the target. It does not pay for a second place in which an entry can be. |

## The slowest 1%

[A patch](experiments/slowest-checks.patch) has the judge write one check in 64, and [a script](experiments/slowest-checks.py) sorts them. These are three alternate runs of the target's load for 36 s, on 32 virtual cores of an EPYC
with no AVX-512. Each has a deep rollback at 15 s, and a halt from 26 to 32 s. *Before* is cf3234a8. *After* has the first three changes above, the crowd's rests below, and
[the held checks' outlook](catching-up-before-checks.md). None had a violation. The first run before was invalid: it fell behind in the rollback, and stayed so.

| | Before | After |
|---|---|---|
| Core-seconds that the host withheld | 30; 4; 8 | 1; 26; 30 |
| Validators' cores | 14.1; 12.1; 12.7 | 11.7; 12.5; 12.4 |
| p99 in the calm, ms | 77; 30; 29 | 34; 28; 36 |
| In the rollback | 966; 176; 109 | 115; 263; 121 |
| In the 2 s after the halt: p50 | 827; 16; 29 | 10; 132; 10 |
| The same: p99 | 2,637; 609; 434 | 390; 780; 49 |
| When 99% of the halt's own checks had ended, s after it | 5.0; 1.7; 1.8 | 1.5; 3.0; 1.6 |

The spread between runs is larger than any gain. What the slowest waited for was much the same in each:

| Span | The slowest 1% |
|---|---|
| Calm | 85 to 95% were valid at their first attempt, and left the client on time. In five runs they fell due 105 to 141 ms after a height, which is when its digests are applied. So they wait for a core or for the barrier's catching up. We did not tell those apart. Forgeries were under 15%. |
| Rollback | In the five valid runs, half or more were again valid at once, while the validators had 17 of their 18 cores busy. Up to 40% had been refused as overloaded. |
| End of a halt | They **had not left the client**: its process submitted them about 400 ms late. |

## The end of a halt

We took it for a burst of retries. There are none: the validators hold the halt's 2.4 million checks, and answer them all within a second.
Their callbacks, and what those set off, took the simulator from 2.5 cores to 7.8 for that second, while its goroutines that make new checks got less time than before.

So while new checks are being made, the Go client now rests after each frame of such a crowd, for three times as long as the frame took (`client/crowd.go`). A client that makes none loses nothing.
To pace the answers at the validator was not built, as only the client knows what its callbacks cost.

One run of three then had no stall, and two still had it. Our guess is the simulator's recorder, whose one list grows by hundreds of thousands of entries, in copies that a stop of the world must wait for. That was not shown.

## `fan-out`

Its p99 cannot be mended on a check's path. In one run, 2.4% of its counted checks ended as `invalid-block` after a retry, in 0.3 to 3 s.
Each named a block whose rollback was not announced, or which held a forgery, and so waited for that proof. Only an answer that may be taken back would be sooner.

## What stands in the way

- **The profile is flat.** No row is over a fifth, and each is mostly cache misses by our guess, as a frame's hundred checks name as many blocks.
- **A forgery is decided twice,** around a poll that the promise needs. With rolled-back messages that is 3% of the checks, and about 0.25 core here.
- **The tail is set by other work:** applying a height's digests in the calm, and full cores in a rollback.

The OP Stack's single calls, JSON batches and the stream were not timed again for capacity.
