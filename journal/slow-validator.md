# One slow validator

## The problem

A dead validator leaves the ranking in 400 ms, and costs nothing. A slow one kept its share, and nobody started on a claimed block, however long it took.
A review of de916af3 delayed one follower's packets by 150 ms (`one-slow-link-forgery.yaml`). Its slowest notice took 25.2 s, and 2.4 s with that follower dead.
Freshness p99 was 25 s, and 63% of checks were answered within a second. At peak, 50 ms on one link put cross-unsafe 24 s behind on every validator.
A slow reader, or a validator left with 0.4 of its cores, did the same. No log line or alert said so.

A fetch counts as stalled only against that validator's own recent pace, so slow becomes usual. A validator cannot see its own slowness without a comparison.

## Options

| Design | Result |
|---|---|
| A timer: anyone takes a block that is late | It was [removed before](stepping-in.md), as validators then repeat each other's work just when there is most of it. |
| The review's trial: an idle validator also reads a block that is unread after 800 ms | Slowest notice 2.9 s, freshness p99 1.8 s. Every round still waits 800 ms, and four tests that forbid repeated work fail: 4,000 blocks were started 4,177 times. |
| Each heartbeat gives a pace, and the slowest rests | Not built. Validators read different blocks from different nodes, so their paces do not compare. Nor does it bound the first round. |
| **Overtake, and rest once overtaken** | Chosen. A race over one block is the comparison. Those four tests pass unchanged. |

- **Overtaking** bounds the first round. A block is overdue after 400 ms, or 1.5 times what the overtaker itself takes. A validator overtakes only while none of its own blocks is overdue, so a cluster that is slow all over repeats nothing.
- **Resting** makes the later rounds free. Only a minority may rest, as with overload.
- **Shadowing** ends the rest. To take a share back on trial would cost every chain 400 ms at each trial. So the slow validator reads blocks that nobody waits for.
- **A distant leader hands over.** Each record makes a round trip from the leader, and with small blocks no race would show that. Statuses now echo each other's clocks. The leader's best of 16 round trips is held against the successor's worst, so equal links and bursts move no leader.
- Second readings ask a slow peer last.

## Wrong guesses

- I first kept a read time only for each chain. When every fetch went from 100 to 1,500 ms, chains that a validator had not read since still looked quick, and 240 blocks were read 288 times. The median of its last nine fetches, of any chain, made that 240.
- Overtaking hid a faulty validator. One that misreads a message waits a second for proof, and its second reading used to raise the alarm. Now another validator matched the message first, and `TestDigest_AValidatorThatFlipsBitsInvalidatesNoSoundBlock` failed. A validator that is overruled now reads both blocks again.

## Figures

On three cores of a busy machine, one run each. All were valid, with no violation.

| Workload | Worst cascade of a rollback | Freshness p50; p99 | Checks within 1 s | Validators' cores |
|---|---|---|---|---|
| `one-dead-forgery.yaml` | 1.2 s | 191; 1,302 ms | 96.5% | 1.22 |
| `one-slow-link-forgery.yaml` | 2.6 s; 3.6 s in an earlier run | 209; 1,215 ms | 95.3% | 1.04 |
| `one-slow-each-way.yaml`: a leader's link, a reader's link, a leader's CPU | 1.3 s | 247; 1,329 ms | 95.8% | 1.19 |

In the earlier run with the slow link, each rollback's first notice came in 1.2 s. The worst figures are second notices, for a block that the source chain built after its rollback, on a doomed message. Why its sequencer did so only in those runs was not traced.

### At full size, with and without

500bb4cc took turns with a build of it in which no validator overtakes or rests. The machine had 32 virtual cores of an AMD EPYC of family 25, with no AVX-512. The two workloads ran side by side:
the first on 24 cores with `--validator-cores 2`, and the second on 8. The host was busy, and took 4 to 6 cores throughout. Every run was valid. Each cell has three runs.

