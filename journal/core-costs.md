# What the core costs, in time and in memory

Three problems. Checks and notices wait behind a height's digests, which took one goroutine 40 to 85 ms to apply at 120 chains ([where the time goes](where-the-time-goes.md)).
A restart after 6,000 halts took 13 to 57 s. And one chain that does not post kept 390 MB an hour in memory, with no bound.

All figures are from two or three virtual cores of a busy Xeon, so compare only those of one table. No result of the core has changed, and no byte of a checkpoint.

## A height

We first saved the records of a real run: 120 chains, with a thirtieth of the target's messages, which still links a block to about 90 chains. It had 2,000 records, 18 heights and two rollbacks.
**A height is about 70 records and 1.3 MB, and names 30,000 links.** Each block's links come three times: in a declaration ahead of it, in that declaration again, and in its digest.
`BenchmarkCore` had hidden most of the cost, as it has no declarations, no gone blocks and no decoding.

Each row adds one change, and replays those records as a replica does. The fingerprint after every record, and every fiftieth checkpoint, stayed the same.

| Change | ms, in three rounds | MB allocated |
|---|---|---|
| cf3234a8 | 618, 647, 762 | 547 |
| A declaration's links are found by their chain, where each was compared with all. A live link is not looked for among the gone blocks. Chains are not compared by copying them. | 432, 474, 731 | 427 |
| Links and edges are decoded without reflection. | 354, 360, 501 | 382 |
| A chain's newest 64 blocks are in a slice. | 318, 353, 474 | 370 |
| A level whose ceiling has not moved is not lowered again. | 323, 336, 408 | 360 |
| All, with the two later changes below | 345, 345, 390 | |

The last three rows are within the noise of each other. `BenchmarkHeight` makes records of that shape:

| Chains | cf3234a8, ms | Now |
|---|---|---|
| 120 | 51, 49, 49 | 20, 28, 24 |
| 600 | 211, 257, 274 | 134, 140, 150 |
| 1,200 | 523, 569, 578 | 334, 315, 323 |

So the time grows a little faster than the chains. At 1,200 a quarter of it went on finding which chains may rise, which could take cubic time, and now takes quadratic at most. That change's gain was lost in the noise.

**Wrong guess.** We first gave readers a struct of a block's nine commonest fields, so that they need not unpack it. Copying that made the replay slower than before, 446 ms against 398. They now read one field at a time.

**What stands in the way.** The floor is about 3 ms: to read 1.3 MB, and to look at 30,000 blocks. The profile is now flat. Decoding takes 23%, and digests 27%. Each record copies every chain's marks (12%), draws its consequences for every chain (22%) and sums them (9%).
To go much further, a declaration that came ahead should not be sent again, and a record should touch only the chains that it names. The first needs new rules, and the second a new shape of the state. Neither was built.

## Halts

Each halt and each resume copied all the halts twice, and all 4,096 acts. Both are now persistent lists. 6,000 halts and their resumes took 7.5 s, and take 0.09 (`BenchmarkManyHalts`, one run). Three real voters on one core, crashed together after those halts, were ready in 1.5 s.
A halt still copies those in force, and a key still copies all the keys, of which there are at most 16,384.

## A block in memory

A block took 1.8 kB at 120 chains: 1 kB of reach, 512 bytes of fields that are nearly always empty, and its counts of messages by source.

| Option | Result |
|---|---|
| A reach that lists only a block's sources | A reach includes the ancestors' links, so it soon names every chain. Not built. |
| Move the rare fields behind a pointer | Every copy of a block would share them, and the rules copy blocks freely. It saves a fifth. Not built. |
| **Pack a block once it is 64 deep** | The rules still see whole blocks. A packed one has a byte for each chain, above a base that its neighbours share. A block with any rare field stays whole. |

| | cf3234a8 | Packed |
|---|---|---|
| Bytes for each further block, at 120 chains; at 600 (`BenchmarkUnfinalized`) | 1,737; 5,642 | 486; 1,057 |
| An hour of 120 chains that all consume from each other (`BenchmarkDeepRollback`) | 390 MB | 129 MB |
| Its rollback: until the notice; until all have obeyed | 66; 537 ms | 45; 538 ms |
| A checkpoint of 15 minutes (`BenchmarkCore`) | 239 ms | 342 ms |

Each is one run. Unpacking each block into new memory made the obeying take 792 ms and the checkpoint 456, so both use one buffer. Twelve hours were not run again. By arithmetic they take 1.6 GB, where they took 4.7.
Under the tag `invariants` only three blocks stay whole, so the model and the releases' saved logs run on packed ones.

## The room

The blocks that are not final may take 2 GiB, or 8 MiB a chain if that is more. The first holds the promised 12 hours of 120 chains. The second keeps ordinary finality from filling it at 1,200.

- **Proposers heed it, and the core does not.** A rule in the core would have needed new rules, and every replica to count bytes alike. A validator of an earlier release ignores the room, so it holds only once all are upgraded.
- **Heads lose their new blocks, and batches stay on settlement.** Both are what already happened to a chain with too many blocks. A chain's batches are still taken while the state has unposted blocks of it, as only those make room. A head that leaves invalid blocks is taken too.
- **A chain stops only if the room would be full though no chain were larger.** We first stopped each chain above an even share. But then one chain that filled the room would have stopped any other with 17 MB. The price is that many hostile chains, in turn, can take five times the room.
- **Gone blocks do not count.** If they did, a rollback of a full room would leave no room for the blocks whose finality frees it. They keep their bound of 589,824 a chain, at about 560 bytes each.
- **A restored cluster ignores it,** as it may finalize nothing until it has read all that was posted.

We ran 12 chains of 200 ms with a build whose room was 1 MB, and one chain withheld its batches for 100 s. After about 65 s all were `unrecordable`, and their heads stood still. A halt at 85 s was acknowledged.
Checks were answered again within 30 s of the withholding's end. The judge found only `keeps-up` broken, as it must be. A void with a full room was tried only in the core, and the real room was never filled.

**It does not bound the process.** A checkpoint takes 640 bytes a block at 120 chains, several times over while it is made, and the agreed log grows to twice that. By arithmetic, a full room needs about 15 GB in all. Blocks that were taken undigested also grow as they are digested.
To cure that, a checkpoint must be written in pieces, and the log kept on disk.
