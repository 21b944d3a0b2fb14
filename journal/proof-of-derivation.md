# What shows that a derived chain's block is posted

## The problem

Belay took a node's safe head for proof of a batch, and [guessed from timestamps](bugs/synced-tags.md) when a sync had set that label. The guess was mended five times, and three wrong answers were left. A review ran each on real validators, beside mock nodes:

| The node | What Belay did |
|---|---|
| synced, and the chain then posted | It finalized a block 0.8 s after its batch, which settlement then dropped. |
| synced to the head of an idle chain | It finalized a block with no batch. |
| stalled, and gave settlement's head as `current_l1`, as Base's once did | It finalized a block whose batch was dropped, after 3 s. The node's `finalized_l2` was block 0. |

## The options

| Option | Outcome |
|---|---|
| Refine the guess | A dead chain's labels are the same for ever, whether its node derived the block or synced to it. No guess ends that. |
| Count a safe head that is above the finalized one, or that `optimism_safeHeadAtL1Block` gives | The review tried it. It ended the first two cases, and cross-safe came 4 s after a restart, against none in 30 s. But that method is not in the specification, and a node may derive on top of a head that it only synced to. |
| The same, and demand that `finalized_l2` is no higher than the last credit | It needs no new call. But it rests on what a sync happens to label, and after an outage of 15 minutes it never holds again. |
| Read the batches | That is writing derivation again, as a batch lacks its blocks' hashes. |
| Ask `superroot_atTimestamp` of the first block and the last | Two calls for a batch. It misses a node that derived the first, synced, and derived the last. |
| **Ask it of every block since the last credit** | Chosen. It is one call for each block, node and validator, eight at a time. |

The reply has `required_l1`, so the credit now goes to the batch's own block. That deleted the queue of credits, their second of waiting, the signs of life before finality, and all the code for leaps and tags.

## Details that mattered

- **A replaced block's record names the original.** A walk by hash would stop there for good. The replacement is taken once `data` is there, and its super root lacks the original's output root. The specification names no JSON fields inside `super`, so Belay looks for the root's digits in it.
- **The core forgets old blocks of settlement.** A record that names one counts only if the node has finalized that block too.
- **`required_l1` is one field too.** So a credit needs `current_l1` to have reached it, and finality needs `finalized_l2`.
- **An anchor is a credit.** `init` took it from the `finalized` tag, which a sync sets.
- **Marking a block safe revives an invalid one,** so that too needs a record, of the safe head alone. What only withholds still takes the bare label.

## What it costs

- A chain with only tags, such as Arbitrum Nitro, cannot be followed. Nor can one whose nodes lack the method.
- If most nodes sync past the last credit, the chain waits until one has derived those blocks again.
- Finality waits for the node's own `finalized_l2`.
- Each reply lists every chain of the dependency set. With 120 chains on one node, one call could serve them all. That is not built.

No real node has answered the call. If a real one reports blocks that it has only synced to, Belay cannot tell.

## The first seeds

Of about 260 derived seeds from 4821000000000, three failed at 5c79f4a4.

| Seed | Broke | Cause |
|---|---|---|
| …231 | support | The world. A chain was told to drop a sound block that Belay had finalized, as no client had yet heard that level. A second model read the trace, and agreed. `toLeave` now spares such a block. |
| …212 | recovery | One validator took a chain's nodes to be "coming to blocks that are already old". [That rule is gone](current-nodes.md). |
| …154 | recovery | Not traced. The judge may time a lack after its blocks were finalized. |

Of about 400 more from 7713000000000, after the rule for current nodes, two failed.

| Seed | Broke | Cause |
|---|---|---|
| …287 | support | The world. A chain dropped a posted block, and posted it again. While that batch was in settlement's head, every simulated node named the first batch as `required_l1`, and that one was final. `derivedFrom` now names the second. |
| …084 | cascade | Not mended. A declared block whose parent was already invalid got no notice of its own in 1.3 s. Its chain owed a rebuild below it. |

## A record of a dropped batch

The first rule took an old block of settlement, whose hash the core had forgotten, on the strength of the node's `finalized_l2`. A second model broke that on real processes. A node derived a block, settlement dropped the batch, and the node came back by a sync, which sets `finalized_l2`. After an outage of 300 blocks of settlement, Belay finalized the block.
Settlement's own nodes must now show each such block under the finalized one. That takes three requests for each old block that has a batch. `TestDerived_ASyncOverTheRecordOfADroppedBatchFinalizesNothing` has the case.

That read first ran inside the poll of the safe head, whose limit is 2 s. It takes three round trips, so with settlement 0.8 s away it never ended, and the status blamed the rollup node. It now has [its own goroutine](../internal/ingest/watch/ancestors.go), and reads up to eight blocks at once. A longer limit for the poll would have let the safe head grow stale meanwhile. The test is `TestDerived_AnOldBatchIsPlacedThoughSettlementIsSlow`.
