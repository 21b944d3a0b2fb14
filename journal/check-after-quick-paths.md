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
