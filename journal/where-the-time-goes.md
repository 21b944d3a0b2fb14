# Where the time goes

The question for a borrowed machine: in a whole run of `target.yaml`, what do the validators' cores do, and what do the slowest blocks and checks wait for?

**In the calm they wait for each other's steps, with half of the cores idle. In a rollback the cores are full, and hashing gets a third of them.** No validator is the straggler.

[A later entry](the-target-after-overload.md) measures it again. The patch now applies to that entry's commit.

## How it was measured

Each column is one whole run of 5256c82e, with agents and 6 cores a validator. The machine had 32 virtual cores of an AMD EPYC of family 26, and 62 GB.
It has AVX-512, so *AVX2* is the same machine with `GODEBUG=cpu.avx512f=off`. Both runs were valid, with no violation.
In both, the host withheld 190 core-seconds, and the simulator submitted checks late: 17 and 11 ms at the p99.

[A patch](experiments/phases.patch) notes the time of each block's steps, and one check in 256. [A script](experiments/phases.sh) adds the kernel's counts for each core and thread, and `perf`'s stacks. Their own cost is in the figures.

```sh
git apply journal/experiments/phases.patch && make build
TMPDIR=/dev/shm journal/experiments/phases.sh /tmp/run workloads/target.yaml --agents --data-dir /tmp/data   # 18 GB of disk
journal/experiments/phases.py blocks /tmp/run    # or checks, cores, seconds, limit, profile
```

*Calm* is 38 s far from any event. *Rollback* is the 8 s after each of the first three deep ones. *Leader dead* is 111 to 131 s, and begins with one. *Return* is the next 10 s, and *then* is the rollback at 141 s. Times are in ms.

## Beside the limit

| | AVX2 | AVX-512 | The limit | How that was counted |
|---|---|---|---|---|
| Validators' core-seconds | 1,980 | 1,630 | 640; 270 | 258 million logs, each hashed twice: 16 permutations at 124 ns, or at the 36 measured with AVX-512, and [0.16 µs more](cost-of-a-log.md#the-roofline). Checks and polls add 0.45 core. |
| A block, from publication to cross-unsafe: p50; p99 | 276; 2,562 | 224; 1,006 | 30; 35 | The run's own publications, replayed through one queue that does only first hashings on every live core. A second node shows a block after 30 ms. |
| The worst rebuild, from the rewind to its last block at cross-unsafe | 6,267 | 4,723 | 3,246; 3,561 | The same, at 111 s. The chains' own publishing is nearly all of it. |
| A check: p50; p99 | 10; 340 | 9; 109 | about 1 | One round trip to a validator, and one to its peer. The simulator's tick and the barrier's beat add about 3.5 by design. |
| A wait: p50; p99 | 11; 1,179 | 9; 361 | 1; 35 | A check's, and a block's |
| A cascade: median; worst | 26; 110 | 19; 58 | 0.9; 7.5 | `floor_ms`, at its p50 and p99 |

So the CPU is 3 and 6 times its limit, and no time but a rebuild's is within twice its own.

## Phases

Each cell is when 50% of the blocks had finished that phase, 90%, and the last, counted from the end of the one before. These are of the AVX2 run.

| Phase | Calm | Rollback | Leader dead | Return | Then |
|---|---|---|---|---|---|
| Published, after it was first due (the simulator) | 6; 12; 26 | 3,543; 7,952; 9,359 | 18; 7,687; 9,334 | 11; 69; 365 | 4,512; 9,138; 9,398 |
| Seen | 4; 9; 46 | 3; 47; 311 | 5; 20; 161 | 6; 21; 69 | 3; 50; 122 |
| **Waited for room to be fetched** | 0; 5; 79 | **30; 480; 1,405** | **229; 2,183; 3,112** | 3; 21; 228 | **353; 1,071; 1,876** |
| Fetched and hashed, which overlap | 0; 0; 5 | 112; 288; 798 | 64; 252; 838 | 0; 0; 273 | 165; 337; 874 |
| Its head agreed, and its fingerprints made | **98; 156; 284** | 14; 123; 296 | 28; 230; 321 | 166; 270; 592 | 12; 45; 230 |
| Its sources come, and matched | 44; 106; 226 | 5; 57; 539 | 9; 122; 445 | 79; 220; 694 | 6; 52; 615 |
| Its digest and its sources' agreed | **78; 142; 282** | 23; 89; 509 | 41; 158; 322 | 160; 681; 835 | 20; 48; 289 |
| Applied on a second validator | 0; 1; 21 | 1; 7; 38 | 4; 23; 62 | 1; 9; 24 | 1; 6; 22 |
| **From publication to cross-unsafe** | 241; 323; 346 | 321; 734; 1,863 | 567; 2,397; 3,208 | 434; 1,028; 1,077 | 600; 1,296; 2,489 |
| The same with AVX-512 | 223; 306; 375 | 184; 299; 1,001 | 263; 877; 1,785 | 381; 507; 513 | 231; 654; 1,181 |
| Hashed a second time, after the first | 245; 378; 718 | 2,960; 5,775; 9,107 | 6,369; 13,352; 18,285 | 516; 1,076; 59,890 | 4,499; 7,215; 9,619 |
| **A check answered:** 50%; 90%; 99% | 8; 16; 37 | 16; 47; 150 | 16; 98; 1,375 | 13; 63; 413 | 21; 78; 769 |
| The same with AVX-512 | 8; 17; 53 | 13; 47; 124 | 10; 40; 237 | 9; 30; 131 | 24; 89; 249 |

