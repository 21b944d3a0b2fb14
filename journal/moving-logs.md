# Moving a block's logs

## A transaction for each log

Real blocks have about one log to a receipt, and a receipt has a bloom of 256 bytes. The receipt trie then cost more than the logs: 35% of a digest was hashing its leaves one at a time.

`go test ./internal/ethrpc -run xxx -bench 'Logs/logsPerReceipt=1$' -benchtime 10x -cpu 4` has 77,000 logs. These are three alternating runs on a very busy shared machine. The CPU includes the test's node.

| | CPU for a log, µs | The block, ms |
|---|---|---|
| Before | 7.5, 7.4, 7.5 | 218, 216, 209 |
| Leaves and lowest branches four at a time, with AVX2 | 6.0, 5.7, 6.1 | 187, 164, 180 |
| **Everything eight at a time, with AVX-512** | 4.5, 4.8, 5.0 | 139, 143, 151 |

A hash takes 123 ns in place of 255. I know of no Go library with Keccak for AVX-512, so this is a hundred lines of assembly, tested against go-ethereum's. Other processors use the library as before.
The largest parts are now the system calls (19%), decoding hex (12%) and Keccak (12%).

## JSON against eth/70

b91784f has a prototype that reads receipts over devp2p, and 9ddcdb1 removes it. It starts one stock geth with a block of 77,000 transactions, each with a log of three topics and 160 bytes, nearly all
random. Every route checks the receipt root and hashes the logs. These are three runs each on a shared machine. The slow link is loopback shaped by `tc tbf`, with no delay.

| | Bytes a log | Loopback, ms | 1 Gbit/s, ms | Belay's CPU, µs a log | geth's CPU |
|---|---|---|---|---|---|
| `eth_getBlockReceipts` | 1,869 | 2,811–3,195 | 2,972–3,144 | 16–20 | 37–48 |
| **`debug_getRawReceipts`** | 1,123 | 698–791 | 1,269–1,350 | 3.8–5.0 | 13–15 |
| eth/70, one node, page after page | 241 | 521–550 | 619–658 | 5.2–5.9 | 7–14 |

I expected the wire to be the limit for JSON. With a real geth it is the node: the same reply takes 140 ms from the tests' node, which has it ready, as the simulator's do.
**So the simulator's freshness flatters real nodes by about half a second for such a block.** And at this rate geth would need 3.7 s for 400,000 logs, on any link.

eth/70 is faster: by a quarter on a quick link, and twice on a slow one. It costs Belay a third more, because it leaves the blooms out and the root needs them. The prototype
restores them on one goroutine, and asks one node. Pages from three nodes at once were not tried.

It is not kept, for now, though it won. It needs each node's devp2p port, key and a peer slot, which providers do not offer, so JSON must stay beside it. The simulator's nodes do not speak it, so no
fault run would cover it. And the prototype has none of the bounds that a hostile node calls for. It is the route to finish if blocks of 400,000 logs must come from stock geth in 2 s.

Digesting beside the node, and streaming from the sequencer, were not built. The first would move about 50 bytes a log, and still pay geth's half second. Only the second avoids that.
