# Digesting receipts

Peak load is 120,000 logs a second. The busiest chain's block has 77,000 logs, 43 MB of hex, and
none of its messages can be checked until it is digested. The aim was 150 ms on 4 cores.

`go test ./internal/ethrpc -run xxx -bench Logs -benchtime 4x -cpu 4`, over loopback HTTP, with the node
in the same process. Three alternating runs of each, on a shared 32-core Xeon:

| Logs in a receipt | | Time for the block, ms | CPU for a log, µs | Allocated, MB |
|---|---|---|---|---|
| 100 | plain | 387, 377, 401 | 5.6, 5.4, 5.8 | 253 |
| | **streamed** | **73, 74, 73** | 3.6, 3.7, 3.6 | 26 |
| 1 (84 MB, half of it blooms) | plain | 948, 986, 1044 | 15.6, 16.4, 17.8 | 439 |
| | **streamed** | **124, 130, 124** | 5.6, 5.9, 5.6 | 33 |
| all 77,000 | plain | 435, 477, 448 | 6.8, 7.5, 7.2 | 314 |
| | streamed | 395, 533, 407 | 7.3, 10.4, 7.4 | 187 |

**Plain** read the whole reply, decoded its JSON, gave the receipts to go-ethereum's `StackTrie`, and
then hashed the logs, all on one core.

**Streamed** cuts the reply into slices of 128 KB as it arrives. Each is decoded and hashed on its own
goroutine, in a pooled buffer. Three things made that possible or cheap:

- *The trie.* `StackTrie` is serial, and a leaf's hash seems to need the final number of receipts. But keys
  are consecutive, so only the first and last leaves can have any key left over. The rest are hashed
  at once, and only the branches wait for the end. A test compares the root with go-ethereum's for
  every size below 300, and where the keys grow longer.
- *The root is the validator.* Hex is decoded eight digits at a time without checking, and the JSON array is
  only scanned for quotes. Whatever that gets wrong cannot match the header.
- *Turns.* One process-wide semaphore, of GOMAXPROCS − 1, is held for one slice at a time. Its queue is in
  order, so a small block overtakes a large one, and a core is left for checks.

What the turns buy: with GOMAXPROCS=4 and four such blocks digested in a loop, another process timed a one-byte echo
from the same process. With turns, p50 was 0.11 and 0.10 ms, and p99 2.2 and 2.0 ms (worst 14). With the limit raised to 64 and no
yielding, p50 was 10 ms, and p99 40 and 36 ms.

## What did not improve

One receipt with all the logs gains nothing: a slice is whole receipts, and a leaf is one serial hash.
Gas limits on a transaction make such a block unlikely, so it is only bounded, and it gives up its turn
every 256 logs.

JSON receipts are streamed too, but their decoding is serial and was not tuned.

Since these runs, `internal/base/bulk` has taken the place of the turns, and `internal/base/hashing` hashes four inputs at once.

## Heads

A poll has its own connection, is read on the caller's goroutine, and is compared with the previous
reply before anything is decoded. Against the tests' node, which encodes the header anew each time, a poll
took 101 µs over a WebSocket and 109 µs over HTTP (one run each). I expected the WebSocket to win by more.

TCP doubles its wait throughout a partition, so a request lost in one is resent long after it heals. A
short timeout would cure that, but would starve a link with a long round trip. So after 200 ms the call is raced by
another on a new connection, and a dial starts a new attempt every 150 ms without giving up the earlier ones.
With nftables dropping everything for 0.9, 3.3, 4.9 and 7.1 s, twice each, a head was read 9 to 56 ms after the healing.
An unlucky moment would cost up to the 150 ms.
