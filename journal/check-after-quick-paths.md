# The promise check after the quick paths

This was at e2c920c9, with the quick falls, the check stream, agents and derived chains. The list of promises was brought up to date by a model that wrote none of those.

## `make promises`

99 runs, from seed 189232617, with `CORES=32`. **No rule about a wrong answer or lost data was broken.** 78 runs held, and 21 did not:

| Runs | What broke | Cause |
|---|---|---|
| 7 | The 10 s of a cascade | Each is marked with a known issue: C-slow-settlement, C-restart or C-slow-receipts. |
| 15, three of them among those | *Recovery*, by up to 11 s. One also missed an operator's call. | Probably starvation, below |
| `peak-faults` | A check p99 of 228 ms, with no violation | It ran beside other runs, and its simulator was late. |
| `upgrade` | The checker stopped. | It sent stream frames to de916af3. With that mended, the scene held. |

`CORES=32` let about 60 scenes run at once, and the load average passed 200. Of the fifteen, ten were looked at. Seven were one block behind. Two were behind on a burst of 4,000 blocks, which is E5.
In `exposure` the chains stand still while the checker asks, which took so long that their nodes counted as frozen. CI plays the same scenes 16 at a time, and they held there.
So the check should be repeated with half as many cores given.

## Beside it

- `peak.yaml`, unpinned beside other tests, was valid with no violation. Its check p99 was 21 ms, and its worst cascade 1,072 ms after the first rival.
- `chaos --seed 500039 --agents`, which had shown a fallen block of a derived chain as live, had no violation.
- A run of new simulated seeds from 8100000, at af84389f, was stopped after 800 or more. None gave a wrong answer. **Seed 8100203 gave a late notice that no known issue covers, and is not mended.**
  After a restore, a dead chain is abandoned, and a block that consumed from it is posted at 36 s. It has not fallen at 46.7 s.

## In turn with de916af3

The manual had these figures until [the last timings](last-timings.md). The host withheld at most 6 core-seconds from any. de916af3 had JSON checks and no agents. All were valid, with one notice for each rollback.

| Each run | `real-peak`, de916af3 | e2c920c9 | `cascades-leader`, de916af3 | e2c920c9 |
|---|---|---|---|---|
| Cascade, healthy | 1,021, 1,022, 1,015 | 8.2, 9.4, 8.5 | 1,020, 1,018, 1,014 | 7.2, 7.8, 7.8 |
| Leader lost | 1,052, 1,050, 1,072 | 27, 21, 19 | 1,107, 1,109, 1,107 | 19, 17, 19 |
| Check p50 | 2.3, 2.4, 2.4 | 2.6, 2.6, 2.6 | 1.4, 1.5, 1.5 | 2.2, 2.2, 2.2 |
| Check p99 | 13, 13, 12 | 7.9, 8.0, 8.0 | 5.9, 6.2, 5.9 | 4.7, 4.6, 4.7 |
| Wait p99 | 1,036, 1,026, 1,026 | 82, 80, 83 | 875, 884, 875 | 11, 14, 11 |
| Freshness p99 | 1,156, 1,156, 1,144 | 327, 323, 257 | 1,016 each | 281, 290, 279 |
| Resume | 2,040, 2,084, 1,965 | 741, 791, 672 | 1,269, 1,276, 1,295 | 396, 411, 394 |
| Blocks undone | 297 | 297 | 120 | 70 |
| Validators' cores | 4.3 | 2.9, 2.9, 3.0 | 1.3 | 0.9, 0.8, 0.9 |

de916af3's third `real-peak` twice said invalid for a sound log, as it once did before. The log was in a block that had been rebuilt about 0.1 s earlier.
That fits replicas that trail a rebuild, for which Belay now says retry.

The first 40 s of `real-peak` without agents, on a host that withheld 181, 56 and 53 core-seconds, gave a check p99 of 31, 13 and 15 ms, on 3.4, 3.0 and 3.1 cores.
