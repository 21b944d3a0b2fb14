# Overload, and the return of a silent chain

The aim: at five times its capacity, a validator answers 80% of that capacity within 50 ms, and refuses the rest at once. [The first attempt](deciding-checks.md#overload) gave 47 to 63% on the stream, and shed no JSON.

## The limit

If a refusal costs *r* of an answer, the share that is answered is (1 - 5*r*) / (1 - *r*). So 80% needs *r* under 0.05. A refused frame must still be copied out of the kernel.
For a single JSON call the system calls make *r* about 0.6, so refusing would answer nothing. Those still wait for their turn, and their backlog stays at the client.

## What was wrong

- **A refused frame was read into an exchange,** with its buffers and its loan, and each 1,000 checks took a write.
- **Only the queue was watched.** Where decoding is slower than deciding, the queue stays short and the backlog is in the socket. Nothing was refused then.
- **The least backlog,** 4,096 messages, was 37 ms at a small share. It is there for `CheckAll`, so it is now counted in batches.

## What was built

`internal/rpc/shed.go` reads a frame's header first, and discards the rest if it is refused. A connection notes when its socket was last empty.
Once a stream has been behind for 100 ms, it takes frames for 15 ms, then refuses until the socket is empty, and so on. A POST of over 8 KiB is refused if it has waited 25 ms for its turn, and its account has had a queue for 100 ms.
One in 32 is taken in any case, or a load that is too great even to refuse would get no answers at all.

`go test ./internal/rpc -run - -bench Overload -benchtime 1x` gives a client a quarter of a core. The parts were not timed apart. Rough runs on a busy machine, in percent of capacity:

| | Answered | Within 50 ms |
|---|---|---|
| The stream, before | 71 to 76 | 47 to 63 |
| The stream, six runs | 73 to 97 | 63 to 92 |
| JSON batches of 256, six runs | 35 to 52 | 33 to 52 |

**JSON misses the aim.** Such a batch is 85 KB, and reading it and writing the refusal take about a seventh of an answer's time. JSON on a WebSocket is not shed, as a refusal there needs each call's ID.

**Refusing single calls was tried, and lost.** The benchmark was given one check in each POST, on 1,024 connections. Three rough runs of each, at e58e006a:

| Single calls | Answered | Within 50 ms |
|---|---|---|
| **wait for their turn** | 69 to 80 | under 1 |
| are refused like long ones | 10 to 15 | under 1 |

In a profile of the batches, writing took more time than reading: 1.1 s against 0.7. So a cheaper way to skip a refused body was not built.

**A wrong guess:** that a short read shows an empty socket. On a starved machine a million checks in a row were then never refused. A reader that has been behind now peeks for more, since emptying a full socket lets the sender's backlog in.

**Not built:** charging refusals to a class of their own. It would raise the figure, but only by giving the public more than `public_cores`.

## A silent chain

While a chain is silent, most checks get retry, and wait in the Go client for its [retry budget](retry-budget.md). Each woke four times a second to look at the budget.
When the chain returned, they went at a rate that doubled with each round trip, and new checks queued behind them.

They now wait together (`client/pause.go`). Rough runs of `one-chain-silent-at-peak.yaml`, cut to 38 s and 2,000 messages a second, with everything on four cores:

| The waiting checks go | p99 of the others, ms | In the second of the return |
|---|---|---|
| 1,024 in each 5 ms | 284 | 532 |
| **512 in each 5 ms, and no more than fit in the quickest round trip** | 22 | 24 |

The second run also gave an entry point all its cores while many checks were open. On one, Go's collector had stalled it for up to 450 ms, we believe.
**The price:** one client sends at most 100,000 waiting checks a second. `BenchmarkOutage`, with 200,000 waiting, now recovers in 2.6 s, from 0.8.

## Sequencers in a flood

In a rough run of `flood.yaml`, sequencers' p99 was 90 to 180 ms in the floods, and 88 outside them. Most of that passed before a check was sent.
The simulator had started each check's clock as it made up the messages, and then hashed the rest of the block's. The clock now starts when the block's first check is submitted. That is no gain of Belay's.

## Socket buffers

A client that read nothing left 3.9 MB in the kernel for each connection. One with no key now has 128 KiB unsent and 256 KiB unread at most.
The 64 KiB that a connection is counted as would allow a few hundred kilobytes a second over a long link, so it was not tried.
