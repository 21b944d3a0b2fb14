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
