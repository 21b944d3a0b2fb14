# Sealed segments, and two holders for each

**The problem.** At peak, with a fifth of all messages old, old checks took seconds and a quarter of the messages were never consumed ([the archive](archive.md)).
A review of de916af3 traced it, on one validator with 3,300 checks a second, four fifths of them old, and all on two cores. Each row is one run.

| History is in | Old checks, p50 / p99, ms | Messages consumed a second | CPU spent looking at held checks |
|---|---|---|---|
| versitygw, behind 30 ms | 10,318 / 44,107 | 1,049 | 52% |
| The same, waking each waiter once | 4,385 / 41,967 | 1,026 | 34% |
| A stand-in that takes 30 ms and never queues | 33 / 64 | 3,138 | 13% |
| The same, waking each waiter once | 34 / 60 | 3,138 | 5% |
| The validator's disk | 0.5 / 9 | 3,138 | |

- Each old message cost the store a request, 260 µs, and peak wants 27,000 a second. No store that takes 30 ms can give 25 ms anyway.
- Large disks did not help. A week is 14,000 segments, and 1,000 stayed open. At full speed 80% of lookups missed, and under 20,000 a second succeeded. The same files, read by computed address, gave 70,000 with no miss.
- A validator that lacked a log fetched its whole block, four at a time. The backfill took a round trip for each block.

**The limit.** A lookup is one or two reads of under 1 kB: a few microseconds from the kernel's cache, and 100 µs each from an NVMe disk. Peak needs 9,000 a second of each validator.
Two copies of a week at peak are 0.8 TB on each of three disks.

## What was built

| Part | |
|---|---|
| A seal | A third file for a segment whose 256 blocks are final, with a row for each at a fixed place. A lookup reads a row and a page, and keeps nothing open. |
| Holders | Two voters for each segment, by rendezvous hashing. The others keep it while they have room, and drop it first. |
| Pages from peers | The questions for a peer gather for 2 ms, and go in one request. The second holder is asked after 40 ms. Then comes the archive, and then the whole block. |
| One wait | A check waits for just the fetches that it caused, for up to 1 s, and goes on in its own round. It needs no second word from the quorum. |
| Runs | The backfill takes up to 2 MB from a peer at once, a whole object from the archive, or 48 headers from a node. The last 10 minutes go eight times as fast as the rest. |
| Lookups that never wait | The batched lookup also reads an open segment's page, if the kernel has it. |

## Sealing in place, against an immutable object

The review proposed to write each segment again in the archive's format, named by its agreed digest, and to delete the marks, the rules for room and the copying of dead chains with the old files. That lost, and was not built.

| | In place | As an object |
|---|---|---|
| Sealing 256 blocks of 20,000 logs (`BenchmarkSeal`) | **0.16 ms** | 273 ms, which is 0.06 core at the target: more than all other storing and sharing |
| A lookup reads | 117 and 520 bytes | 4.6 kB, and hashes it |
| Memory for a week at peak, and at the target | 4,096 rows | 15 MB, 150 MB |
| A restore has lost the digest, and there is no archive | Parent links prove the blocks. | An object has none, so a dead chain's logs are lost. |
| One bad sector costs | 32 logs a page, mended from any disk | 256 logs a leaf |
| de916af3's files | are read as they are | are all written again |

A seal only repeats its records, so no fault of it can lose a log. The price is that little code could go, and that a cold lookup is two reads.

Peers give pages, not verdicts. So the rule for comparing stays in one place, a page serves its 31 neighbours, and a second reading can find that a holder's page is wrong.

## What it gained

