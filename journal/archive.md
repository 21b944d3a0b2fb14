# The archive

**Problem.** A week of fingerprints is 1.2 TB on every validator at peak, and 12 TB at tenfold. The default budget holds nine hours. Beyond that, one
check made a chain's node serve a whole block's receipts, so the target's history could not be run.

**Decision.** Each segment of 256 final blocks is written once to an S3-compatible store, and a lookup reads one page of it by range.

## What vouches for a page

At first each page had an HMAC under the cluster's secret. That secret is in every backup, and cannot be changed. An independent audit restored a backup as a drill,
let the copy follow a fork, and left the same bucket in its file. The real cluster then called a real message invalid, and finalized a block that consumed a forgery.
The wrong guess was that whoever has the secret is the cluster.

Now no secret vouches for anything. The agreed log has one SHA-256 for each object: that of its table. The table has a Merkle root, and each piece that is read carries its path.
Only the last row below was built. The others are computed, for a busy chain's blocks of 20,000 logs, where a fingerprint takes 16 bytes.

| Design | Bytes a log | Reads for a lookup | Why not |
|---|---|---|---|
| An HMAC on each page of 32 logs, as before | 17.8 | 1 | It is forged with a backup. |
| A table with every page's hash | 18.3 | 1, after the table | The table is 5 MB, so the first read is slow, and a week's do not fit in memory. |
| A hash for each block in the table, and its pages' hashes beside the block | 18.3 | 2 | A second round trip, and a week's tables of 120 chains take 1.3 GB. |
| A signature on each page, by a key that is made for one object and dropped | 19.3 | 1 | Two writers give different objects, so every repair needs a new record and can race. |
| A Merkle path on each page of 32 logs | 35.3 | 1 | Twice the storage. |
| **A Merkle path on each leaf of 256 logs** | **18.1** | **1, of 4.6 kB** | |

A validator still caches only the 32 logs that it was asked about. An empty block now takes 296 bytes, not 56.

**The state** grows by one digest for each 256 blocks. A week of 120 chains at 2 s is 142,000 of them: 5.5 MB of each checkpoint, which took 54 ms to encode on a busy machine
(`go test ./internal/safety -run '^$' -bench AWeekOfArchived`). Each is forgotten when its object is deleted. One root for each chain would be smaller, but its tree would be one more thing to store and repair.

**The digest is agreed before the object is written.** So a validator without a quorum writes nothing, and a misreading that is corrected is disbelieved at once, by every validator, with no message
to tell them to drop their caches. A record names the digest that it replaces, so a delayed one cannot undo a correction.

## Who gets the reads

Checks with a key were not rationed at the nodes, and all sequencers waited in one queue for the store. Now a lane has a queue for each key. The keys take turns, and none may hold more of the lane
than it leaves free. That replaced the separate lanes for entry points and for sequencers. Each figure is one run, with three validators of one core each, on a busy shared machine.

| | At `aadf8e7` | Now |
|---|---|---|
| Requests a second to a node, from 82 kB/s of an entry point's forged checks | 469 | 26 |
| A sequencer's check of 40 old messages, beside 3 MB/s of forgeries with another's key | over 5 s, five times of five | 18 to 45 ms |

The tests are in `test/stories/isolation_archive_test.go`, which `make floods` runs. In a later run, on a machine with a load of 140, the worst such check took 172 ms, beside a stranger's flood.
There too, a store that sends 4 MB for each read took a validator to 50 MB. Before replies were cut off at 8 kB, it took 4,131 MB.

**Keys have a ration of their own at each node.** With one ration for all, a stranger who asks about unknown hashes would take it from the sequencers. So a node may be asked twice the setting.
A read that finds the ration spent waits in a queue. If it failed instead, the ration would go to whoever asks most often.

The price: without an archive, all keys together get about five old blocks a second from a node, where they had over a hundred.

## What both changes cost

`workloads/archive.yaml` was cut down to 4 chains, 2,000 messages and checks a second, 40 s, and 4 hours of history at 200 a second, with `index_budget_mb: 20`. The runs were made in
the order shown, on 6 cores of a machine with a load of 85 to 140 on its 32. All were valid, with no violation. They show no cost at this load, and say nothing of peak.

