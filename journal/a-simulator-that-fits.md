# A simulator that fits

## The problem

At 12f1ce31 Meridian took 9 to 10 cores at [the target](target.md), and was late in every run. So no figure of Belay's was Belay's alone.
The aim was at most 7 cores, in bursts too, and never late, while every log and transaction stays distinct and every answer is judged.

**Whole runs are now valid, and the mean fits. The bursts do not, and it is still late in them.** [The second step](#a-second-step) has the latest figures.

## The first step's figures

The machine had 32 virtual cores of an AMD EPYC of family 25, with no AVX-512. [`simulator-cost.sh`](experiments/simulator-cost.sh) ran each, with `--agents`. Times are in ms.
The new simulator is 88d0fd5d. Cores leave out the pushing of receipts, which took 0.9 to 1.3 more.

These are the first 45 s of `target.yaml`, in three alternate runs each, against the Belay of 12f1ce31, which collapses after the rollback.

| | The simulator of 12f1ce31 | The new one |
|---|---|---|
| Valid | none | all |
| Cores: chains | 5.61, 5.64, 5.72 | 3.28, 3.20, 3.25 |
| Cores: entry points | 4.26, 3.38, 3.33 | 3.13, 3.06, 2.66 |
| Cores in the busiest 2 s | not measured | 7.99, 8.10, 7.86 |
| Late at the p99: blocks (the bound is 50) | 1,410, 432, 482 | 110, 110, 110 |
| Rebuilds (500) | 2,300, 3,815, 3,221 | 996, 947, 990 |
| Checks (10) | 4,341, 110, 311 | 311, 391, 20 |
| Nodes (10) | 16, 12, 14 | 7, 8, 9 |

At `real-peak.yaml`, which Belay carries, one run of 30 s each took 2.26 cores and then 1.66. Neither was late.

*The trial's Belay* is a throw-away build of 12f1ce31, with a quicker Keccak, one hashing, a touched heap, and agents that do not read the block rewound to. It carries the first 36 s.
Each row is one run. The two of 36 s were made just before 88d0fd5d, with the same simulator.

| | Valid | Mean cores; busiest 2 s | Spans of 2 s over 7 cores | Late: blocks; rebuilds; checks; nodes | Belay's check p99; wait p99 |
|---|---|---|---|---|---|
| `target.yaml`, 36 s, the trial's | yes | 5.7; 7.8 | 4 of 18 | 81; 343; 5; 6 | 35; 320 |
| `target-paced.yaml`, 36 s, the trial's | yes | 6.0; 7.5 | 4 of 18 | 361; 390; 8; 12 | 51; 387 |
| `target.yaml`, whole, the trial's | no: 98.0% of checks offered | 5.9; 8.8 | 22 of 90 | 85; 333; 1,704; 5 | 71,111; 11,062 |
| `target-paced.yaml`, whole, the trial's | no: 91.6% | 6.3; 10.2 | 24 of 90 | 372; 350; 7,809; 9 | 70,407; 14,472 |
| `target.yaml`, whole, 12f1ce31 | no: 84.4% | 7.2; 10.8 | 55 of 90 | 140; 1,111; 5,623; 9 | 162,409; 11,626 |

The last two also broke `keeps-up` and `agrees-with-truth`. When the whole runs collapsed was not traced. They came before the last change in the table below.
Rebuilds are three times as late against 12f1ce31, probably as its agents read an old block as JSON after each rewind.

Outside a whole run, the simulator took 180 core-seconds in 40 s before the start, and the judge 390 to 500 core-seconds in 50 to 62 s after the end, with 4 GB. The simulator's memory was 7.6 GB, and up to 12.7 in a collapse.

## The limit

Keccak was 46% of the chains' profile. These are permutations, by arithmetic. A second of the target has 800,000 plain logs, 400,000 that consume, and 560,000 messages in checks.

| | At 12f1ce31 | Now, in the run |
|---|---|---|
| A plain log: its receipt's leaf 5, payload 2, transaction's leaf 1, branches 0.53, blooms 0.4 | 8.9 | 0 if prepared, or else 2.5 |
| A consumed message: payload 2, checksum 3, bloom 1, leaf 4, transaction's leaf 1, branches 0.53 | 11.5 | 9.3 |
| A transaction's hash, for Belay's record of transfers | 1 for each node that is asked: 2 to 3 | 1 |
| A message in a check: payload 2, and for half of them a checksum 3 | 3.5 | about 1.1 |
| Millions a second | 16.7 | 5.5 |
| Cores, at 190 ns each with AVX2 | 3.2 | 1.05 |

Answering Belay's polls takes about 0.9 core more, and the Go client about 1 in the entry points. Neither is Meridian's to change. So the floor is near 3 cores in the calm,
and 3.9 while chains rebuild at twice real time. Meridian takes about 5 and 7.5. The rest is flat: drawing, encoding, records, copies and the scheduler, none over a tenth.

## What each change gave

*A log* is `BenchmarkHottestBlock`, and *a check* is `BenchmarkDrawAtTheTarget`, on one core of a busy Xeon (family 6, model 207) with `GODEBUG=cpu.avx512f=off`. Each figure is two runs.
*A twelfth* is ten chains at a twelfth of the target's rates, under `perf`, once.

| Change | Before | After |
|---|---|---|
| **Shared prefixes.** Plain logs at one index differ only in their last 8 bytes, so Keccak's state before the last block is kept for each index. With that, the judge's tag is 4 of those bytes, and needs no payload hash. | a log 3,240 to 3,450 ns | 1,450 to 1,590 |
| Hash the branches over 256 leaves together too, and keep only those | 1,450 to 1,590 | 1,180 to 1,200 |
| **Hash plain logs, and all transactions, before the start.** A block then keeps a third of a byte for each log. | 1,180 to 1,200 | 700 to 770 |
| All three, with AVX-512. Prefixes use only four lanes. | 1,460 to 1,500 | 490 to 510 |
| Hash a block's list of transactions once for all its nodes, and stream it | 0.075 core at a twelfth | 0.035 |
| Ship bodies to replicas as they are, and not in base64 | 0.019 core at a twelfth | under 0.013 |
| All of the above | chains 0.64 core at a twelfth | 0.36 |
| Hash each block's 128 hottest messages once for all entry points | a check 2,760 to 2,820 ns | 2,160 |
| Give a free core to the block that is due first, and begin blocks early after a rewind | at the target, rebuilds 540 to 640 ms late | 340 to 390 |
| Touch the heap first, and keep it | not measured apart here; see the trial below | |
| Keep the entry points' `GOGC=300` once that heap is full. The first form doubled the heap instead, which was a mistake. | after a halt of 6 s at the target, entry points 4.6 to 4.7 cores, and checks 242 to 2,319 ms late (three runs) | 4.0 to 4.2; 52 to 242 |

The times for rebuilds are two runs each against a trial's Belay, on different hosts. On a third host everything cost a tenth more, and with only the first half of that change they were 470 and 660.

**An earlier trial** reused four prebuilt bodies for each chain. That took the chains from 6.3 cores to 4.2, and to 3.1 with its other switches, of which touching the heap was one.
At a sixth of the target, touching the heap took the validators' cost of new pages from 0.40 to 0.59 core down to 0.08. But its bodies repeated logs and transactions' hashes, so it could not be used.

## What it costs

- **Users repeat.** A log's address, topics and first 152 bytes of data follow from its index. Belay keeps no index of users, and its compact frames share only a log's address and event, as before.
  A validator that cached Keccak's prefixes could gain from this, where on a real chain it would not.
- **A tag is no longer taken from the hash that was sent.** If Meridian hashed a message wrongly, Belay would say invalid and the judge would object, so the mistake would show.
  A forged message's tag still changes only if its bytes did. After each run, go-ethereum's rebuild compares every log of the sampled blocks with its tag and its claim.
- **A quicker simulator makes `target.yaml` harder,** as its chains rebuild as fast as they can. That is why `rebuild_speed` exists.

## What failed, or was not built

- **[A cache of hashes for each entry point](experiments/hot-messages.patch),** by the log's content. With 4,096 slots a check took 2,710 ns, with 16,384 2,330 to 2,400, and with 65,536 2,160, against 2,480 with no cache.
  That is 55 MB for 13%. Hot ranks are known in advance, so one small table that all only read gives 23%.
- **Copying a stored receipt** was guessed to make pushing much cheaper. It took a log's JSON only from 286 ns to 230 or 240, and pushing did not fall: the stored receipts miss the cache.
- **Preparing alone,** without prefixes, would take about 400 core-seconds before each run, by arithmetic, and would do nothing for a block that nobody foresaw.
- **Fewer cores for building** would hold an instant rebuild under 7 cores, but only by making it slower, which asks less of Belay.
- **The cause of 1.5 cores more** in every run's third and fourth second was not found.

## Does it ask less of Belay?

**No, in all that was compared.** A model that wrote none of the above read the changes, and ran both simulators against the Belay of 12f1ce31.
The workload was `target.yaml` with 6 chains, 2 entry points, rates of 12,000 and no events, with agents. These are the three validators' counters at 21 s, in one run each.

| | The simulator of 12f1ce31 | The new one |
|---|---|---|
| Logs hashed for the first time | 719,994 | 719,994 |
| Transactions in the record of transfers | 719,994 | 719,994 |
| Bytes of receipts from agents | 176,468,787 | 176,477,314 |
| Answers: valid; no such log; expired | 283,394; 4,942; 1,318 | 286,529; 4,931; 1,367 |

With a deep rollback, the judge examined the promise `verdict` 687,633 and 688,692 times, and `support` 32,193 and 32,187 times. Both runs undid 25 blocks.

By reading, nothing in Belay gains from the logs that repeat. It recomputes no bloom, keeps no index of users and caches no prefix of Keccak. A compact frame shares only a log's address and event, and those are as varied as before.
Belay does accept compressed replies from nodes, where repeated data would be smaller. Meridian's nodes send none, and must vary their data again if they ever do.

## A second step

After the first step no whole run of the target had been valid. The entry points fell seconds behind in the halt, and whenever Belay was overloaded.

### What one profile showed

It was 42 s of `target.yaml`, with a deep rollback at 15 s and a halt of 6 s at 30 s, on 24 cores of a busy Xeon. The simulator had AVX-512 off, the new kernels, and `sponge` on those.
The entry points had 4 cores. Each validator had 4, with AVX-512, and they were overloaded throughout.

- The simulator took 4.75 cores, and 6.4 in its busiest 2 s. The run was invalid all the same: 91.5% of checks were offered in time, and they were 3,419 ms late at the p99.
- The entry points were up to 4.2 s late in and after the halt, while they took 3 to 3.6 cores. Reading answers went from about 0.6 core to 1.2, and their memory from 3 GB to 12.
  Each of the four collections in the profile came with checks 0.7 s late or more.
- They were also up to 1.2 s late at only 2 cores. **That is not explained.** Other work may have taken their cores, or the goroutines that read a burst of answers may starve those that draw checks.
- Under Go's memory limit, allocations stopped to give pages back. That took about 0.1 core for four seconds.
- While chains rebuilt they took 4.9 cores, of which pushing 1.5, and a sequencer's hashing for its checks 1.1.
- Blocks were late by 430 ms at the run's first block, and by 170 ms at the first after the halt. By reading, a sequencer's lead starts short, and shrinks while a halt leaves its blocks empty.

### What was built

Few of these were timed by themselves, as a whole run needs all of a quiet machine.

| Change | Gain |
|---|---|
| A stock of every expected message's payload hash and checksum, made before the start, outside Go's heap | A sequencer's hashing for its checks was 1.1 cores of a rebuild's profile. Making its checks now takes 0.07 in the calm. It costs 6 GB. |
| The heap's goal is set through `GOGC`, and not a memory limit. Entry points reserve 8 GB, and not 3.2. | No allocation gives pages back. In 42 s of the target with a halt, the entry points collect three times. |
| A heavy run's first block has the longest lead, and a block that is half empty does not shorten it | In that run no block was over 12 ms late, from 430. |
| Preparing has three quarters of the machine, and the chains are confined to their cores only at the start | The wait before a whole run is 18 s, from 43. |
| The judge splits a large file among its cores | It takes 28 s for a whole run, from 50 to 62. Its 490 core-seconds are the same. |
| Entry points may use half of the simulator's cores, and not a third. Two of those are the chains' too. | They took up to 6.7 cores, where they had 5. |
| An entry point records its answers on another goroutine than the one that reads them | That was 1.0 of the readers' 1.5 cores as a halt ended. It delayed the answers behind it, which counted against Belay. |
| An entry point that is behind gets more threads than cores. Agents are nicer, and may use all the simulator's cores. | See the runs below. |

One history was judged in whole files and in shares of 8 kB. The reports differed only in the last digit of two sums.

**A mistake on the way.** `GOGC` is a percentage of at least 4 MB, so a small heap got a goal five times too high, and the entry points grew to 26 GB. That has a test.

### The runs

These are on 32 cores of the EPYC, with `scripts/measure.sh` and `--agents`. Cores leave out pushing, which took 1.0 to 1.25 more. Times are in ms.
The first two are of 0372bdf3, which lacks the table's last two changes. The other three are of cabf0716, whose Belay and Go client are quicker too. So the two groups do not show those changes' gain.

| | Valid | Mean cores; busiest 2 s | Checks late at the p99, in the worst 2 s after the halt | Core-seconds that the host took |
|---|---|---|---|---|
| `target.yaml`, whole | yes | 5.9; 10.2 | 2,000 | 58 |
| 24 s of it, with only the halt | yes | 5.4; 7.4 | 182 | 70 |
| 50 s of it, with two rollbacks, and the halt at 40 s | yes | 5.3; 7.8 | 25 | 29 |
| the same | yes | 5.2; 7.9 | 403 | 26 |
| the same | **no:** 95.7% of checks offered | 4.9; 7.1 | 3,000 | 179 |

In the whole run Belay fell behind after each deep rollback, and collapsed from the leader's death to the end. The entry points got 21 million retries for blocks not seen, and the run stayed valid all the same.
The simulator took 28 GB. At the p99 its checks were 624 ms late, its nodes 17, its blocks 150 and its rebuilds 501, which are all over their bounds.
In the runs of 50 s, checks were 5 to 10 ms late in most calm spans, and up to 51 in a rollback.

**What is left.**

- **The invalid run is not explained.** Its entry points were 3 s late at under 4 of their 7 cores, so they were waiting. The host was busy, and a collection in a halt lets their heap grow into new pages, which a virtual machine gets slowly.
  A lane also writes its lateness to a file each second, so a disk could stall it. A lane that was late wrote its checks too. The recorder now does that, which no run of the target has tried.
- **All chains are one process.** They begin and publish their blocks at the same moments, and that work holds no slot, so a node can answer a poll 10 to 20 ms late. It shows in the p99 of checks that need a poll.
  Putting that work in slots would slow a rebuild by about a tenth, by arithmetic. It was not tried.
- **Decoding the watchers' statuses** takes the entry points 0.2 core, in the Go client.

### How quickly chains rebuild

They build on two thirds of their cores. That is 6 of 32, and in one run they were back on schedule about 6 s after a deep rollback, so at about 2.7 times real time.
On 16 cores they get 2, and at half the target they rebuilt at only 1.1 times real time. Their timestamps then trail by over 8 s, and Belay rightly says retry for all that rests on them.
So a scaled run on a small machine shows a collapse that is the simulator's.

### The floor for waits

[`wait-floor.py`](experiments/wait-floor.py) plays `target.yaml`'s nine cascades against ideal validators. They hash the oldest published block on all 18 cores, or 12 while the leader is dead, less 0.45 for checks and polls.
Agreeing takes no time, and a block that is on schedule has been hashed before it is published. Checks ask about each chain's newest three blocks. Each cell has the p99 of waits, and of freshness, in ms.

| A log takes | Instant rebuilds | Three times real time | Twice |
|---|---|---|---|
| 1.55 µs, the roofline with AVX2 | 450; 1,180 | 55; 320 | 105; 320 |
| 2 µs, the aim | 710; 1,520 | 115; 415 | 170; 415 |
| 3 µs | 1,355; 2,285 | 255; 620 | 320; 620 |
| 4 µs | 2,010; 3,045 | 490; 1,475 | 470; 830 |

So with truly instant rebuilds, the aim of 700 for freshness is below the floor, and that of 500 for waits needs the roofline itself. An earlier estimate put both below it.
But Meridian's rebuilds are not instant. At their real speed both aims are within reach of a validator that takes 3 µs for a log, if nothing else takes its cores.

### What was not taken

- **[Writing a bloom's pairs five at a time](experiments/bloom-pairs.patch),** to spare the processor's wrong guesses. `appendBloom` is a quarter of pushing, but `BenchmarkFrame/write` went only from 354, 351 and 337 ns a log to 345, 333 and 316, on a busy machine.
- **The longest lead for every block** would probably keep more blocks on time. But Belay would get their receipts sooner, which asks less of it.
- **Ranking the drawing of checks above the reading of answers,** and not just level with it, would make more runs valid. But the simulator's delay would then move into Belay's times, where nothing reports it.