[The last timings](last-timings.md#figures-that-these-replace) have the figures for old messages at peak. `far-apart.yaml` was cut to 40 s and 4 hours of history, with rollbacks at 12 and 25 s, and the leader's disk emptied at 24 s.
Each column is one run, on 16 cores of a quiet AMD EPYC. Both were valid, with no violation.

| | Before (`021cff58`) | After |
|---|---|---|
| Checks, p50 / p99, ms | 58 / 3,558 | 51 / 357 |
| Those of old messages, p99, ms | 3,629 | 171 |
| Answered within 1 s, in the worst 10 s | 78.4% | 92.0% |
| Messages kept a second | 24,147 | 31,388 |
| Requests for blocks that were turned away after the start | 44,780 | 0 |

**That misses the aim of 100 ms and 99%.** What is left is mostly in checks of new messages, and was not traced. One suspect was Meridian's delay line, which passed every packet through one goroutine, behind
each rollback's burst of receipts. It now has 16 queues. In one rough run of each on a crowded machine, that took the checks answered from 1,067 to 39,469 a second, but the crowding differed too. The table is from before that.

`BenchmarkAWeekOnDisk` was run once, roughly, on a crowded machine, with a week's 14,000 segments but 8 logs a block (`-week-logs 8`). The page cache was emptied first. **None of 100,000 lookups missed,** from either place.

| | Lookups a second | p50 / p99, ms | Heap, MB |
|---|---|---|---|
| Its own disk, 8 readers | 31,600 | 0.25 / 1.0 | 8 |
| A peer's disk, 64 readers | 6,500 | 9.5 / 20 | 19 |

With 500 million logs it had not finished after 110 s, and was stopped.

Sharing and storing the target's 1.2 million logs a second takes each validator **0.049 core** (`BenchmarkShareAndStore`, one run, on loopback without TLS).

The parts were not timed apart under load. The review's rows above give the first and the fourth by themselves.

## The whole workloads

534c348d ran each once, on a quiet virtual AMD EPYC of family 25, with no AVX-512, with 4 cores for a validator.

**`far-apart.yaml` missed both aims.** The check p99 was 180 ms, and 96.0% of checks were answered within 1 s in the worst 10 s. Old checks had a p99 of 155 ms, and recent ones 187.
In 141 of 151 seconds the p99 was 53 to 98 ms. The six worst seconds, at 327 to 1,006 ms, followed the three rollbacks.
The run had 32 cores, and the host took 4 core-seconds. It was valid, with no violation, but the simulator sent checks late, by 34 ms at p99.

**`archive.yaml` gave no report.** It had 18 cores, its files in memory and `index_budget_mb: 8000`, and was stopped at a limit of 730 s. The history was made after 140 s, and archived after 574 s.
The nodes' folders took 29 GB. In the first 30 s of load, 39,800 checks a second were answered. So the p99 of old checks on a whole week is still unmeasured.

## What went wrong on the way

- **Holders opened a way to lose a dead chain's logs.** A new disk took 256 missing blocks for the end of what its peers had. Disks now differ from segment to segment, so it asks where the hole ends (`TestANewDiskCopiesADeadChainsSegmentsBelowALongHole`).
- **One chain can now have more on all disks together than one budget.** A dead one would have kept every validator unready. Its bound grows with the voters.
- **A check's wait failed beside nodes that hang,** as [it had before](bugs/c17-cold-start.md). The guess was that a new node's silence was noticed too late. In fact a read that the healthy nodes refused for their ration went on to wait 5 s for those that hung.
- **The backfill asked the kernel to write back after every block,** twice. It now does so once for each sealed segment.

## What is left

- A new cluster must read its history from the nodes. Until then, many checks of different old blocks are as slow as the nodes' ration (E5).
- Nothing waits for two disks to have synced a live chain's segment. Its nodes and the archive stand behind them, as before.
- A spare copy is dropped without asking whether its holders have theirs. ([Cured since](breaking-the-holders.md).)
- A read of the store is not hedged. It is now rare.
- The catalog of segments takes about 100 bytes for each, and the agreed digests about as much. Only those grow with the history.
- The simulation has seals, holders and peers' pages, on files that it damages. It has no object store.

## Slow links and restarts

One run on a week of history, with a few milliseconds on every link and voters restarting, had left over 1% of checks unanswered, with the simulator late.
[`history-restarts.yaml`](../workloads/history-restarts.yaml) has that case for a day, which is twice the segments that stay open. One run on 16 cores of a busy Xeon was valid, with no violation, and **left no check unanswered.**
Old and recent checks both had a p99 of 36 ms, and sequencers' 96. Each voter was back within 0.5 s.

The week itself was not run. Over those links the day took 165 s to archive, or about one block of each chain for each round trip. Two attempts at the week reached 1% and 3% on a crowded machine.
