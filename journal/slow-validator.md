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
- Overtaking hid a faulty validator. One that misreads a message waits a second for proof, and its second reading used to raise the alarm. Now another validator matched the message first, and `TestDigest_AValidatorThatFlipsBitsFellsNoSoundBlock` failed. A validator that is overruled now reads both blocks again.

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

## Limits

- A block that takes a healthy validator over 670 ms to fetch is overtaken more than a second late, until the slow validator has lost one race. The alternative asks a slow node for every such block twice.
- A validator that fetches quickly and compares slowly is overtaken in every round, but does not rest, and no alert names it.
- A node that once answered within 2 ms keeps a small receive window. That now slows only the validator whose link has changed.
