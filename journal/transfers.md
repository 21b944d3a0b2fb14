# The record of transfers

## The problem

A trial of de916af3 with a bridge on anvil and geth found two questions that Belay could not answer. Seven seconds after a notice, `belay undone` listed no transaction, and exited 0:
the sequencers had rewound within 0.2 s, and their nodes had dropped the blocks. And nothing led from a source transaction to its delivery.

Neither may cost the main job anything. Peak has 120,000 transactions and 40,000 consumed messages a second, and the target ten times that.

## The limits

| | For each | At peak | At the target |
|---|---|---|---|
| Deliveries | 16 bytes. The digest has all that is needed, but for each log's transaction. | 0.64 MB/s | 6.4 MB/s |
| Transactions' hashes | 32 bytes to keep | 3.8 MB/s | 38 MB/s |
| The same, from two nodes that must agree | 138 bytes of JSON. Raw and compact receipts have no hashes. | 17 MB/s | 166 MB/s |

So deliveries fit everywhere, even at the target. Hashes fit at peak only if each is fetched and written once in the cluster, and do not fit at the target.

## The design

- **A delivery is kept as a place in a block, and not as a hash.** A delivery that stands is on its nodes, so its hash can be had when somebody asks.
- **Hashes cannot be replaced only once their block falls.** Until then a large block's stay with the validator that digested it. After a notice, every validator copies them to a part of the store that traffic cannot push out.
- **Writes go by block.** One value has all that a block consumed, in sections by 64 blocks of a source. The index has one key for each such range and 64 s of consumers.
  That is about 70 new keys a minute at peak, where a key for each message would be 2.4 million.
- **Completeness is worked out, and not stored.** Each recorded block has its parent's hash, and each start walks down from the finalized head. So a lost file, a new disk and an outage all look alike, as a hole.
- **The share is fixed.** No signal of load is read, so there is none to get wrong. The digester hands over a pointer and goes on.

## Options

Only bbolt was built. The others were set aside by reasoning or by count, and not by measurement.

| Option | Why not |
|---|---|
| Pebble | Its compactions run when it chooses, and it treats a failed write of its log as fatal. A full disk must not stop a validator. |
| SQLite without cgo | A large dependency for a map from keys to values. |
| One bbolt file | Expiry would be key by key, the file would never shrink, and damage would cost everything. Eight files for each part are deleted whole. |
| An index key for each source block | A tenth of messages are old, so a block draws on about 1,000 source blocks. That is 6,000 scattered pages written a second at peak. |
| Every validator reads every block's hashes | Three times the CPU, disk and calls, to cover only a fall that coincides with a dead validator. |
| Hashes in memory until they fall | A restart during a rollback would lose them, and 12 unposted hours do not fit. |
| Hashes from one node, or from the agent | Only whole transactions can be checked against the header. One liar could then hide an undone deposit. |
| Every log's payload hash | 52 more bytes a log, on the digester's own path. Only blocks of up to 2,048 logs keep them. |

bbolt has no checksums of pages, and panics at a damaged one. So each value has a CRC, a panic is caught, and either deletes the file. A flipped bit in a key of the index is not noticed, and would hide deliveries.

## Wrong guesses

- **That each log's transaction was already known.** A compact frame does not know how many receipts came before it, so with an agent every delivery beyond the first frame would have named the wrong transaction.
  The test that compares compact and raw receipts showed it. The places are now settled when the parts are joined.
- **That the store would be the cost.** In a rough profile of `real-peak.yaml` on a crowded machine, the record took 16% of a validator's CPU and 41% of what it allocated. Four fifths of that CPU went to
  reading and decoding lists of hashes as JSON. They are now sifted out of the reply as it arrives, and the decoder gets the rest.

## Figures

All are rough: they were taken at idle priority on a crowded virtual AMD EPYC of 32 cores, where the simulator was late and no run was valid. They say nothing of latency.

| `real-peak.yaml` with agents, one validator's profile over 24 s with two rollbacks | Lists decoded as JSON | Lists sifted |
|---|---|---|
| The whole record, in cores | 0.12 | 0.06 |
| Of that, reading the lists | 0.10 | 0.02 |
| Its share of all that the validator allocated | 41% | 18% |

The ration for large blocks rose from 64,000 to 80,000 between the two runs. In 60 s each validator stored 45 MB of deliveries, about 100 MB of recent blocks, and 100 MB for three rollbacks. No block was passed over.
[A probe](experiments/transfers-probe.py) followed 12 deliveries from the nodes' receipts in those runs: 9 were listed, 3 answers were incomplete, and none was wrong.

| `go test -bench . ./internal/transfers`, and `-bench ListOf ./internal/ethrpc`; two runs | ms |
|---|---|
| Encoding and writing 2 s of deliveries, at peak | 14, 16 |
| The same at the target | 157, 160 |
| Finding the deliveries of a message ten minutes old, at peak | 17, 18 |
| 20,000 hashes by the JSON decoder | 13, 15 |
| The same, sifted | 2.0, 2.0 |

A consumed message takes 17 bytes on disk. The record's cost at the target was not profiled. By these figures a validator spends up to 0.08 cores on deliveries, and 0.07 on its ration of hashes and copies.
Three validators then record the hashes of a fifth of all transactions, those of the smallest chains first.

`belay undone` listed 35,000 transactions a second, decoding a whole block for each page of 1,000. The last large block is now kept decoded. That gain was not measured.

## On and off, on a quiet machine

45124dce, as it was before a rebase, took turns with [a build that keeps no record](experiments/transfers-off.patch), at `scripts/measure.sh real-peak --agents --duration 40s`. They had 32 cores of a quiet virtual AMD EPYC of family 25, with no AVX-512.
The host took 1 or 2 core-seconds a run. All six runs were valid, with no violation.

| | Off | On |
|---|---|---|
| Check p99, ms | 7.2, 6.4, 6.4 | 7.2, 7.5, 7.0 |
| Wait p99, ms | 82, 73, 77 | 74, 78, 74 |
| Freshness p99, ms | 364, 302, 395 | 314, 281, 314 |
| Worst cascade, ms | 6.7, 7.6, 6.3 | 6.7, 6.8, 7.6 |
| Validators' cores | 2.62, 2.56, 2.62 | 2.54, 2.76, 2.52 |
| Simulated chains' cores | 1.16, 1.08, 1.08 | 1.32, 1.34, 1.27 |
| A validator's memory, MB | 331, 385, 333 | 419, 470, 415 |

By the medians, the record costs a validator 86 MB, and the nodes 0.24 cores. The validators' CPU is lost in the noise. The check p99 may be 0.8 ms higher, but the ranges overlap.

## Writes

Each of three validators writes 2.5 MB/s at peak, and by calculation about 10 MB/s at the target, with 4 MB/s more after a notice. At the target the default budget holds 4 minutes of deliveries.