A calm block was hashed as a draft, before it was published. In a burst, a fetch spends 4% of its time on reading from the agent, and the rest waiting for the workers.
The return's last second hashing never came, probably because its block fell at 141 s. That figure runs to the end of the record.

Each deep rollback, counted from the rewind:

| At | First notice; last chain told | Rebuilt blocks published: 50%; 90%; last | At cross-unsafe | Each validator's last block, s |
|---|---|---|---|---|
| 21 s | 5; 9 | 2,382; 4,140; 5,041 | 2,889; 5,004; 5,904 | 5.7; 5.7; 5.9 |
| 51 s | 9; 15 | 2,088; 3,640; 3,881 | 2,371; 4,011; 4,475 | 4.4; 4.5; 4.3 |
| 81 s | 10; 26 | 2,369; 4,057; 5,026 | 2,902; 4,755; 5,810 | 5.4; 5.7; 5.8 |
| 111 s, the leader dies | 27; 33 | 1,899; 3,061; 3,214 | 3,484; 5,724; 6,267 | 5.9; 6.2 |
| 141 s | 21; 31 | 3,150; 5,013; 5,328 | 3,760; 6,261; 7,029 | 6.7; 6.9; 6.9 |

## What the cores did

These are cores of the validators' 18, in the AVX2 run. Six are idle while the leader is dead. The parts come from `perf`, and the rest from the kernel's counts.

| | Calm | Rollback | Leader dead | Return | Then | Whole run |
|---|---|---|---|---|---|---|
| **Computing** | 7.4 | 13.7 | 9.8 | 11.7 | 13.9 | 9.6 |
| of that, hashing | 3.1 | 6.1 | 4.2 | 3.4 | 5.4 | 3.9 |
| checks | 1.5 | 2.6 | 2.3 | 2.5 | 3.2 | 2.1 |
| polls and the gate | 0.6 | 0.9 | 0.5 | 0.7 | 0.9 | 0.7 |
| fetching, with TLS | 0.4 | 0.9 | 0.7 | 0.5 | 0.8 | 0.6 |
| Go's scheduler and collector | 0.7 | 0.8 | 0.5 | 1.2 | 0.8 | 0.8 |
| **Sending and receiving,** in the kernel | 0.6 | 1.1 | 0.7 | 1.4 | 1.1 | 0.8 |
| **Disk:** the file system's CPU | 0.4 | 1.0 | 0.6 | 1.6 | 1.3 | 0.7 |
| idle, awaiting the disk | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| **Idle,** awaiting blocks, checks or peers | 9.6 | 1.7 | 6.8 | 3.0 | 1.2 | 6.7 |
| Withheld by the host | 0.1 | 0.3 | 0.2 | 0.4 | 0.1 | 0.3 |
| **Threads that waited for a core:** workers | 1.8 | 7.2 | 4.6 | 4.6 | 7.9 | 3.6 |
| all others | 5.6 | 17.5 | 11.7 | 17.3 | 19.4 | 10.1 |

## Why the last were last

| The slowest | Why | The measurement |
|---|---|---|
| Blocks | More work than cores, and a fault. They queue behind earlier blocks. | The validators finish within 0.4 s of each other. From 111 to 119 s two had 11.3 cores busy, and hashing got 3.75. Each runs 5 workers beside 10 other Go processors, and the kernel shares the cores evenly. |
| 1% of checks, with AVX2 | They wait for those blocks. | 72% were first told `not-seen`. 8% had a first attempt that failed, and 5% one that was refused as overloaded. |
| 1% of checks, with AVX-512 | Their threads wait for a core, at each of several steps. | 78% were valid at the first attempt, which took 141 ms. In a rollback 14 to 21 threads besides the workers are waiting at any moment. |
| Calm blocks | They wait for each other. All 120 come at once, and nearly all rise in one step. | Of one height: heads were agreed at 57 ms, fingerprints were everywhere by 141, the last block was matched at 166, and they rose at 180. |
| Cascades | Probably the agreed log's queue. The slowest two began 0.2 s after a height, as its digests were applied. | Their first notices took 39 and 106 ms. Applying takes one goroutine about 85 ms for each height. |

