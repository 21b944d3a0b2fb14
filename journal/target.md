# The target on one machine

The stream, the table, agents and compact receipts were built apart. Together, at `target.yaml`, they collapsed: the median check took 0.3 to 1 s, and a fifth of the load was never offered.
**The aims, a p99 of 50 ms on 6 cores in all, are not met.** The hardware's limit is about 1.5 cores with AVX-512, and 3 without.

## Where the time goes

Profiles of a quarter of the target (30 chains, 100,000 a second) on a busy machine with AVX-512. They are rough.

| Who | Cores | Largest parts |
|---|---|---|
| Validators | 2.6 | polls 18%, deciding and answering 18%, verifying 16% (over a quarter of it Snappy), Go's scheduler 11%, reading checks 8%, peers 6% |
| Entry points, with the Go client | 1.3 | drawing checks 21%, allocating and collecting 23%, Go's scheduler 13%, system calls 10% |
| Agents | 0.5 | Snappy 38%, reading the push 21%, sending 18% |

On the 32-core machine the simulator is the first to run out: it and the agents take 13 of their 14 cores, and a validator 4 to 5 of its 6. A check that an entry point
sends a second late counts as never answered, which is where a p99 of 40 s comes from. Slow answers make clients ask again, so a cheaper validator also relieves the entry points.

## Each change by itself

| Change | Gain |
|---|---|
| Compact receipts use our own codec again | Reading a log: 298 to 311 ns, then 77 to 87. Writing: 612 to 684, then 258 to 261. Three alternate runs of `BenchmarkFrame`. At the target that is 0.7 core. A log takes 228 bytes, from 217. |
| The client lets go of answered checks, and entry points collect less often | 7% of checks are held for 11 s, so nearly every frame kept all its checks: 670 MB at a quarter of the target. Entry points fell from 1.48 to 1.16 cores there (both changes, rough, one run each). |
| A validator counts its own blocks' wait for room before it overtakes | Each has 40 blocks at once and room for four, so the first to finish found the others overdue. In the planner's test, 20 repeated reads of 600 became none. In a cluster, 5% of logs were repeated before, and 1 to 10% after: not shown. |
| The index has 4 MiB of memory a chain, from 160 to 512 MiB | It held 7 s of the target's logs, and now 20. Not timed alone. A validator takes 1.6 GB, from 1.1. |
| Batches are pooled by size | Regrowing them was an eighth of a starved validator's garbage. Not timed alone. |
| An agent gets 5 ms for each chain before the nodes are asked too | Not timed alone. Up to 20 chains, nothing changes. |

The wrong guess about the codec came from timing one frame again and again, probably because the processor learns its branches. klauspost's Snappy read no quicker than golang's (330 to 360 ns for both, rough), and wrote slower.

## Every run

`scripts/measure.sh target --agents --duration 30s`, on an AMD EPYC of family 25 with no AVX-512. Each is one run. Times are in ms. *Stolen* is the core-seconds that the host withheld.
[The switches](experiments/target-switches.patch) are: N, bulk's threads at nice 5; M, two blocks matched at once; L, a key takes large buffers even while memory is scarce; A, 700 ms for an agent (since built in, as above);
C, 3,000 MB for clients and 50 polls a second. *First three* are the pools, the overtaking and the index's memory. *Five* adds the client and the codec.

