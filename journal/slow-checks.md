# What the slow checks wait for

**The problem.** Since 12f1ce31, the checks' p99 [rose](peak-beside-12f1ce31.md) from 5 ms to 113 to 669 on `fan-out`, and from 16 to about 65 on `stock-peak`. With a light load, rollbacks and kills it was about 460.
The guess was that checks of blocks which are about to be undone wait for the proof. **That is nearly all of it, and the promised 50 ms is still missed on both.**

[A patch](experiments/slow-checks.patch) has the judge write every counted check that took over 50 ms, with its attempts. [A script](experiments/slow-checks.py) groups them by when and how they ended.

## On a quiet machine

These are three alternate runs of 62735a4c and af734c50, on 32 virtual cores of an AMD EPYC with no AVX-512. The three workloads ran side by side, with their data in memory.
All were valid, with no violation. The host withheld at most 7 core-seconds, and no simulator was late. Times are in ms.

| Workload | Cores | | Check p99 | p99 where no block fell | Worst cascade |
|---|---|---|---|---|---|
| `fan-out`, for 62 s, with agents | 4 | before | 582; 588; 132 | 17; 13; 14 | 2,360; 2,367; 1,362 |
| | | after | **139; 126; 123** | 13; 13; 12 | 1,374; 1,364; 1,372 |
| `stock-peak`, for 42 s, with agents | 16, and 3 a validator | before | 113; 158; 116 | 22; 19; 19 | 1,890; 1,892; 1,883 |
| | | after | **108; 126; 136** | 20; 20; 19 | 1,899; 1,902; 1,890 |
| [Every voter down for 3 s at peak](experiments/every-voter-down.yaml) | 12, and 3 a validator | before | 276; 28; 19 | | |
| | | after | 20; 19; 22 | | |

`stock-peak`'s first 42 s have two rollbacks, so its p99 is higher than a whole run's.

- **`fan-out`.** About 95% of the slow checks now name a block that a notice undoes, and they end with that notice. The judge times a check from 1 s after its answer is certain, and the notice takes 1.36 s. So each rollback makes about 460 checks wait for 220 ms, and three make 1.3%.
- **Its extra second** came when two chains rolled back at once, and the first's notice told the second to rebuild on a block that it had itself replaced. The second's drop was then thrown away, and settlement was read again. That rule of the gate has been deleted, which is the whole gain above.
- **`stock-peak`.** The same, with a wait for the rival's child. A sixth of the slow checks are sound, but name the block that takes a dropped one's place. It cannot be agreed before the notice. Up to a tenth are sound and untouched: they took 55 to 75 ms, in the burst of the rebuild.
- **A forgery** (K13) takes 4 s with 2 s blocks, as its source must show a timestamp from 2 s after it. In one run of `fan-out`, 2,387 checks of the forger and its dependents waited for that, 1.7% of all.
- **After every voter was down** (K11), 0.3 to 1.5% of the checks took over 50 ms, within 2 s of the return. Many named blocks that had yet to be read. Up to half were valid at a first attempt that took 0.4 to 1 s, which was not traced. The client already paces those that had piled up. Nothing was changed for this, and the gap between the rows is not shown to be a gain.
  On five cores for everything, at three quarters of the load, the p99 was 131 ms, and the cores were 99% busy meanwhile.

## Are sound checks held up with them?

| Where | Finding |
|---|---|
| The validator's queue, and the stream | No. Each check is put aside and answered by itself. |
| A JSON batch | Yes, while one of its checks waits for a node or a second hashing. A wait for a proof is held apart, and delays no other. JSON-RPC gives a batch one reply, so this stays, as a marked case of E5. [A dead spare node](bugs/a-dead-spare-held-up-invalid.md) no longer causes it. |
| The Go client's window | **Yes, and that is cured.** See below. |

**The window.** The client keeps 128 batches out, and counted one until three quarters of its checks had a result. In the strict run `settlement`, settlement's node was 600 ms away, and a rollback made most checks wait for it.
The window filled, and 2,097 checks left the client over 50 ms late within 2 s, some by 1.2 s. Many needed no node at all.

A validator takes a stream's frames in their order. So a batch now leaves the window once any check of it, or of a later one, has been decided. A refusal does not count, so a validator that is overloaded or has no quorum is sent no more than before.
The window still fills if 128 batches in a row have only slow checks. `TestBatchesWithSlowChecksKeepNoOtherFromLeaving` fails in two of its three cases without the cure. That run was not repeated.

## Why the rest is not won back

| To answer sooner | The answer would be right if | It would be wrong if |
|---|---|---|
| `invalid` for a dropped block, or `valid` for its rival, before settlement has been read for 1 s | The block is unposted. | Its batch has just landed, and settlement's healthy nodes trail by under 1 s. The posted block stands, and its rival does not. |
| The same, before the rival's child | The chain has left the block. | It is rewinding by way of a sibling, and will come back. |
| `invalid` for a forger's own logs, as soon as its message gets `invalid` | The source lacks that log. | The source's nodes froze just before it replaced that block by one with the log. For the message, `invalid` was true a moment ago. For the forger it was never true, as that block came later. |

In each row the nodes give the same replies. An announcement with `unsent` ends the first two waits, and chains that make one [keep the promise](peak-beside-12f1ce31.md).
The third needs a word from the source's sequencer that binds it. Only one model has read these three pairs.