| | `aadf8e7` | Now | `aadf8e7` | Now |
|---|---|---|---|---|
| Old checks, p50 / p99, ms | 36 / 103 | 35 / 117 | 37 / 160 | 36 / 108 |
| The busiest validator: cores, MB | 0.77, 107 | 0.72, 101 | 0.65, 105 | 0.71, 100 |

## At peak, on a week of history

These runs were made with the HMACs, and with a lane for each kind of client. They have not been repeated.

[`workloads/archive.yaml`](../workloads/archive.yaml) has the commands. It is peak's load on 3.6 million blocks with 502 million logs: 9 GB in versitygw, behind 30 ms, and
800 MB of disk for each of three validators of 4 cores. A fifth of the messages are drawn evenly from the whole history. Each column is **one run**, on a quiet machine of
32 virtual cores (AMD EPYC) that also ran the chains and the store. All were valid, with no violation.

| | A week | 6 hours | 6 hours, in order of arrival | 6 hours, no old messages |
|---|---|---|---|---|
| Commit | `cbdb6d5` | `cbdb6d5` | `03a352a` | `cbdb6d5` |
| Old checks, p50 / p99, ms | 36 / **559** | 36 / 463 | 35 / 463 | |
| Other checks, p50 / p99, ms | 1.6 / **25** | 1.4 / 33 | 1.4 / 35 | 1.0 / **6.8** |
| Freshness, p50 / p99, ms | 387 / 761 | 383 / 533 | 364 / 1,064 | 262 / 342 |
| Messages consumed a second | 31,250 | 31,042 | 30,920 | 39,111 |
| The busiest validator: cores, MB | 3.1, 694 | 2.9, 488 | 2.9, 533 | 2.3, 523 |
| From an empty disk to valid for the oldest messages, ms | **366** | 235 | 218 | 262 |
| Making the history, and archiving it, s | 208, 325 | 9, 26 | 9, 29 | 8, 27 |

**The targets for latency were missed.** Old checks should have had a p99 of 100 ms, and the others should have been no slower than without them. The empty validator
met its 5 s. With 28 times the history, memory was 206 MB higher. The bounded caches explain part of that, and the rest was not looked into. With 6 hours, a sixth of the
old messages are under an hour old, and count among the other checks.

Two things were wrong in those runs:

- **No block consumed an old message**, which is the fifth missing from the messages. Simulated sequencers checked them, got `fetching`, and dropped them. The run still counted as valid, as the load was
  offered. So digests read nothing from the store, and these figures flatter it. Sequencers now wait.
- **Sequencers and entry points shared a lane.** The p99 of all checks was 50 to 130 ms in the seconds between blocks, and 200 to 660 ms in those in which sequencers asked about thousands of old messages at once.
  A read itself took 42 ms on average. Serving a lane's newest and oldest requests by turns, 512 at once rather than 1,024, was meant to let small checks past. It did not change the
  p99, though it cut the worst from 1,189 to 775 ms, and the requests turned away from 20,000 to 350. Sequencers now have a lane of their own.

**With both changed, the one run that followed was worse** (`09b699d`, 6 hours; valid, with no violation). Old checks had a p50 of 84 ms and a p99 of 4,844 ms, and the others 12 and 938 ms.
The p99 of all checks was over 2 s from the 2nd second to the 19th, and 50 to 900 ms from the 22nd on. The busiest validator used 3.5 of its 4 cores, and blocks consumed 31,339 messages a second, so a fifth were still lost.
The host was busier too: the machine's cores waited 327 s for it, against 6 to 72 s before. The cause was not found, and the week was not run again.

So **three validators of 4 cores are not shown to carry peak load with a fifth of its messages old.** To look at first: a held check and a waiting digest compare all their
messages again whenever any page arrives, up to 250 times a second, and the `fetching` of a sequencer's bundle costs a second request.

## Against the validators' own disks

The other way is to spread the week over the validators' disks, and ask a peer for what another holds. That was not built. `BenchmarkAWeekOnDisk` measures its two
halves with the code that exists, on the same 500 million logs: a read of one's own disk, and a fetch of the block from a peer's disk on loopback. It is one run, on 6 cores of a busy shared machine,
begun with an empty page cache. The host may have cached the files.

| Measured | The archive | Own disk | A peer's disk |
|---|---|---|---|
| A lookup, p50 / p99, ms | 36 / 559, as a whole check under peak load | 0.5 / 6.2 | 1.1 / 5.4 |
| Bytes a log, in blocks of 138 logs | 18.0 | 17.8 | 17.8 |

