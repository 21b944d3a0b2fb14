# The last promise check

A model that wrote none of Belay's code listed the promises afresh, and held recorded runs to them with [the strict check](../meridian/strict/README.md).
It added P88 to P93 to [the list](../meridian/strict/promises-checked.md), and runs and rules for P79 to P90. It widened no rule.

**At 492c4c01 it found no wrong answer and no lost data. Thirteen of 108 runs broke promises of time.**

## The whole check

`make promises` began at the seed 730275400, with de916af3 as the former release. It took 24 minutes on 22 cores, with simulated seeds beside it at a low priority.
The strict rules held 32 million answers against the chains' own record.

| Outcome | Promises |
|---|---|
| Held: 77 | P1 to P3, P5 to P8, P11 to P19, P22, P24 to P34, P36, P37, P39 to P44, P46, P47, P49 to P52, P54 to P69, P71, P72, P74 to P90 |
| Broken by Belay | P4 and P48; P20, P21 and P23; P10; P45. P70 and P73 count the same runs whole. |
| Broken on crowded cores, and held in a replay | P9, P35 and P38, which share one rule; P53 |
| Not examined | P91 to P93, and [some clauses of others](../meridian/strict/README.md#what-it-does-not-examine) |

A replay has the same seed, and was made once. The first three below shared the 22 cores only with each other.

| Run | Broke | Cause | Its replay |
|---|---|---|---|
| `disks-retired-chain` | P38: 27.5 s to read 4,000 blocks | Starved cores, as in E5. The scene itself made no block for 7.8 s. | Held |
| `isolation` | P53: sequencers' p99 was 51 and 52 ms in two floods | Probably the full cores: it was 25 ms even outside the floods. | Held |
| `five` | P45, once | Belay's. A forged log got retry 5 ms before its chain's nodes counted as frozen. That is the price of never saying invalid just after. It is in E5, with no marked test. | Held |
| `peak-all-faults`, on the stream | P45, once. Its p99 was 19.6 ms. | Belay's. Four forged checks took 1.0 s, just as a replica died and settlement made a block. From the code, a round's second wait is for all nodes, until the dead one is overdue. It is in E5, with no marked test. | None |
| `peak-all-faults`, in JSON | P10: 73 ms | Two other workloads ran beside it. | Alone its p99 was 32 ms. It broke P45 24 times, at the same moment as the stream's run, as a whole batch waited. |
| `peak-faults` | P10: 73 ms | Belay's: it ran alone. After every voter was down for 3 s, the p99 was 2.4 s until they had caught up. It is in E5. | None |
| `conflict`, `conflict-young`, `conflict-missed-slot`, `restart-conflict` | P21: up to 11.9 s | Belay's, and marked: C-slow-settlement | None |
| `low-head-restart`, `low-head-node-restart` | P4, P48: 20 and 22 s | Belay's, and marked: C-restart | None |
| `low-head-slow-receipts` | P4, P48: 11.7 s | Belay's, and marked: C-slow-receipts | None |

[Known issues](../docs/guarantees/known-issues.md) has those entries. In `five`, which is far below peak and so does not count for P10, the p99 was 129 ms, and 80 ms in the replay. Its voters all fail at once too.

The rules caught their planted lies in 75 cases, and missed in 26. The check had planted none in the records of `features-N` and `stock-N`. `strict plant` on those two records caught all 26.
The whole check now includes them, and has not been run since.

## At the target

`target-faults` ran three times [on separate machines](target-on-machines.md), at b082eee8 or one cure later. It was not run at 492c4c01. The records are gone, so no breach could be traced.

| Checks | The strict rules | Meridian's judge | Check p99 |
|---|---|---|---|
| On the stream | No rule broke. That output was read only by the model that made the run. | P45: 1.9 million retries. P38, at one validator. | 40 s |
| In JSON. The run was not valid, as only 89% were offered. | All held, over 19 million answers. | P45: 0.6 million retries | 67 s |
| On the stream, with the later cure | All held, over 24 million answers. Chains were told within 0.3 s. | P45: 1.4 million retries | 40 s |

So no wrong answer was found there, but Belay did not keep up with that load through those faults.

## The trials before it

These shared 32 cores with a run queue of 300 to 600. A scene then took 1.3 cores, where the check allows it 0.7.

| Commit | First seed | Cores | Runs | Held |
|---|---|---|---|---|
| f62500d0 | 690098070 | 8 | Meridian's workloads, chaos, storms, operations, and four others | 28 of 34 |
| 709744cc, or just before, with the new runs | 478168829 | 8 | The scenes that `make scenes` leaves out, `probes` and `readme` | 24 of 31 |
| the same | the same | 8 | `oversize`, `many-notices`, `unsent` and `exposure`, with no other run on those cores | 4 of 4 |
| aaddfc96 | 690098080 | 16 | The three at peak | 0 of 3 |

| Run | Broke | Whose | What the record shows |
|---|---|---|---|
| `words-690098072` | P8, P60, once | Belay's | A flapping chain went back to a block. A call sent 2 ms later got `rolled-back`, as `belay_block` went by a reading from before the call. It now asks the nodes again. |
| `storm-690098075` | P23: 11.7 s | Belay's | A chain left a posted block while settlement's node was dead. Belay waited for the first block after that node's return. It is now part of C-slow-settlement. |
| `peak-faults`, twice | P10: 1,006 and 516 ms | Belay's, and the machine's | Every voter was down for 3 s. The checks that had piled up took 4 to 5 s more to answer, with many replies of `overloaded`. It is now part of E5. |
| `peak-all-faults` | P10: 54 ms on the stream, and 189 ms in JSON | Not known | The simulator itself submitted checks 10 and 14 ms late at the p99. |
| `validators-690098070` | P38 | The machine's | One round of blocks took 1.4 s to reach cross-unsafe. Statuses then took about 100 ms, and the simulator was 43 ms late at the p99. |
| `oversize`, `many-notices` | P38, P55, P65 | The machine's | The scene itself made no blocks for 18 s, so its chains froze. |
| `unsent` | P72: 362 ms | The machine's | A tenth of the statuses that showed a change took over 200 ms. |
| `exposure` | P38 | The machine's | The scene's questions took so long that its chains, which wait for them, froze. |
| `operations-478168832` | P8, where to rebuild | The checker's | After a restore, a chain was sent to its settled head, which the next notice found invalid. [That is right, and was known](test-runs-to-de916af3.md#upheavals). |
| `storm-690098070` | P8, a notice for a doubt, twice | The checker's | It took a paused chain's obeying for a low head. And it took a block for a late consumer, though its source's branch had since been posted. Both notices were right. |
| `finality-contradicted` | P26: no halt | The scene's | Belay's finalized heads were those of the block at the fork, so it had not seen the dropped blocks as final. Finality often moves two blocks at once there. The scene now waits for Belay to see that. Only the findings were kept, so this is inferred. |
| `stock-N`, twice | P90 | The new rule's, and a document's | Just after its start, an agent lets through heights that it may already have released. The agent's page and the rule now say so. |

Eight further runs served to write the new scenes. They broke P90 as above, and timed rules while they ran at a low priority. One broke P6, as the scene itself forged in a halt.

The checker kept its sets of chains in 64 bits, so it could not have judged the target. It now takes 255 chains, and searches fewer links. On two records it gives the same counts as before.
`target-faults` was tried on 8 cores, with 40,000 messages and 20,000 checks a second. The checker took 2 minutes and 1.4 GB, and found nothing.
Meridian's judge failed that run for 37 retries beside a dead replica. Those that it listed were `overloaded`, and blocks were built 724 ms late at the p99.
