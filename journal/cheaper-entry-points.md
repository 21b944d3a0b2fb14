# Cheaper entry points

**The problem.** At [the target](target.md), Meridian's entry points and their Go clients took 5 cores, or 12 µs a check, and ran out before Belay did.
The limit is about 1 µs: five Keccak permutations with AVX-512, 80 bytes sent, and a record. The aim was half of the 5 cores.

The profile is flat. Hashing is 3% of it, and takes the time that it should. The rest is several times slower than in a benchmark, because a process wakes every 2 ms, on a core that others have used, for some 70 checks.

Shares are of an entry point's time, in rough profiles on a busy machine with AVX-512. The changes were not timed apart, as the noise was greater than most of them.

| Change | Before | After |
|---|---|---|
| A chain's few newest blocks are copied side by side, with their Zipf laws | 11% to choose a log | 5 to 9% |
| A question, its message and its first attempt are one allocation, and the client keeps only unsure outcomes | 13% allocating, 4.5% collecting | 8% and 2% |
| Histories are packed with Snappy, and not zstd. They take a third more disk. | 5 to 7% | about 2% |
| Results are read and written by `go-json-experiment`'s version of `encoding/json`. A status of 120 chains has 131 KB. | 4.7 ms to read, 1.6 to write | 2.0 and 0.85 |
| A process has one core for each 100,000 checks a second, and not each 20,000 | 7% in the scheduler, 2% in `sysmon` | 9% and 11%: no gain by itself |
| A heavy load's entry points share one process. Each keeps its own client, key and tick. | those 20% | under 10% |

Side by side at 36,000 checks a second, the first two, the JSON and the cores took an entry point from 0.38 to 0.33 cores. At the target they took all twelve to 3.8.

**What failed.** [Huge pages](experiments/entry-huge-pages.patch) gave 0.44 cores against 0.47 for the old build, which is no better than without them. Faulting them in took 12%, as the heap was still growing.

**Not built.** A longer tick would make checks cheaper for Belay too. Drawing checks ahead would hide new blocks from them for that long. Both would flatter it.

## Statuses and gates

At the target the validators spent 0.12 cores on `belay_status`, and 0.01 on `belay_gate`. Describing the nodes was 44% of a status. That was kept only while the state stayed the same, which with 120 chains it never does.
From 32 chains on it is now kept for its 2 ms a chain, unless there is a notice. Heads, halts and rebuilds are as fresh as before.