| Build | Switches | Cores each | Stolen | Valid | Check p50; p99 | Consumed | Validators' cores |
|---|---|---|---|---|---|---|---|
| before | | 6 | 47 | no | 293; 48,722 | 80% | 13.1 |
| first three | | 6 | 395 | no | 9,341; 54,357 | 40% | 11.0 |
| first three | ALNM | 6 | 68 | no | 20; 41,551 | 58% | 12.9 |
| first three | ALNMC | 6 | 136 | no | 219; 41,967 | 73% | 13.4 |
| five | | 6 | 24 | no | 153; 44,994 | 80% | 12.3 |
| five | ALNM | 6 | 5 | no | 7.6; 1,167 | 69% | 12.3 |
| five | ALNMC | 5 | 3 | **yes** | 8.8; 265 | 83% | 12.5 |
| five, 18 s | | 5 | 1,074 | no | 30,828; 35,436 | 16% | 8.3 |
| five, 18 s | AL | 5 | 699 | no | 636; 26,290 | 71% | 8.8 |
| five, 18 s | ALM | 5 | 605 | yes | 67; 1,215 | 92% | 8.2 |
| five, 18 s | ALN | 5 | 742 | no | 23,331; 32,724 | 40% | 11.1 |
| **all six, as merged** | | 6 | 8 | no | 156; 43,238 | 81% | 12.5 |
| all six | | 5 | 3 | no | 375; 42,810 | 50% | 13.1 |

So the merged build still collapses. In the last run, checks waited up to 10 s from the fourth second on, with 169,000 `not-indexed` and 129,000 `no-quorum` answers in all. That was not traced.
With all six, 30 s of `real-peak --agents` were valid: check p99 6.7, wait p99 78, freshness p99 308, on 2.6 cores and 0.3 for the agents. Before, they gave 7.5, 77 and 357 on 2.7.

The runs of 18 s were meant to tell the switches apart, but the host withheld about half of the CPU. **Two of them broke the promise of recovery:** the first `agrees-with-truth` 3 times, and the last
that 3 times and `keeps-up` 26,105 times. Starvation is the likely cause, but their histories were not kept, so that is not shown. No other run had a violation.

## Why three switches are only a patch

- **N.** A thread with a low priority holds up Go's collector, and starves beside other programs. That was not tested.
- **M.** A block keeps its turn while it waits for the disk, so one chain could delay the others. The turn should cover only look-ups in memory.
- **L.** A key would pay for a buffer that a flood has left, which can be more than it is assured of. A stream should keep its own buffers. Regrowing them was 40% of a starved validator's garbage.

## Next

1. Build M and L soundly, and time N by itself. Together they gave the largest gain: a median of 8 ms, against 156.
2. Make room for held checks. The default memory refused to hold one 0.2 to 2.4 million times in a run of 30 s, and the client then asks again and again. With C it refused none.
3. Measure with the simulator on another machine, or with AVX-512. On this one it cannot offer the load from 14 cores.
4. Share polls among chains, as they are the validators' largest cost.
5. Find why a starved run has millions of `unconfirmed` answers. A rollback alone does not do it: at a quarter of the target one gave 600.

## Second attempt: the collapse

**The aims are still not met.** But the cluster now comes back from an overload, where it used to stay down. Unless a run says otherwise, it shared a machine with AVX-512 with other work.
That work doubled every cost, so these are rough, and no change but the huge pages was timed by itself.

One whole run fell behind in its third second, and never caught up. Its profiles showed four loops, each of which made a slow validator slower.

| Loop | Cure |
|---|---|
| A queued batch first looked at the barrier when its turn came, and then waited for the newest mark. So each waited one delay of applying after the last, and the queue grew until all got `no-quorum`. | The barrier keeps a trail of tallies, and a batch needs only the mark of its own round. In whole runs, `no-quorum` fell from 26.7 million to 0.1. |
| Blocks were hashed ahead, and expired before their turn. 1.2 million logs a second were hashed, and 170,000 used. | None is hashed ahead while its chain is 4 s behind. An agent keeps a block that nobody has read for 30 s. |
| A check of an unread block took the slow path, through the disk's tables and a lock. Those are most checks while digesting is behind. | The table says that it is unread. |
| At nice 5, digesting got a ninth of the CPU beside the checks that waited for it. | Its threads keep their share, and only give way to a woken thread. **So switch N above was a wrong guess.** |

A validator also gave up its share for one lost race among 40 blocks, which put half as much again on the others. It may now lose one in nine.

