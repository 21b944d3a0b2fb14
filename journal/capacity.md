# Capacity, return and history

**Problem.** How many checks a validator takes while peak's ingest goes on, how soon one comes back, and what an index
larger than memory costs. [Performance](performance-to-de916af3.md#capacity) has the results and the machines. This is what
was found on the way. The figures are single runs unless more are given.

## Measuring

`meridian capacity` is an open loop, and compares every answer with the truth. Three of its rules came from mistakes:

- **A retry is asked again, with the clock running.** At first it simply counted as slow. That is stricter than `check_ms`, and
  punishes a validator for not holding up a whole batch.
- **A miss must repeat.** One 200 ms stall at the first step held a search at 18,000 single calls a second, beside a twin that reached 124,000.
- **Several validators get fixed rates.** Each searching for itself, twelve held 15.5 million batched checks a second, but for single
  calls never held three steps in a row. One that is overloaded digests its share late, and then the others say retry for new blocks.

That last is a real weakness, and is not fixed: overload spreads. A swamped validator should leave its share to the others, as
one that lags does. The catch is that when all are swamped, somebody must still digest.

A search also wanders when a machine's speed does. One run held 677,000, 1,013,000, 734,000 and 741,000, but three steps
in a row only from 451,000. We report that lower figure.

The runs that the results leave out, all searches with earlier builds or rules, in thousands of checks a second:

| Validators | Single calls | Batches |
|---|---|---|
| 1, the first build | 91 and 70 | 703 and none |
| 1, with retries and quicker hashing | 83 and 63 | 227 and 339 |
| 3 | 246 and 318 | 3,653 and 1,795 |
| 6 | 180 and 638 | 6,704 and 3,594 |
| 12 | none | 15,541 |

On a 32-core Xeon that was busy with other work, `scripts/capacity.sh` found none for single calls, and 296 for batches. It needs a quiet machine.

## What limited it

**The network, not the processor.** On one pair of machines a validator missed at 85,000 batched checks a second with 1.2 of its
4 cores busy: a quarter of the forged messages got `unconfirmed`. Our first guess was a race in waiting for witnesses. But a bare
client beside the validator saw all its connections to the chains stall for 210 ms, once a block. Twelve chains send
their receipts at one instant, and the length of the stall is that of a retransmission timeout. One build, at one time, with the bounded window on that same pair and the other on a second:

| Receive window for receipts | Batched checks a second | p99 | Without an answer in 50 ms |
|---|---|---|---|
| The kernel's, up to 32 MB | 148,000 to 753,000 | missed in 7 steps of 14 | 0.2 to 1.5% |
| **128 kB** | 229,000 to 508,000 | 14 to 15 ms | none |

**Keccak.** At 700,000 batched checks a second, turning messages into checksums was 25% of all the validator's time. A request's
messages are now hashed four at a time. `BenchmarkAnswer`, a batch of 100 messages, three runs each: 195 to 199 µs before, **136 to 140 µs** after.
An access list needs no hashing, and takes 45 µs.

**System calls.** For single calls, 35% of the profile is in system calls, nearly all the one read and one write of each request. Waiting for the
quorum is 11%, and deciding the check 7%. We left that alone. The index's `Match` was the expected suspect, and is 4.5%.

## Old messages

A digest compared its messages one at a time, so each cold read waited for the last. Now the index is told of the next 256 first
(`posix_fadvise`), and a batch of checks does likewise. It is only advice, so it cannot change an answer, and it needs no threads.
`BenchmarkColdBlock`: 13,000 reads a second before, **133,000** after. The kernel's read-ahead is off too: a read averaged 6.3 kB, and now 4.4.

| `history.yaml`, 1 GiB a validator | Before | After |
|---|---|---|
| Check p99 / p99.9 / max | 13.9 / 205 / 2,372 ms | 8.1 / 13.4 / 77 ms |
| Seconds with a p99 over 50 ms, of those from 600 to 1,100 | 54 | 0 |
| Freshness p50 / p99 | 611 / 1,252 ms | 611 / 808 ms |

The second run also has the bounded window and faster digests, so the gain is not the prefetch's alone.

## Coming back empty

With an empty disk and 19 minutes of history, a validator answered after 1.4 s, but everyone's p99 was **841 ms** for the next seconds.
It took up its share of the digesting as soon as it held the unfinalized blocks. New blocks consume from thousands of final ones, which it
then fetched on demand while every chain waited. Now it leaves its share to the others until it holds the last 10 minutes, or for
90 s at most. The same event then gave a p99 of **18 ms**.

## The floor

A cascade needs a notification, a quorum write and a push. The runner does just that with bare sockets and `fsync`, on the same machines and disks, all through a run.
It starts and ends on one machine, so it compares no clocks. It has no HTTP, JSON or TLS, no poll to confirm a head, and one
subscriber, so no real system would reach it.