| Computed for a week | Peak: archive | Peak: spread over 3 | Tenfold: archive | Tenfold: spread over 12 |
|---|---|---|---|---|
| Bytes | 1.3 TB | 2.4 TB, in two copies | 13 TB | 24 TB, in two copies |
| On each validator | its budget | 0.8 TB | its budget | 2 TB |
| Storage | $7 | $44 | $69 | $435 |
| Writes | $0.07 | | $0.70 | |
| Reads, if 1% of messages are old | $330 | | $3,300 | |
| Reads, if a fifth are | $6,600 | | $66,000 | |
| Replacing a validator | nothing to copy | 0.8 TB: 2 hours at 1 Gbit/s | nothing to copy | 2 TB: 4 hours |

The prices are Amazon's list prices as remembered, not looked up: $0.023 a GB-month in S3, $0.40 a million reads, $5 a million writes, and $0.08 a GB-month for a gp3 volume, before any extra IOPS.
Peak's checks name 56,000 messages a second, and each of its 40,000 consumed messages is looked up twice. No read is taken to hit a cache.

**Disks win on latency, and on cost once more than about 150 old lookups a second reach the store** (1,500 at tenfold). The archive wins on what an operator must do: a validator holds nothing that matters, is replaced in
under a second, and its disk does not grow with the traffic. So it suits traffic in which old messages are rare, or a store that does not charge by the request. Where they are common, give the disks a
budget that covers them. The archive is optional for that reason.

## Smaller decisions

**The object is not the disk's two files.** That was the first plan, for one format. But the disk's records are 101 bytes a block: 26 kB for each segment, and
366 MB for a week at peak. Either they are all kept, and memory grows with the history, or nearly every lookup first reads 26 kB. So each leaf
repeats its block's hash and time, and the table is little more than a count of logs for each block: 1 kB a segment, 15 MB a week. This was computed, not built both ways.

**The listing and the agreed digests are the only record of progress.** There is no lease or lock. The same blocks give the same bytes, so two writers do no harm, and a restart lists
the bucket and goes on. Validators are ranked for each segment, and the next steps in only once the number of missing segments has stood still for 15 s.

**The S3 library signs, and does not send.** `go test ./internal/bucket -run '^$' -bench . -cpu 2`, alternately, on a busy shared machine:

| Reading one page | CPU, µs | Allocated | Commit |
|---|---|---|---|
| minio-go's `GetObject` | 131 to 166 (six runs) | 20 kB | `236d84d` |
| A URL signed for each read, sent by fasthttp | 111 to 113 (three) | 15 kB | not kept |
| **A URL signed for each object, kept a minute** | **37 to 42** (three) | 0.1 kB | `cdef90f` |

The guess was that `net/http` was the cost. It was the signing.

**`fetching` is a reason of its own.** At first an old check got `not-indexed`, which sends a client to the next validator. So all three would read the same page.

**Expiry needs two clocks.** It went by a chain's highest block, so one block stamped in milliseconds wiped the index. Going by the finalized head is not
enough, as a chain can finalize such a block while others still consume its old messages. Now the machine's clock must agree too.
A retired chain's head stands still, so it goes by the lowest finalized head of the others. The highest would free the room sooner, but a retired chain has no nodes from which to undo a mistake.

## Limits

- A damaged page is found only when it is read. Nothing scrubs the bucket.
- Whoever can write to the bucket can overwrite or delete objects. Old checks are then slow, and get retry for as long as no node has the blocks.
- Fingerprints are still keyed with the secret that is in every backup. With it, two logs with one fingerprint take about 2⁶⁴ steps to find.
- An object that is newer than the backup from which a cluster was restored has no digest there, and is written again.
- A validator that misreads a block, and is never doubted or audited, archives its misreading.
- All chains' digests share one lane, in which they [take turns](bugs/d12-floods.md).
- The cache is in memory only, so a restart begins with two reads for each segment. The listing and the digests take about a hundred bytes a segment, and they alone grow with the history.
- A segment is assembled in a temporary file, outside the disk's budget: up to 350 MB at peak, and four at once.
- No cloud's store was tried, only versitygw behind a fixed delay. A real one has a tail, and limits the rate for each prefix. Reads are not hedged.
