# The front door, and its client

Figures are from one shared 32-core Xeon with other work running, against a scripted backend:
`go test -run '^$' -bench . -cpu 4 ./internal/rpc ./client ./message`. They measure the door, not a validator.

## Reading checks

The targets are 60,000 single calls and 500,000 batched checks a second on 4 cores, which must also ingest.
That leaves the door about 2 µs for a batched check.

| Batch of 100, body to reply, one goroutine (two runs) | Access list | Messages |
|---|---|---|
| `encoding/json` | 59,000 and 60,000 checks/s; 36 allocations a check | 32,000 and 33,000; 59 |
| A scanner that knows only checks | 1,940,000 and 2,040,000; none | 312,000 and 375,000; none |

Both stay. `encoding/json` defines what a request means and words the errors. The scanner gives up at an escape, an
unknown or repeated key, or another method, so it need not be a whole JSON parser. `FuzzScan`, and a test of
one-byte edits at every position, hold it to the same meaning. The price: one odd call sends its whole batch the long way, 30 times slower.
Messages cost more than access lists because the door hashes each three times.

Over loopback HTTP, with the clients on the same 4 cores and a backend that costs nothing: 186,000 and 200,000 single
calls a second, and 2.8 and 3.3 million in batches of 100.

## Hashing

| One block of keccak | Time |
|---|---|
| go-ethereum's `Keccak256Hash` | 568 ns, 1 allocation |
| `x/crypto` | 619 ns |
| The standard library's SHA3, for comparison | 543 ns |
| CIRCL's four-way AVX2 permutation | 898 ns for four |

The one-way versions are alike, so `message` keeps go-ethereum's, behind a pooled buffer that removes the allocations.
In a quieter moment a typical log (3 blocks) took 1.27 µs and a checksum (2 blocks) 0.80 µs. Four-way hashing would be
about 2.4 times faster, but every caller would have to work in batches. That came later, as `internal/base/hashing`.

## Bounds

These were the first version's. [Floods](floods.md) says how they failed, and what replaced them.

fasthttp reads a whole body before the handler runs, so 8,192 connections could have claimed 4 MiB each. Bodies are
streamed instead, and borrow from one budget as their bytes arrive: announcing a length holds nothing. The first
16 KiB are free, so that long requests cannot crowd out ordinary ones. Long replies borrow from a second budget until they are written.
A subscriber is a cursor, not a queue. Admin calls are outside the budgets, so a flood cannot block a halt.
A result is charged only after it is encoded, so the 512 calls allowed at once can briefly exceed the reply budget.

## The client

**Encoding.** 100 checks take 10 to 14 µs with a custom encoder, and 137 to 144 µs by reflection. Answers are few and repeat, so
they are remembered by their text. At 30,000 checks a second the client's own code, system calls included, took 0.12 of a core.

**Batching.** A check leaves at once unless three batches are out; then it waits for one of them, for 3 ms at most.
Bulk work goes round that queue, four batches of 256 at a time: 26,000 checks took 23 to 27 ms.

**Hedging.** A timeout cannot be both short and safe, so the client never gives up on a validator: it asks the next
one as well, after twice the mean latency plus four deviations, and 5 ms at least. The estimate is shared by all
validators, since by its own history a validator behind a slow link is normal. One miss moves a validator to the back.
It returns when a copy of a real batch, sent every 100 ms, comes back promptly.

| 30,000 checks/s for 2 s, 1 ms backend (three runs) | p50 | p99 | Worst |
|---|---|---|---|
| Healthy | 1.6 ms | 3.2 to 3.3 ms | 5.5 to 9.7 ms |
| The preferred validator stops answering halfway | 1.6 to 1.7 ms | 3.1 to 3.5 ms | 10.4 to 11.1 ms |
| It becomes 200 ms slow | 1.6 ms | 3.2 to 3.4 ms | 10.2 to 12.3 ms |

A later healthy run, profiled and on a busier machine, had a p99 of 5.2 ms.

**A wrong guess.** At first the client waited for every validator unless one with a quorum had replied. But when the
leader is paused, the others say no-quorum and the leader says nothing, so those checks waited out the whole timeout,
long after the election. Now any reply bounds the wait for the rest to about twice their last latency
(`TestNoQuorumDoesNotWaitForAPausedValidator`).

**Notices** come from three validators at once, and the first copy wins. The heartbeat is `belay_node`, not a ping,
because a validator that is cut off from its quorum still answers pings.

## Choices for OP Stack clients

- Only a halt of all chains counts as the failsafe. Turning the failsafe off lifts every such halt, whoever began it.
- `localSafe` and `crossSafe` give settlement's head as their source. Their shapes cannot say null, so a head that cannot be vouched for is -321401.
- An empty access list is malformed. (For the OP Stack's methods it is [now a probe](bugs/d6-op-stack-codes.md).)