| | `one-slow-link-at-peak.yaml`, without | With | `one-slow-link-forgery.yaml`, without | With |
|---|---|---|---|---|
| Violations of `no-retry-for-a-slow-validator` | 350,348; 141,609; 204,797 | **61,533; 87,174; 52,306** | 7,398; 18,166; 18,540 | none |
| Violations of *cascade* and *recovery* | 252, 152, 360 | none | 31, 41, 28 | none |
| Worst cascade of a rollback, s | 1.3, 18.3, 1.9 | 1.3, 1.2, 1.2 | 1.2, 22.5, 6.4 | 3.4, 3.4, 3.3 |
| Worst of a forgery, s | | | 28.2, 25.1, 20.2 | 2.6, 2.5, 2.4 |
| Freshness p99, s | 21.1, 23.8, 15.5 | 6.3, 8.6, 6.7 | 17.5, 19.7, 22.2 | 1.2, 1.4, 1.1 |
| Check p99 while the link is slow, s | 10.6, 9.7, 10.2 | 5.2, 5.9, 6.9 | 10.7, 10.5, 10.3 | 1.2, 1.2, 1.1 |
| Check p99 at other times, s | 6.4, 2.3, 2.9 | 0.9, 4.0, 2.1 | 1.2, 1.1, 1.1 | 1.3, 1.2, 1.1 |
| Checks within 1 s, % | 66, 74, 73 | 85, 81, 87 | 60, 60, 66 | 95, 95, 96 |
| Validators' cores | 3.2, 3.2, 3.1 | 3.1, 3.1, 3.1 | 1.7, 1.5, 1.5 | 1.6, 1.6, 1.5 |
| The simulator was late | yes, yes, no | yes, yes, no | no | no, yes, no |

**At peak the promise is still broken,** in all three runs, and in the one where the simulator was on time. There the first retries came at 66 s, 6 s after the link slowed to 50 ms, and before the rollback.
In the other two they came at 35 s, with 10 ms. The cause was not traced. No run with that validator dead was made, to show whether two validators of 2 cores carry this load on this machine.

### At peak, with 2 cores and with 4

