# Simulated chains

**Problem.** At peak the chains must emit 120,000 real logs a second, and the busiest makes a block of
77,340 logs (21 MB of receipts) every 2 s. The simulator shares a machine with what it measures: the time
that a node takes to serve a head is inside Belay's check latency, and the time that it takes to rewind is
inside the cascade. And any mistake of a sequencer's is a cascade that the workload never asked for.

Figures are from one 32-core Xeon that was also running other work, so they are upper bounds.

## Logs are a function of a descriptor
A block's plain logs follow from a seed and two counts (`traffic.Block`). The feed that sequencers and entry
points follow carries only that, so following 120 chains costs the same at any load. The disk keeps the
descriptor and about 13 bytes for each consumed message: 331 kB for the busiest block. Old receipts are made
again on request. Re-emitting is one more layer of seed, so a log keeps its index for free. The judge does not
rely on any of this: it gets a tag of each log, taken from the bytes that go into the receipt.

Bodies are deleted 30 minutes after they have expired and could be final. Memory keeps the last 4 blocks' receipts,
256 rendered blocks, and an index entry for every block, which is small but never dropped.

## Serving

| The busiest block (`go test -bench . ./meridian/internal/chain`) | |
|---|---|
| Build, with roots and blooms: 1 core / 4 cores | 268 ms / 117 to 128 ms, in 4,500 allocations |
| `debug_getRawReceipts` through go-ethereum's `rpc` server (tried, not kept) | 173 and 252 ms, about 200 MB allocated a call |
| The same from bytes encoded before publication | 10 and 14 ms, 12 kB allocated |
| A poll of the head, without the network | 2.8 µs |

So the JSON-RPC server uses no RPC library, and `ethclient` is the test that it is standard. Building and storing
come before publication, and moving the head is two small appends.

**One thing is not lifelike.** A head lists its transactions' hashes. At 16 logs a transaction that would be 330 kB
for each poll, so a block has at most 32 transactions (a 3.9 kB head), and the busiest has 2,400 logs in each.
A real chain this busy would make polling with `eth_getBlockByNumber` far dearer than it is here.

## Same-timestamp messages without accidents
What a block consumes comes after its plain logs, so same-timestamp messages cannot form a cycle unless one
is staged. A consumer must name a log before it is published. Three ways were considered:
- Wait for the source's block. Chains that consume from each other would deadlock.
- Make some logs the same on every branch, so that a guess is never wrong. But `reemit: 0` would then re-emit.
- **Make the first block at each number foreseeable**, and guess only if the source is live and on schedule, has never
  published that number, and Belay finds its latest block cross-unsafe. The last keeps a chain that ignores
  notices from dragging its consumers down at every block.

In runs of `smoke`, `fan-out` and `cycles-and-settlement` (20% same-timestamp), every notice traced to an event.

## Sealing
The order is check, build, ask, publish. Building takes over 100 ms, so asking before it would leave a notice that
long to slip in. `blocks_built_on_doomed` was 0 on `peak` and `fan-out`, 11 on `faults`, and 8 to 10 on `cycles-and-settlement`,
probably because there other blocks settle at the very moment that the chains' blocks are due.

## Offering the load after a cascade

| | `faults.yaml` | chaos seed 1 |
|---|---|---|
| Submit a block's messages when the sequencer gets to it | 97.87% offered | 97.69% and 99.86% |
| Submit on schedule, whatever the sequencer is doing | 100.00% | 100.00% |

The wrong guess was that catching up is always quick. With Belay slow or cut off, each rebuilt block waited for its
checks, and new blocks came up to 6.5 s late. Leaving the messages out of rebuilt blocks was tried and reverted:
it makes a run valid by lightening the load just after a cascade. Rebuilt blocks consume in full, which is why
`messages_per_second` exceeds the stated rate (49,341 on `peak`). A sequencer that stays behind for 20 s stops counting its load.

With `link_delay: 20ms`, a rewind of 40 to 76 blocks took 23 s to catch up on, one round of checks after another.
Small blocks are now checked up to 16 ahead, and one answer of the gate serves for two of its own round trips.
The same rewind then took 2.2 to 5.6 s. On `peak`, the busiest chain catches up on 4 or 5 blocks in 1.3 to 2.3 s.

The whole simulator, entry points included, took 3.3 and 3.9 cores in two runs of `peak`.

## Details of the imitation

- The anchors are dated at the launch, or across machines at the start, so timestamps have a gap after them. Until the start no chain makes a block, and its nodes may count as frozen until its first.
  Settlement makes one at the start. Each chain posts its anchor in a batch of its own, for the sake of a cluster that `belay init` anchors one block lower.
- A node hashes a block's receipts as it builds the block, and writes their JSON as it sends them, in about 0.3 µs a log. A stock geth takes about 7.
- `eth_getTransactionReceipt` searches the newest million transactions, and like go-ethereum's it does not find one that was rolled back. A node that is behind does not serve newer blocks by hash either.
- An ordinary message comes from an earlier timestamp. One of the same timestamp may come from a block that is already published.
- On the warning of `belay_gate`, a sequencer holds its block for up to 1.5 s, and leaves out the messages in doubt, unless its chain is derived. It does not announce a rewind that it was told to make.
- After a run, go-ethereum makes a random block again for the busiest chain, up to seven others, and settlement. The simulator borrows Belay's Keccak, so only that shows its hashes to be right.
- With `--validator-cores` and 200,000 messages a second or more, the entry points get a third of the remaining cores to themselves.
