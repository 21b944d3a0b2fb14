# Trying to break the rules for current nodes, siblings, derivation and activation

A second model, which wrote none of these cures, played [its own stories](experiments/breaking-current-nodes.patch) at 564ecc31. The validators were real processes, and the nodes were mocks. There was no load. Most cases ran once.

## Wrong answers

**A sync finalizes a block whose batch was dropped.** A rollup node derives A1, and goes down. Settlement drops the batch, and finalizes 300 more blocks. The node comes back by a sync, and still has its record of A1. Belay finalized A1 within a second, in three runs of three. In one of them the validator never stopped, and had itself reported the reorganization. With 20 blocks, or with no sync, the rule held.

By reading, the cause is in [`derivedBy`](../internal/verdict/credit.go). A record that names a forgotten block of settlement counts if it is under `finalized_l2`, and a sync sets that field. The mock keeps old records through a sync. Nobody has seen whether a real node does.

**Replicas that go back by way of a sibling undo a sound block.** Two nodes of three stay on a sibling of A1, while the chain keeps A2 and builds on it. A2's consumer fell after 6.2 to 6.4 s, in four runs of four. In two, the third node was marked as the sequencer's. 12f1ce31 does the same.

By reading, [`lingersOnSibling`](../internal/verdict/doubt.go) counts any `agree` nodes, where a plain low head counts only the sequencer's. This is within the premises only if a replica that rewinds so is faulty, and not lying.

**One voter of 12f1ce31 keeps its bug.** Two voters of three were upgraded, and settlement's nodes trailed steadily by 5 s. A posted block and its consumer fell, and all three voters gave the notice. The logs do not say who proposed it. With 2.5 s nothing fell. So the cure can be relied on only once every voter has it.

## What held

| Rule | Cases | 12f1ce31 |
|---|---|---|
| Derivation | Settlement drops a credited batch, beside a sync, a sync and a restart, or a wrong `finalized_l2`. The chain then posts again. | Not run |
| An unread batch | The head is low for 13 s, while the rollup node has read half of the batch's block, is behind it, or has reset. | Not run |
| Activation | Only `optimism_rollupConfig` is refused, from the start, or as the fork is moved earlier. The fork is put off 1.1 s before its date, and the validator is killed. | Not run |
| A rollup's node | It begins to trail by 1.2, 2.7, 5.5, 7.5 or 12 s. No sound consumer fell, and no dropped log was valid after 10 s. | Not run |
| Settlement's nodes | They trail steadily by 2.5 or 5 s, or freeze, beside three new voters, one of which may be paused. | The posted block fell at 2.5 and 5 s. |
| A replica's low head | Two unmarked nodes of three go back for 12 s. | The consumer fell after 9.2 s. |
| Siblings | Two in turn, back and forth, a gap, a kill, a pause, a batch of the target, and a derived chain's safe target. | The target fell after 1.1 s, in the two cases run. |
| The early reading of settlement | Settlement's node hangs. The chain goes back, posts the target, and then builds on the sibling. | Not run |

## Not reached

No clock was stopped or set wrong, so [that rule](current-nodes.md) was only read. No restore was tried, nor a replaced block's record, nor a fork that moves during an upgrade.

## Wrong guesses

- A fork that was put off 0.1 s before its date seemed to leave a log valid. But the mock rounds timestamps up, so the chain had already passed the fork.
- A batch that lands just as settlement's nodes begin to trail proves little: 12f1ce31 passes that too. They must have trailed for a while.
- A cluster that was founded by two new voters and an old one took rules 4 at once, and the old voter stopped. The story now founds it with three old ones.
