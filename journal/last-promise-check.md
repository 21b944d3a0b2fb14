# The last promise check

A model that wrote none of Belay's code listed the promises afresh, and held recorded runs to them with [the strict check](../meridian/strict/README.md).
It added P88 to P93 to [the list](../docs/promises-checked.md), and runs and rules for P79 to P90. It widened no rule.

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
| `words-690098072` | P8, P60, once | Belay's | A flapping chain went back to a block. A call sent 2 ms later got `rolled-back`, as `belay_block` went by a reading from before the call. |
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