| Other change | Gain |
|---|---|
| One table for all goroutines, which shares unchanged chains with the last state's | Working out rows and whether they stand took 4.9 s in 8. The rest of deciding is cache misses, and did not fall. |
| Held checks expire in slots of 4 ms. A busy stream's woken checks leave with its next frame. | Not seen above the noise. |
| The default memory grows with the chains (switch C). | No held check is refused, but in a halt. Buffers are no longer regrown, so switch L is not needed. |
| Huge pages for the heap | With one validator of three on them, its deciding took 6.5 s, against 7.3 and 8.5. Asking with one large object cleared all of it two times in three, so it is done in pieces. |
| More garbage between collections, with many chains | One each 3 to 5 s, from each 2 s. Each marks for 100 to 350 ms. It costs 0.9 GB. |
| [Rounds of up to 6 ms](experiments/longer-rounds.patch) | Not kept. No gain was seen, and it slows clients that await each answer. |

`journal/experiments/target-timeline.sh target --agents`, one run each:

| Build | Length | Machine | Valid | Check p50; p99 | Consumed | Validators' cores | Violations |
|---|---|---|---|---|---|---|---|
| 7cdb8adc | 30 s | busy | yes | 2,343; 34,737 | 64% | 10.0 | none |
| the table and memory, at a ninth of the CPU | 26 s | starved | no | 2,121; 79,336 | 67% | 3.4 | none |
| the same | 26 s | busy | yes | 25; 2,640 | 79% | 12.2 | none |
| with longer rounds | 21 s | very busy | yes | 82; 2,887 | 82% | 11.6 | none |
| huge pages on one | 21 s | very busy | yes | 12; 1,277 | 95% | 10.9 | none |
| with [cheaper polls](polls.md) | 34 s | busy | yes | 10; 2,319 | 83% | 10.1 | none |
| the same, with the rollback at 11 s | 24 s | less busy | yes | **8.2; 91** | 100% | 9.9 | none |
| 50a65730 | whole | busy | no | 73,266; 194,265 | 11% | 11.0 | **cascade, recovery** |
| with the four cures | 40 s | busy | no | 703; 57,702 | 72% | 11.3 | none |
| 1599d85f | whole | its own, no AVX-512 | no | 18; 113,512 | 87% | 13.9 | none |
| 378118dd | whole | busy | no | 63; 139,891 | 83% | 13.6 | none |

In the run with no AVX-512, the chains and agents took 8.2 of their 9 cores, and the workload's events came up to 72 s late. It had 19 million `unconfirmed` answers after 108 s, which were not traced.

At 100 s of the last run, the validators' CPU went on deciding 34% (over a third of it old messages, each a system call and three tables), verifying 17%, polls 12%, Go's scheduler 7%, reading checks 5% and matching 5%.

**Next.** A deep rollback makes 590 blocks again within 3 s, which is the worst load for the validators and the simulator alike. Old messages should be found in batches, with no system call each.
The question for separate machines is whether three validators keep up once the simulator has cores to spare, and whether six do better. [It has its own entry](target-on-machines.md).

### Peak, after those changes

One run each of 9349519c or a7558ba1, alone on an AMD EPYC of family 25 with no AVX-512, by `scripts/measure.sh`. All were valid, with no violation.

| Workload | Check p99 | Wait p99 | Freshness p99 | Cascade: healthy; leader lost | Resume | Validators' cores |
|---|---|---|---|---|---|---|
| `real-peak --agents` | 8.7 | 95 | 364 | 4.9; 21 | 752 | 2.85 |
| `real-peak`, 60 s | 7.2 | 242 | 501 | 6.1 | 572 | 2.89 |
| the same, with `--json` | 11 | 270 | 588 | 6.5 | 627 | 3.15 |
| `node-faults` | 6.5 | 808 | 175 | none; 1,163 | 1,417 | 2.51 |
| `fast-chains` | 9.9 | 387 | 624 | 10; 20 | 774 | 3.7 |