## The collapse

[An earlier run](target.md#third-attempt-the-burst) fell behind for good, and broke `keeps-up` and `agrees-with-truth`. Four cores a validator and AVX2 gave the same: those two rules broke 27,110 and 6 times.
That run was invalid, as the simulator's processes were killed twice, probably for lack of memory.

**No answer was wrong in it.** The judge examined 41.6 million valid answers and 2.2 million invalid ones, and no other rule broke. Those two rules say only that a validator must have caught up within 20 s.

- Hashing got 2.55 of 11.2 busy cores from 25 to 45 s, which only just covers the first hashings of new blocks. So one rollback took 28 s to clear.
- Second hashings hardly ran, and 6,000 were waiting by 160 s. Finality waits for them.
- The load ended at 180 s, and cross-unsafe had caught up by 196. The finalized head stayed at block 46 until 202 s, and then rose to the true 61. That was 2 to 6 s too late.
- The guess about agents was not needed. From 182 to 197 s, second hashings still came from them.

So it is an overload that lasts, and ends with the load. The earlier run's history was not kept, so its cause is inferred.

## Giving hashing more of the cores

The table points at the workers' share, and at threads that wait for a core. So [a patch](experiments/workers-share.patch) changes the workers' setting at each notice, and one run compares several on the same machine, in turn.
The load is the target's, with a deep rollback each 12 s. Each figure is of one rollback's first 8 s, with AVX2. *Processors* are Go's.

| Workers; processors | Also | Check p90 | Check p99 | A block's p90 | Workers' cores |
|---|---|---|---|---|---|
| **5; 15, as built** | | 26, 39, 22, 27, 32 | 70, 92, 62, 66, 68 | 338, 632, 283, 582, 421 | 6.1 to 7.0 |
| 5; 11 | | 35, 109 | 189, 245 | 497, 669 | 6.6, 5.2 |
| 5; 9 | | 62, 149 | 126, 505 | 750, 850 | 7.1, 5.4 |
| 4; 8 | slices of 1 ms | 42, 73 | 95, 160 | 399, 859 | 6.6, 6.2 |
| 5; 15 | a worker yields after each job | 20, 21, 19, 22, 23, 25 | 34, 51, 84, 41, 46, 231 | 475, 643, 645, 511, 669, 663 | 5.8 to 7.0 |
| 10; 20 | the same | 32, 20, 27 | 79, 38, 73 | 639, 367, 665 | 6.2 to 6.8 |

- **Fewer processors were a wrong guess.** Fewer threads waited for a core, but the wait moved into Go's own queue, and checks got slower. The host withheld 56 and 25 core-seconds in the second figures of rows two and three.
- **Yielding** looked like a halving of the p99 after its first two rollbacks. Four more did not bear that out. It takes about a quarter off the p90 of checks, and adds as much to blocks. It was not kept.
- A first run of this kind, with AVX-512, told nothing: we had overlooked four of the processors, so none of its settings was the one that is built.

With three validators the chains' own pace sets most of a rebuild. So the next run had one validator dead throughout, and a rollback each 24 s.

| Workers; processors | Check p90 | Check p99 | A block's p50 | Its p90 | Workers' cores, of 12 |
|---|---|---|---|---|---|
| 5; 15, as built | 1,240, 675, 602 | 2,315, 1,531, 1,662 | 1,685, 1,415, 1,239 | 3,070, 2,490, 2,427 | 4.0, 4.2, 3.9 |
| 10; 20 | 360, 212, 1,669 | 1,908, 1,375, 8,651 | 812, 714, 1,085 | 1,601, 1,513, 2,176 | 4.8, 4.9, 4.6 |

Twice the workers took a third off the blocks' times. But the checks' queues then refused more, and some checks took 10 s. Tracing those found [a bug in the client](bugs/dead-validator-asked-first.md), which is cured.

## The client's cure, by itself

These are three alternate runs of 77376467 and 4f831975, on 32 virtual cores of an AMD EPYC of family 25, with no AVX-512. Each had the target's load for 24 s, with a follower dead from 3 s to 23 s and a deep rollback at 11 s.
All were valid with no violation, and the simulator was late in all.

| | Without | With |
|---|---|---|
| Attempts that failed, in thousands | 909, 618, 673 | 362, 367, 351 |
| Refused as overloaded, in thousands | 385, 121, 323 | 117, 101, 216 |
| Check p99 | 2,274, 1,369, 3,189 | 1,704, 1,558, 1,958 |
| Check p99.9 | 3,158, 2,058, 5,142 | 2,438, 2,207, 2,512 |
| Freshness p99 | 3,970, 3,126, 3,930 | 3,286, 3,158, 3,558 |

It about halves the failed attempts. The times are lower in the median, but within the spread of the runs without it, so that gain is not shown. Twice the workers were not run again with it.

## The whole target, afterwards

These are three alternate whole runs of 5256c82e and b4a707c2, by `scripts/measure.sh target --agents`, on that EPYC of family 25. The later has the client's cure, and others' changes, some of them to second hashings.
All six were valid with no violation, and the simulator was late in all. The phases were not measured again, as none of this work changed the validators.

| | 5256c82e | b4a707c2 |
|---|---|---|
| Core-seconds that the host withheld | 87; 5; 49 | 6; 355; 6 |
| Check p50 | 17; 11; 12 | 12; 24; 11 |
| Check p99 | 2,163; 302; 343 | 1,410; 29,331; 284 |
| In the worst 10 s | 5,142; 1,468; 1,721 | 3,777; 90,292; 1,791 |
| Wait p99 | 3,065; 1,203; 1,252 | 2,296; 11,062; 1,215 |
| Freshness p99 | 3,970; 2,462; 2,614 | 3,558; 4,941; 2,666 |
| Worst cascade: healthy | 236; 94; 56 | 164; 384; 68 |
| With the leader lost | 60; 86; 47 | 68; 104; 50 |
| Most notices for one rollback | 7; 1; 1 | 1; 7; 1 |
| Messages consumed | 87.1%; 94.4%; 94.5% | 92.4%; 81.3%; 94.5% |
| Validators' cores | 14.9; 13.0; 13.1 | 13.5; 14.7; 13.1 |
| Agents' cores | 3.4; 2.4; 2.4 | 2.5; 3.3; 2.4 |
| A validator's memory, MB | 3,805; 3,734; 3,914 | 3,694; 3,885; 3,816 |

**No gain is shown, and the later commit's medians are worse.** In its second run, over 1% of the checks went unanswered in most spans after the leader's death. The host withheld 355 core-seconds from that run.
But its first run had a quiet host, and still a check p99 of 9 s as the leader died. 5256c82e's two better runs had 2 s there, and [three earlier ones](target.md#whole-runs-at-5256c82e) had 2.2 to 5.1 s over their worst 10.

Neither that nor the seven notices were traced, so a regression is not ruled out. One guess is the client's cure: checks that used to stop at the dead validator now reach the two that are full.
Its own six runs speak against that, as fewer checks were refused with it. The next step is to repeat those with the leader's death at 111 s.

## What stands in the way

**With a validator dead, a deep rollback needs more than the 12 cores that are left, and two thirds of them go on other work than hashing.** This is the AVX2 run, from 111 to 119 s:

| Cores | On | What might remove it, none of it built |
|---|---|---|
| 3.75 | Hashing, of which Keccak is 2.9 | Only AVX-512, which about halves it |
| 1.4 | Deciding new checks, less the next row's part | Nothing large: no part is over 0.25. |
| 0.9 | Reading fingerprints that are older than memory's 20 to 30 s, for checks and for matching. Each takes a system call. | About 2 GB more memory a validator, or [mapped segments](cost-of-a-log.md#not-taken) |
| 0.8 | Deciding checks again, most of them held for a block that is late | It shrinks by itself once blocks are sooner. |
| 0.7 | Single logs for forged checks, nearly all of it HTTP | One request for several blocks' logs |
| 0.6 | Polls of nodes | [A second look found little.](idle-work.md#a-second-look-under-load) |
| 0.6 | Receiving and decrypting receipts | |
| 0.35 | Reading checks' frames | |
| 0.25 | Transfers | They could wait out the burst altogether. |
| 1.9 | Over twenty other things, none above 0.25 | |

From 111 to 119 s it hashed 18 million logs on those 3.75 cores, and the chains had published most of them in 3.2 s. To keep every block under a second would take about twice that share.
The three rows that have a remedy come to 1.85 cores. Taking cores from the checks instead only moves the wait to them, as the trials above show. So with AVX2 the aim needs a fourth validator, or more cores.

With AVX-512 the blocks nearly keep up, and what is left is threads waiting for a core while all are full. No setting that was tried cured that.
In the calm, 220 ms from publication to cross-unsafe is three steps in a row, with half of the cores idle. A draft's checksums could be made before it is published, which by arithmetic would take 35 ms off. That was not built.
