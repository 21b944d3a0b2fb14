# The log index

**Problem.** Any log of the last 7 days may be asked about, hundreds of thousands of times a second.
Peak load emits 120,000 logs a second: 73 billion in the window, in 3.6 million blocks. Tenfold has 36 million
blocks, too many for a table in memory or for a scan at start.

## Shape

- A block's chain and number name its segment, so there is no table of all blocks. At most 2,048 segments are open.
- The newest blocks are in memory, and written behind. Old blocks have their own share of that memory.
- Every 32 entries have a checksum, seeded with the block's hash and the page's place. Nothing is synced, so a
  record can outlive its pages and point at another block's. An unseeded checksum would pass those, and the
  answer would be a false *differs*, which is for ever.
- Reads are system calls, not mapped memory: Go hands on the processor of a thread that waits in a system call,
  but not of one that waits in a page fault. This was reasoned, not measured.
- Each chain has three lanes for missing blocks: new, consumed by a new block, and asked about by a check.
  The first version had two. Reading it again showed that a flood of checks could then hold up a new block
  that consumes an old message.

## Whole hashes against keyed fingerprints

| | Commit |
|---|---|
| Whole hashes, as measured | `cafce61e7feb9e92e2f2f7746bf1034c20e498c4` |
| Both (`-tags wholehashes` selects the first) | `ef38898ed4e1af15070fe453b1ecef6464d5aaaa` |
| Whole hashes removed | `752eaeca404cf922ccc5b3aab0f72bdb48d15ddc` |

`go test ./internal/logindex -run '^$' -bench . -cpu 4`, the two alternately, three times each, on a 32-core Xeon
virtual machine with other work running. Each cell gives the best and the worst run.

| | Log hash, 32 bytes | Fingerprint of the checksum, 16 bytes |
|---|---|---|
| Bytes a log on disk, measured | 32.26 | **16.26** |
| So 7 days at peak / at tenfold | 2.34 TB / 23.4 TB | **1.18 TB / 11.8 TB** |
| Into each validator at tenfold | 39 MB/s | **20 MB/s** |
| `Put`, CPU a log, on the digester alone (`-cpu 1`) | **18 ns** | 951 to 1,043 ns |
| `Put` of the busiest chain's block (77,000 logs), 4 cores | **1.0 to 1.2 ms** | 27 to 50 ms (six runs) |
| Verifying and writing a peer's block, a log | 19 to 34 ns | **11 ns** |
| `Match` in memory | 1,101 to 1,241 ns | **257 to 275 ns** |
| `Match` in the page cache | 1,801 to 2,211 ns | **877 to 928 ns** |
| `Match` on disk, p50 | 91 to 110 µs | 92 to 102 µs |
| `Match` on disk, p99 | 1.7 to 2.4 ms | 1.8 to 2.1 ms |
| `Match` on disk, p99.9 | 5.2 to 8.4 ms | 7.2 to 10.9 ms |
| Fetching a block of 20,000 logs from a peer on loopback | 0.79 to 0.90 ms | 0.65 to 0.67 ms |

The rows "on disk" are 8 readers drawing evenly from 40 million logs (1.29 GB and 0.65 GB), with the page cache emptied
by `fadvise` before it could hold 64 MiB of them. No memory limit was set, and the host below the virtual machine
may have cached the files, so a real disk may be slower.

**Fingerprints won.** They halve the disk, the page cache and the traffic. They also move two keccaks from every
lookup, on every validator, to once a log in the whole cluster; whole hashes missed a million lookups a second a core.
At peak the total CPU is about even, and it falls as checks rise. **The price** is freshness: the busiest chain's block
is checkable 25 to 50 ms later, less what its own comparisons save.

**Forgery.** The fingerprint is SHA-256 of a cluster secret and the checksum. An attacker who chooses both logs cannot
compute it, so there is no birthday search: each false claim is one guess in 2^128. Twelve bytes would do for that, and
save another quarter. But the secret is in the agreed log and so in its backups, and once it leaked a colliding pair
would cost 2^48 hashes. With sixteen it costs 2^64, for one position and timestamp known in advance.
[A salt](bugs/d12-key.md) has since ended that search.

Spreading old segments over the validators was not built. It would divide the disk by their number, but put a
peer on the path of an old check.

**Wrong guesses.** Smaller entries were expected to help cold reads. They don't: a miss is one read either way.
Four cores were expected to pack a block four times faster; they gave 1.5 to 2.8 times.

## Other measurements

Single runs, on loopback without TLS. All but the first used throwaway tests.

| | |
|---|---|
| Start on 14,000 segments (12 chains, 7 days), directory cached | first read after 0.1 ms; all files listed after 75 ms (`BenchmarkOpen`) |
| Sharing 1.2 million logs a second with 11 peers and a paused twelfth | all 11 have a block after p50 12 ms, p99 22 ms |
| An empty disk at peak, filled from a peer | the last minute in 3.4 s, four minutes in 15 s |
| A missing block asked for meanwhile | p50 0.9 ms, p99 5.7 ms, worst 44 ms |
| A 20 MB file system, filled by another program and then freed | every new block readable throughout; no wrong answer after a restart |
| A silent partition of 14 s (nftables, with TLS) | streams fail after 2.9 and 3.4 s; a request passes 0.7 s after it heals |

## Limits

- The default budget of 64 GiB holds about 9 hours of peak load. Older blocks are read from [the archive](archive.md), or with none fetched from their chain.
- Pruning is by segment, 256 blocks of one chain.
- The index gives up its oldest segments to keep 1 GiB of the file system free. A backfill that stopped for lack of
  room starts again only at a restart.
- Peers are believed. A block is verified against its header only by the validator that fetched it from the chain.