One validator of 4 cores missed a p99 of 50 ms at every rate that was tried: 201 to 320 ms at 70,000 single calls a second, and 82 to 127 ms at 1.5 million on the stream.
`many-chains.yaml` never began its load, as the simulated chains kept exiting. Their log was not kept.

## Third attempt: the burst

[One order of work](one-order-of-work.md), [single logs](second-hashing.md#single-logs) and [cheaper checks](checks-at-the-target.md) have the changes. This section has the runs.
Unless it says otherwise, each used `scripts/measure.sh` with `--agents`, on 32 virtual cores of an AMD EPYC of family 25 with no AVX-512. Times are in ms. *Stolen* is the core-seconds that the host withheld.

**The first 45 s of `target.yaml`,** in three alternate runs each. They have one deep rollback and one shallow one.

| | d9eea475 | a8bceb42 |
|---|---|---|
| Valid | no; no; yes | yes; yes; no |
| Violations | 957; 2,800; 992 of `keeps-up` | none |
| Check p99 | 47,289; 57,702; 40,732 | 3,629; 10,014; 26,290 |
| Consumed | 36%; 44%; 43% | 97%; 90%; 94% |
| Validators' cores in the calm; in the burst | | 10 to 11; 17 |
| Stolen | 10; 89; 5 | 2; 31; 24 |

**The target's load for 72 s.** A deep rollback comes at 11 s, and a shallow one at 26 s. At 35 s the leader dies in a deep rollback, and it comes back at 55 s with an empty disk.

| | e5fe457f | With single logs, and no second hashings while blocks wait | The same again | The same, paced |
|---|---|---|---|---|
| Check p99 of each 4 s, from 8 to 24 s | 71,000 to 83,000 | 60 to 101 | 57 to 98 | 63 to 144 |
| Check p99; in the worst 10 s | 73,266; 79,336 | 1,215; 2,296 | 52,759; 54,901 | 532; 1,497 |
| Freshness p99 | 11,626 | 3,739 | 23,565 | 2,747 |
| Consumed | 22.5% | 93.2% | 42.7% | 94.9% |
| A validator's memory, MB | 3,838 | 3,927 | 5,592 | 3,694 |
| Violations | none | none | **`agrees-with-truth`, once** | none |
| Stolen | 233 | 183 | 144 | 85 |

In the third of those, the two survivors fell 25 s behind, and one had not caught up 20 s after the leader's return. Its history was not kept. Smaller runs then showed two loops that fit: drafts that were forgotten before their turn, and blocks that were read again as JSON. Both are cured, but that run was not repeated.

**A whole run of `target.yaml`** at 0372bdf3, before any of those changes, was valid with no violation. But the check p99 was 2 to 8 s after each deep rollback, the validators never caught up after the leader's death, and 68% of the messages were consumed.

**Whole runs at a12664fd,** one each, had all of the changes. [Another entry](other-shapes.md#at-ten-times-peak) has their figures.

- `target-paced.yaml` was valid with no violation. Until the leader died, the check p99 of each 6 s was 63 to 257. For 12 s after that it was about 90 s, though freshness was 4 s at worst. That was not traced.
- `target.yaml` was invalid, and broke `keeps-up` 342,602 times and `agrees-with-truth` 3 times. So it did worse than the run above, on a host that withheld 141 core-seconds. Its calm took 13 cores, where the paced run's took 10.6.
  The validators stayed near 16.5 cores from the first rollback on, and collapsed at the second. Agents took 4.9 cores, against 1.5 in the short runs of a8bceb42.
- **Putting work off does not shrink it.** In the paced run the validators took 16 to 17 cores for about 24 s of each 30: first the burst, and then its second hashings. With a fifth more cost they never finish.
  A guess for the collapse is that single logs then go on for ever, and that agents drop blocks after a minute and read them again as JSON. Nobody has profiled that state. It is the first thing to do next.

### The floor with the leader lost

These are cores for two validators, scaled up from profiles at two fifths and half of the load. They have 12.

| | In the calm | While chains rebuild at twice real time |
|---|---|---|
| First hashings, at 2.9 µs a log with receiving and matching | 3.5 | 7.0 |
| Checks, the sequencers' too | 2.3 | 2.6 |
| Polls, the agreed log, transfers and Go's runtime | 1.8 | 1.8 |
| Single logs | 0.1 | 0.55 |
| **In all, with no second hashing** | **7.7** | **12.0** |

So a paced rebuild just fills them, and an instant one leaves 11 million logs to 4 spare cores: 8 s. Keccak is three quarters of the workers' time, and no other part has a tenth.
To keep checks under 200 ms through that needs more cores, AVX-512, or a fourth validator. The aim of 6 cores in all is below what the two hashings and the checks take in the calm.

### Other shapes

Each is one valid run of 30 s with no violation and one deep rollback, at a reduced size. A validator had 3 virtual cores of a Xeon, with AVX-512 turned off.

| Shape | Chains; rate | Check p99; in the worst 10 s | Wait p99 | Freshness p99 | Consumed | Cascade |
|---|---|---|---|---|---|---|
| `target-hot-chain` | 36; 120,000 | 14; 17 | 391 | 624 | 98.8% | 6 |
| `target-block-times` | 120; 100,000 | 28; 73 | 717 | 1,410 | 96.6% | 241, in 10 notices |
| `target-sparse` | 120; 100,000 | 49; 72 | 219 | 491 | 99.8% | 32 |
| `target-archive` | 36; 120,000 | 784; 1,089 | 1,791 | 2,614 | 86.7% | 55 |
| the same again | | 70; 361 | 1,016 | 1,773 | 94.8% | 60 |

- In the second run with an archive, one validator lost a race in the burst and gave up its share, so two did all the work. Why it lost was not traced, and the host was withholding much of the CPU at about that time.
  It takes its share back only once each of the others has blocks of over 16 chains waiting, which 36 chains never give. That bound should follow the number of chains.
- The ten notices were not traced.
- At its full size the hot chain's block takes 182 MB, so its agent keeps fewer than three. Second hashings that wait out a burst would then have the node asked again. That was not run.

**`heavy-blocks.yaml`,** for 46 s on the same processor with 4 cores a validator, had a check p99 of 17, and 173 in the worst 10 s. Cascades took 1,058 from the rival, of which 1,000 is settlement's second, and chains resumed 480 after the cascade.
Freshness p99 was 330 to 390 in the calm, and 761 in all. The node and the agent take 250 ms over the largest block, each on one goroutine, and the validator finishes about 75 ms later.
A quarter of the agent's time is growing buffers for long receipts, and a third is compacting, which could run beside the reading. Neither was changed: in that workload the second of doubt before each notice sets the p99.

## Whole runs at 5256c82e

These are three whole runs of `target.yaml`, with agents and 6 cores a validator, on 32 virtual cores of an AMD EPYC with no AVX-512. None had a violation, and the simulator was late in each. Times are in ms.

| | The three runs |
|---|---|
| Check p99 | 618; 1,573; 1,901 |
| In the worst 10 s | 2,200 to 5,100 |
| Wait p99 | 1,500 to 2,800 |
| Freshness p99 | 3,000 to 3,900 |
| Worst cascade: healthy; leader lost | 56 to 131; 30 to 93 |
| Messages consumed | 88 to 94% |
| Cores: validators; agents | 12.6 to 14.8, and about 10 in the calm; 2.3 to 3.0 |
| A validator's memory | 3.8 GB |

The worst spans were the leader's death at 111 s, and the next rollback at 141 s. [Where the time goes](where-the-time-goes.md) takes such a run apart, and explains the collapse above.
