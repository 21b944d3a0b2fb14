# A stock chain's cascade, through its real agent

**The problem.** In `stock-peak.yaml` a rollback took up to 4 notices, and 600 ms after its proof. The sequencers declared no links, so each consumer fell only once its receipts were read. They also sealed blocks that the gate had warned of.

## The trial

A reviewing model changed only the simulator, at a quarter of the load. Each row has six rollbacks, and 100 ms of each was the wait for the rival.

| Simulated sequencers | Cascade, ms | Notices | Doomed blocks |
|---|---|---|---|
| Unchanged | 562–1,257 | 2–5 | 6 |
| Declare at once | 165–284 | 1–2 | 5 |
| Also heed the gate's warning | 159–223 | 1 | 0 |

The real agent declared only after an `eth_getLogs` of the whole block, which takes a node about as long as a validator's own reading. It did not hold a block for its own branch.

## The design

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What shows a link? | The highest block in the access lists, if its transaction's receipt has the log. Otherwise the next, for up to 8 receipts. | The access lists alone: a transaction may name what it never consumes, and a false link makes a sound block fall for ever. |
| How many messages are declared? | None, so a notice lists the block as uncounted. | The access lists' count: `messagesLost` could then be too high. |
| Which port gives the receipt? | The node's ordinary one. | The Engine API's, which need not serve it. |
| How long is a block held? | Until 1.5 s after its timestamp. | 1.5 s for each block: a lasting doubt would leave a quick chain ever further behind. |

Eight transactions that revert can hide a link. That costs a second notice, as before.

Meridian had no Engine API, so nothing had been timed through the agent. [It now has one](../meridian/README.md#agents), with its limits listed there.

## Measured

*After*, and the first run here, had `engine_api`. That workload is now `stock-peak-sealed.yaml`, and `stock-peak.yaml` is as *before*.

In 66 s of `stock-peak.yaml` on 16 cores of a busy Xeon, each of three rollbacks took one notice. The two deep ones took 1,092 and 1,094 ms from the rival, of which the proof is 1,050.

These are three alternate runs of its first 70 s, on 16 quiet cores of a virtual EPYC, with 3 for each validator. All were valid, with no violation. *Before* is a8bceb42.
*After* also has the gate's quicker fall of rivals that were shown before the notice, which was not timed apart here.

| | Before | After |
|---|---|---|
| Deep rollbacks, from the rival, ms | 3,924 to 5,331 | 1,088 to 1,091 |
| Their notices | 2 | 1 |
| A rollback of one block, which waits for its rival's child, ms | 1,789 to 1,809 | 1,659 to 1,796 |
| Blocks built on doomed messages | 6, 4, 5 | 3, 3, 2 |
| Check p99, ms | 467, 516, 689 | 30, 24, 548 |
| The median second's check p99, ms | 15 to 16 | 16 |
| Messages consumed | 100%, 100%, 99.1% | 97.4%, 98.6%, 91.6% |
| The agents' cores | 0.4 | 2.1 |

**The aim of 12 ms for a check is missed.** In the Xeon's run, most slow checks waited for a proof: a dropped log is owed invalid after 1 s, and its notice takes 1.2 s, or 1.9 s for a childless rival. The run with 548 ms was not traced.

**Sealing through an agent has a cost that had not been seen.** It took 1.7 cores for 40,000 messages a second, which was not profiled. And one message that gets `retry/unconfirmed` for an eighth of a block time still empties its whole block, as four did in the Xeon's run.
To leave out only that transaction, as for one that is too young, is the next thing to try. Holding a block was not timed by itself.

## Resuming at peak

In one run of 56 s of `real-peak.yaml` with agents, on 16 cores of the Xeon, the worst resume was 264 ms, where 825 had been recorded. Nothing was changed for it.
Chains rewound within 12 ms and published 100 to 158 ms after the rollback, of which 100 are the simulator's own delay. Status showed those blocks cross-unsafe 50 to 130 ms later.