The question was whether two healthy validators of 2 cores can carry this load at all. 1f2f044d ran `one-slow-link-at-peak.yaml` six times, with `--validator-cores` 4 and 2 in turn.
It had 16 of 32 virtual cores of an AMD EPYC of family 25, with no AVX-512. [A shortened `real-peak.yaml`](quick-simulator.md#looking-for-the-two-violations-again) ran on the others.
Every run was valid. **The host was busy, and only the first column's simulator was on time.** *Stolen* is the mean number of the 32 cores that waited for the host's.
A wait is the worst second's `wait_p99`, and cores are means over 5 s.

| Cores a validator | 2 | 2 | 2 | 4 | 4 | 4 |
|---|---|---|---|---|---|---|
| Stolen cores | 1.6 | 11.5 | 13.6 | 2.5 | 4.2 | 10.8 |
| Violations of `no-retry-for-a-slow-validator` | **22,119** | **198,782** | **329,005** | none | none | **6,723** |
| The first one listed, s | 71 | 35 | 35 | | | 40 |
| Other violations | none | **1 `chain-told`, 2 `fall-reported`, 2 `agrees-with-truth`** | **1,404 `keeps-up`, 2 `agrees-with-truth`** | none | none | none |
| Freshness p50; p99, s | 1.0; 4.3 | 3.0; 18.0 | 4.7; 49.2 | 0.4; 1.0 | 0.5; 1.1 | 0.6; 2.9 |
| Wait from 10 to 20 s: a rollback, with validator-2 dead, s | 3.0 | 11.6 | 12.1 | 1.2 | 1.3 | 1.2 |
| From 65 to 75 s: as deep a rollback, with it slow | 4.4 | 11.7 | 12.1 | 1.2 | 1.2 | 1.3 |
| From 95 to 105 s: a deeper one, with it slow | 5.4 | 11.9 | 12.0 | 1.4 | 1.4 | 4.3 |
| The most cores that a healthy validator used in those three spans | 1.5, 1.7, 1.7 | 1.2, 1.3, 1.5 | 1.2, 1.2, 1.3 | 1.8, 1.8, 2.3 | 1.8, 2.1, 2.2 | 2.0, 2.1, 2.1 |

What this shows:

- **The slow validator rests promptly.** In the three quieter runs, validator-2 logged that it was slow 0.6 to 0.9 s after each slowing, at 30 and 60 s. Through the 50 ms delay it never
  called itself recovered, and used about 0.4 core. Nobody logged a hand-over of the leadership during those workloads.
- **The other two need about 2 cores each after a rollback, or more.** Given 4, they used up to 2.3, and kept the promise in both quieter runs. Given 2, the first violation came 2 s after a rollback,
  10 s into validator-2's rest. With that validator dead, waits also rose, to 3.0 s. So a shortage of cores is the likely main cause. **With the stated 2 cores the workload still fails.**
- **In a starved cluster, healthy validators call themselves slow.** With 11 to 14 cores stolen, validators of 2 cores were far behind by 15 s, before any link was slow, and stayed so for 100 s or more.
  Validators 0 and 1 each logged that they were slow three to six times, while validator-2 did not from 60 s until 94 s in one run, and 113 s in the other.
  One healthy validator did so once in the quiet run with 2 cores, at 111 s, and once in the busy run with 4.

What it does not show:

- That a slow validator costs no more than a dead one. The wait was 4.4 s against 3.0, in one run, at different moments. Blocks that were read twice were not counted, and no profile was taken.
- Whether resting the wrong validator prolongs a collapse, or only follows from it.
- Why *cascade* broke in one starved run. Chain 0 was not told to rebuild for 29 s after its block fell at 70 s, and at 91 s validator-2 reported a fallen block as live, at level `none`.
  That was not traced, and the runs' folders were not kept.
- What happens on a quiet host, or with AVX-512. The next run should be on a quiet host, with 2 cores, and take turns with a copy of the workload that kills validator-2 wherever this one slows it.

### At peak, on a quiet host

534c348d ran `one-slow-link-at-peak.yaml` once with `--validator-cores 2`, on 16 cores of a quiet virtual AMD EPYC of family 25, with no AVX-512. The host took 2 core-seconds. The run was valid, and the simulator on time.

**It broke `no-retry-for-a-slow-validator` 25 times.** The first came at 98.8 s, 3.8 s after the last rollback. Both healthy validators said retry, `below-level`, of block 48 of chain 0. The cause was not traced.
The check p99 was 17.5 ms while the link was slow, and 8.7 ms otherwise. Of all checks, 99.1% were answered within 1 s, and 93.6% in the worst 10 s. Cascades took 1.2 s, and the freshness p99 was 1.3 s.

f62500d0 then ran it once with 4 cores a validator, on 20 cores of a quiet machine. **It was valid, with no violation.** The check p99 was 10.5 ms while the link was slow, and the freshness p99 0.8 s.
The lighter `one-slow-link-forgery.yaml` and `one-slow-each-way.yaml` held too.

So the likely cause is a lack of cores. The last rollback is five blocks deep, and every chain consumes from every other. Up to 10 s of traffic, or about a million logs, is then built again at once,
and the two healthy validators must read it within a second, beside the new blocks. The promise holds only while the others can carry the load. No profile of that second was taken.

## Limits

- A block that takes a healthy validator over 670 ms to fetch is overtaken more than a second late, until the slow validator has lost one race. The alternative asks a slow node for every such block twice.
- A validator that fetches quickly and compares slowly is overtaken in every round, but does not rest, and no alert names it.
- A node that once answered within 2 ms keeps a small receive window. That now slows only the validator whose link has changed.
