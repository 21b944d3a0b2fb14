# Valid needs one hashing, and invalid two

## The problem

No header commits to a log's hash. One validator hashes each block and shares the fingerprints, so its faults are everyone's.
12f1ce31 hashed each log twice on that validator, which catches one flipped bit and not a processor that errs alike each time.
A story with one such voter among three had a sound voter call a real log invalid. [The bug's file](bugs/spoiled-fingerprint.md) has the cases.

A match cannot come about by accident, so only a mismatch needs more proof. But the nodes may prune a block, and it can then never be hashed again.

## Options

| Option | Outcome |
|---|---|
| On a mismatch, each validator reads the block again, and has a peer do so | Tried twice before. It cured 8 of 8 runs. But a block's first forgery got retry, and a pruned block's got retry for ever. It takes two more reads for each validator, and at peak nearly every block is named by a forged check. |
| The core finalizes a block only after a record says that it was hashed twice | Not enough by itself, and added later. It does nothing during an upgrade. And it speaks of the block, where what matters is each validator's copy: two may digest one block, and a repair may not arrive. |
| A flag in the index's record of each block | Not built. It travels with each copy, but changes the files, the seals, the pages and the archive, and has each block written twice. |
| **Each validator compares the sum of its own copy with two validators' hashings** | Chosen. It adds one read of each block to the whole cluster, no record, and one small side file. |

Each validator remembers its own hashings, and tells its peers. All sort the validators in the same way for a block, so all ask the same one for the second hashing.
The sum covers the timestamp and the packed fingerprints. A sum of the logs' hashes alone would let a validator that packs wrongly "repair" everyone's copy.

A validator lists the unfinalized blocks that are corroborated, and the final ones that are not. So the lists are short, and what 12f1ce31 stored still refutes a forgery after its nodes have pruned it.

A voter of 12f1ce31 is asked for a fresh reading, and only if no later one will do. A cluster with one such voter, and with two, was run against the real program.

## Finality and the archive wait

At first neither did, as no answer rests on them, and the job ran a fraction of a second behind the digest. That was wrong twice over.
The job [could fall 10 s behind](bugs/a-repair-stopped-the-second-hashings.md), and under a burst it is meant to fall further. Nodes prune after finality, so finality is the deadline.

| Option | Outcome |
|---|---|
| A validator withholds settlement's finality | Not built. One chain would hold up all the others, and a block that is digested after its batch is final would not wait at all. |
| A flag on each block in the core | Not built. Finality only ever needs the lowest. |
| **One height for each chain, which a `Hashed` record raises** | Chosen. One validator proposes it for all chains each 2 s, and any does at once if finality waits. A fall lowers the height. |
| The same, proposed only once finality waits | Not built. The lists of unfinalized blocks are in memory, so a restart of all voters could stall finality on a block that is hours old and pruned. |

A chain that is heard, and refuses a block's receipts, holds up its own finality and its consumers'. It could do that by not posting, too. A dead chain does not, as nothing would end the wait.

The archive now has a segment's blocks hashed, and waits for as long as that gets on. After 30 s of nothing but failures it takes the segment, since it may be the last copy, and an `ArchivedOnce` record lists those blocks.
A flag in the object would have needed no record. But an object's digest must follow from its blocks alone, or a disk could not find its final blocks by it.
A block that is archived singly cannot wait, so whoever reads it there treats it as hashed once.

## What failed

- **Refusing an old block that no peer could hash.** It is the simplest way to keep every final block corroborated. But a story had one voter read a chain's last logs while the others were paused, and those logs were lost.
  Now the block is kept and listed. A reply that has such a block says so, the peer lists it too, and its single pages are denied.
- **Hashing twice whatever a check asks for.** A node got 40 requests for receipts where its ration allowed 23. Such a block is now hashed again only on a mismatch, or once the backfill has reached it.
- **Writing `data/hashed-once` each second.** A testing model killed a voter just after it had kept a block with one hashing. The block then counted as corroborated, and two sound voters called a real log invalid, in two runs of two. The note is now written before the index gets the block. The same model then deleted it, damaged it, and made it unwritable, each with the same result. So it has a second copy inside the index, and if neither can be read, no block counts.
- **`singleflight`, to read a block once for all who ask.** It starts a goroutine of its own, which the simulation cannot schedule.
- **Telling of a lower wait first, and raising it after a second reading.** The core keeps the lowest of all digests' waits. So a waiting block gives its links at once, and its waits after the second reading.

## Cost

Each block is read twice, and hashed once each time. The machine was very busy for all of these, so only CPU times count.

| | With the parity | With a second validator |
|---|---|---|
| CPU to read a log, in three alternate runs of `BenchmarkCompactReceipts/validator` | 2.05, 2.00 and 2.05 µs | 1.66, 1.70 and 1.47 µs |
| Readings of each block | 1 | 2 |
| Cores of all three validators, in one run of `peak.yaml` at a tenth of its load, for 30 s with no events. The simulator was late, and only 2,429 and 2,038 messages a second were consumed. | 0.33 | 0.37 |
| Checks that got `not-indexed`, in 40 simulated seeds with damaged indexes. Those that got `no-such-log` fell from 4,321 to 2,905. | 554 | 2,206 |

So reading a log costs the cluster about 3.2 µs in place of 2.0. The peak workload itself was not run. At its 80,000 logs a second, that would be 0.1 core more over all three validators, and twice the receipts on the wire.

The backfill waits for a peer after each four blocks, which is three round trips in place of one. Its speed was not measured.
[A trial](experiments/overlap-second-hashings.patch) lets the next reads go on meanwhile. The index's tests pass with it, and no story was run.

## What is left

- A block that was hashed once, and that no node serves any more, gives retry for its forgeries until it expires.
- A copy of it from a voter of 12f1ce31 has no mark. Nor has the index of a validator that has lost both copies of `hashed-once`, or the archive after a restore that has lost the `ArchivedOnce` record. A wrong answer then needs a faulty processor as well.
- A copy that an earlier release made with a misread timestamp matches a claim with that very timestamp. [No new one is made.](bugs/spoiled-fingerprint.md#a-claim-with-the-misread-timestamp)
- A forged *block* still falls only after two fresh readings of its source. The validator that compares may be the faulty one.
- The simulation has four times the `not-indexed` answers: 2,267 in 40 seeds, with the job mended. Of the 1,257 mismatches that met a copy which was not corroborated, 1,208 were with unfinalized blocks.
  Of 186 hashings at once that failed, 168 had no peer or node to ask, or lost it. So these are the faults' doing: a validator that is cut off, or has just restarted, has no second hashing, and says retry. The rest of the rise was not traced.
- It has a third of the reads of sealed segments by address. A guess is that the job's reads keep segments open.
- Each validator asks each peer about each block, in a request of its own. With 120 quick chains those should go in batches.

## Single logs

**The problem.** At [the target](target.md) 2% of checks are forged, and six in eight of those need a block's fingerprints corroborated. So nearly every block was hashed again at once, in a burst too.
The order of work could only choose between two harms. If second hashings waited, 1.35% of all checks waited with them. If they did not, they took half of the workers: 3.3 million logs beside 5.3 million first hashings, in 6 s of a burst at half the target.

The rule speaks of a log, and not of its block. So a mismatch in a large block now has only that log hashed again.

| Option | Outcome |
|---|---|
| The first hasher sends the log's bytes | Not sound. It may have spoiled them after it hashed the trie, and both hashings would then agree. |
| Hash the log's frame again | Not built. A block of 20,000 logs has 87 frames, and its 100 forgeries name about half of them. |
| Two validators each hash the single log | Not built. It needs no knowledge of who came first, but takes three requests for each log, and not 1.3. |
| Defer the checksum's permutations | [Not taken](cost-of-a-log.md#not-taken), as half of all checks bring only checksums. |
| The second hasher reads the draft | Not built. It makes the second hashing sooner, and so adds all of it to the burst. |
| **A validator other than the first gets the log from the agent** | Chosen. |

The agent's word is not trusted. A log counts only if its checksum matches the first hasher's fingerprint, as with [a whole block](cost-of-a-log.md#why-the-second-hashing-may-skip-the-trie).
A claim beyond the block's last log needs the agent's count to equal the first hasher's. Any other outcome has the block hashed whole. Each validator keeps the checksum that was borne out, and not a mark, so a copy that is replaced later cannot inherit it.

**Cost.** A single log takes about 110 µs of the validators, nearly all of it HTTP: as much as 80 logs in their block. So a block gets one for each 32 logs. That was 0.22 core in a burst at two fifths of the target.
The agent expands every frame once to count its logs, and one more for each request: 0.15 core in a burst at half the target. Each block is still hashed whole before it is finalized.

**What failed.**

- At first one failed request put all of a block's later forgeries behind its whole hashing, and so behind the burst. A story failed once in twelve runs under the race detector, as its agent had yet to read the block. The two now go on side by side.
- A burst's second hashings go oldest first, so new blocks needed single logs until the last was done. A forgery now orders its whole block too, once no block has waited for half a second. That was not timed by itself.
