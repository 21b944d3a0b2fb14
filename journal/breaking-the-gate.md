# Trying to break the doubts, the calls and the slow validator

The cures in [doubts.md](doubts.md), [providers.md](providers.md), [numbered-announcements.md](numbered-announcements.md) and [strict-calls.md](strict-calls.md) were tried by a model that had not written them,
with real validators and mock nodes. Restarts and pauses of validators found nothing. Most finds came from how a node *leaves* a doubt, or from one node being a little slower than another.

## What broke

| The event | What happened | Now |
|---|---|---|
| Settlement's provider says 402, "quota exceeded", or "rate limit" in a body that is not JSON-RPC | A posted block's consumer fell in 4.2 s | These count as too many |
| Each 429 takes 1.5 or 1.9 s | The same, in 9.9 or 7.8 s | The node stays reached between refusals |
| A frozen source catches up block by block | Its first new block felled a late consumer of its third | The consumer waits for its own block or timestamp |
| A node leaves an old branch, or a sibling, by way of the common ancestor | The sound branch fell in 0.1 s | The 8 s begin when the doubt ends |
| The sequencer rewinds and builds nothing, with its replicas on the sibling | `rebuildOn` fell in 10.1 s | The rebuild stays owed |
| Replicas trail a rebuild, and answer 300 ms before the sequencer's node | The new block's consumer fell in 1.3 s | That node's last reply counts |
| An announcement has the number 2^64-1 | The chain could never announce again | It is refused |

The probe of trailing replicas passed at first, and failed only when it was repeated. The delay was added to make that race certain.

A fixed ceiling on numbers would only move the last one. A bound on every step would refuse clocks as numbers, and a client that is ahead of a restored cluster. So steps are bounded only above 2^63.

## What still gives a false notice

In each of these the node counts as lying, or as unreached.

- A chain's only node freezes on an invalid block, with no block time set, while the chain rebuilds the same log. The log's consumer falls in 1.1 s.
- With a block time it stands, unless the node then thaws onto one more block of the invalid branch.
- Every 429 of settlement's only node takes 3 s. The poll has given up by then, so no refusal is seen. A [later trial](seeds-after-the-doubts.md#three-questions-about-the-gate) held at 3 s, and failed at 4.5 s.

## What held

- Three voters, with three nodes for each of two chains and for settlement. During each doubt one voter was paused for 3 s, another was killed, and then all were. The doubts were a 429 beside a dead node, a restart of 1.1 s,
  a sibling of an unposted and of a final block, an old branch, a late consumer, and a final batch whose header nobody served.
- A 429 with `Retry-After`, after 0.6 or 0.9 s, on five calls in six, or only on ancestors, receipts, batches or the finalized tag.
- The Go client was given up 1 to 900 ms into an announcement, also with a copy waiting at a paused voter. A new client got `rolled-back` each time, and the blocks later returned and stood.
- Strangers, with no key or an unknown one, caused at most 27 polls a second by each of ten kinds of call. The idle rate was 10.
- `belay_undone` refuses a notice that a restore lost.
- Once a declared source that arrives on an invalid block counted as undone, the core agreed with its model in 44,000 histories. It also passed 6,000 each for causes and for order, and at least 2800 with restores.

## A slow validator

Meridian ran each once, for 44 s, with 4 chains of 1 s blocks, 300 messages a second, three forgeries and three rollbacks. No run had a violation. The machine was too busy to say anything of the checks' p99.

| The fault | Worst rollback | Worst forgery |
|---|---|---|
| The leader is dead | 1.7 s | 2.4 s |
| Its link takes 200 ms | 1.6 s | 2.4 s |
| A follower's takes 800 ms | 1.7 s | 2.4 s |
| The leader loses 90% or 98% of its CPU | 1.7 s, 1.9 s | 2.6 s, 2.5 s |
| Its syncs take 300 ms or 2 s | 1.6 s, 1.8 s | 2.2 s, 2.5 s |
| A reader's link takes 400 or 950 ms | 1.7 s, 1.9 s | 2.5 s, 2.6 s |

These are the times in the runner's log, which prints a notice up to 0.5 s late. With no cascades, and a slow link at the leader or at a reader, the worst freshness was 507 ms.
It was 437 ms when two voters were slowed in turn, and the third was then killed.
