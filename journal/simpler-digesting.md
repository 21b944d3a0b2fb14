# Simpler digesting

## The problem

`ingest/digest` and `ingest/batcher` had gained a mechanism or a timer for each thing that went wrong. The aim was 450 lines fewer, a third fewer timers
and half the long conditions, with no promise weakened. **The lines missed that by far.** These counts leave out tests.

| | 1d54cbf | Now |
|---|---|---|
| Lines | 2,058 | 1,924 |
| Lines that name a duration | 29 | 19 |
| Lines with three or more `&&` or `\|\|` | 12 | 2 |

About 40 of the present lines are [three cures](#cures-that-came-with-it) that were added meanwhile. Five of the ten long conditions went with their mechanism, and the other five were only split or given a name.
Two durations are now multiples of another: a resting validator's 2 s are two more turns, and the 100 ms that one plan may count are four paces.

## What went

| What | Why that is safe |
|---|---|
| The batcher's goroutines. | Whoever submits while an append may begin makes it, for all who wait. There are still two at once. |
| The loop for declarations, with its prompt and two timers. | The planner's loop wakes at the same moments. A declaration now waits 300 ms for its links, as a digest does, and not 250. |
| The list of fetches, and a second context for each task. | A fetch watches itself. |
| A queue's count of its fetches, and a second way to count large ones. | Each plan counts both, in one way for a chain and for all. |
| The mark on a block that failed before it was agreed. | A block that fails off the branch is dropped, and taken in afresh if it joins. |
| The 30 s life of a block that only one node has shown. | There is one for each chain, and it ends when the agreed head moves. On a chain that has stopped, one made-up block can now stay in memory. |
| A pause that grew with the cost of a failure. | A chain could keep its four fetches busy anyway, with 128 bad blocks. The pause still doubles up to 2 s. |
| `lack.go`, with three timers and the source's block time. | A block is passed on 3 s after it was seen, if an absence is still unproven here. That was 1.25 s and the source's block time, and 250 ms for each further validator. It only decides who else tries. |
| Sorting a block's messages by source. | They are compared in their order, and not copied. Of several wrong messages, a refutation may now name another. |
| The audit's own way to a third reading, and its own name for a block. | It reads again as a refutation does. |
| The audit's alarm for a digest that counts other logs than its block has. | It repaired nothing and had no test. Other logs give other fingerprints, which the audit still finds. A wrong count alone now goes unnoticed. |
| `belay_digests_started_total`. | No alert, dashboard or document used it. `belay_digest_logs_total` shows repeated work. |

## What stayed

I weighed these by reading, and built none of them.

- **The timer for a block that nobody claims**, and the excuses that hold it back. With one order of all members it would not be needed. But a dead validator's share would then go to one other, and one that is alive and does nothing would stop a chain.
- **Fetching at first sight**, and **reading a large block that has fallen.** They are there for speed: [declared links](declared-links.md) has the second's reason.
- **`fallen.go`.** `Compare` also finds the fallen block that had a log, but only once its replacement has been digested, and a chain can withhold that.
- **Two kinds of turn.** With one, a chain's lowest forgery would wait behind the second readings of thousands above it.
- **`refill.go`.** Checks would fetch what it fetches, but each would first get retry.

## Cures that came with it

A second round of attacks found three faults here. [The list of bugs](bugs-found.md) names their tests.

- A block's parent is now checked at each look, since a batch can move the block after it was read.
- A full queue still reads each later block once. A circle of 4,101 blocks was then reported after 11 s on a busy machine, counted from before the first was read, where it had not been after 40 s.
- A source's second reading ends after 5 s if that chain is abandoned. Blocks far ahead take turns for it, so each of those can cost 5 s.

## Speed

This is a 40 s cut of `peak.yaml`, with 20,000 messages and 2,000 checks a second and two rollbacks. The two builds ran in turn on one machine of 32 cores, whose load from other work was 50 to 84.
So the figures show only that nothing got much worse. All six runs were valid, with no violation. Nothing was run at ten times the load, or with 1,200 chains.

| | 1d54cbf | Simplified |
|---|---|---|
| Freshness p50, ms | 290, 265, 250 | 287, 317, 195 |
| Freshness p99, ms | 1,215, 808, 682 | 776, 901, 682 |
| Worst cascade, ms | 235, 174, 175 | 187, 179, 176 |
| Cores, all validators | 1.75, 1.92, 2.29 | 1.88, 1.94, 2.29 |
| Memory of one, MB | 239, 243, 242 | 259, 253, 248 |

## The simulation

400 seeds had no violation, before and after. 1,200 more, under a judge that had since become stricter, had two: a chain that rewound under its own batch was not told of its lowest doomed block.
With only that fault, 300 seeds had 8 such violations, and 6 with the earlier digester in its place. So these changes are not the cause.
