# Trying to break derived chains

We followed [the manual](../docs/using/derived-chains.md) with the real commands, against Meridian's nodes and a stand-in for op-node, and then wrote stories against a real validator.

## An abandon finalized blocks that had no final batch

An abandon credited all that was safe to settlement's agreed head, and an abandoned chain needs no `StillSafe`. So that was a second way to finalize, with none of the gate's evidence. Three stories each got a wrong finalized head:

| The chain's nodes | Settlement |
|---|---|
| Had called the block safe, and taken that back | Dropped the batch before Belay saw its block |
| Called it safe, rightly | Had nodes that were frozen below the batch, on a block that became final |
| Had frozen while they called it safe | Dropped the batch |

Now an abandon credits nothing. It leaves those blocks in doubt, as it does blocks that have lost their batch, and the gate credits or fells them.
A dead chain cannot repeat its word, so its last replies count, if they began to call the block safe since the last reorganization.
Rolling back all that has no credit would be simpler. But with only the tag, that loses what became safe in the last block of settlement, and leaves its safe consumers invalid.

One gap is left. Nodes with only the tag may derive a block from a block of settlement that Belay never sees, and die before they notice that it is gone.

## A restore felled a finalized block

The backup held a block invalid. The lost log had judged it afresh and finalized it, with a consumer on a chain that is not derived.
The restored cluster refuted that consumer, for ever, before it came to judge the source afresh. It also showed lower finalized heads.

Now nothing is refuted by such a block until the chain's goal is known, and the goal makes the block live. The usual rules of a restore then apply. The price is a second notice for a block that fails again.

## A block that would fail was live

The gate judged a safe block afresh unless a message was *seen* to fail. None is seen to while its source is invalid, or receipts are late, or a validator has just started.
Now every log must be found first. One in another chain's invalid block counts only if that chain passes the same test, as rings come back together.
A new safe head on top of the block used to revive it too, past that test. It no longer does.
The blocks on top come back untested, so none is shown live until it is cross-unsafe.

## A frozen safe head counted once the node thawed

The gate demanded a safe head and a new block, in either order. A node that thawed gave the new block first, and its last safe head was still the frozen one.
The simulation got a cross-safe block with no batch that way, and a story a finalized one. The safe head must now be read after the sign of life, which costs at most one poll.

## The commands

`init` took an activation time in milliseconds, an op-node of another settlement, and a node with no `safe` tag. It did not print activation times, which cannot change.
It refused a dependency set with a byte-order mark, or a quoted time. `belay nodes` could not add an op-node, though a second execution node needs one. All are mended. TOML is still refused.

## What held

- A lone node that came back on an old branch, above and below finalized.
- One op-node of three that named block 2^63.
- Blocks judged afresh in a chain of three and in a ring, across a restart, after a readmit, an announcement, a false declaration and a rival, and with a source that was final first.
- A derived chain between two that post to the inbox.
- Restores from backups in which the block was rolled back, left as told, or since un-posted.

## Since closed: an abandon and a retirement stood in for the nodes

Two wrong answers were left, with one cause. An operator's word that a chain is dead was taken for the word that only its nodes can give.

| The wrong answer | The rule now |
|---|---|
| An abandon lifted the need for `StillSafe`, and let a dead node's last `safe` tag earn a credit. If that batch was in a dropped block of settlement that Belay never saw, a block with no batch was finalized. | A credit says whether it is *traced*: the nodes had named only agreed blocks of settlement. Only a traced credit does without their second word. |
| A retirement ended the wait for the goal after a restore. Consumers that the lost log had finalized then fell, and the chain showed a lower finalized head. | That special case is deleted. The consumers wait for a void. |

A third showed while we wrote the first test. A validator that had restarted, or was cut off before the block became safe, read its own ignorance as the nodes taking the block back, and rolled it back.
A node now takes back only what it had said, or by a fresh reply.

Refusing a retirement that would undo a block was the other option for the second. It fails for consumers that are digested after the retirement, as they are while their chains catch up.

The price is that a dead chain with only the tag holds up its consumers' finality until an operator acts. The simulation's operator voids the block that the status names.
The tests are `TestDerived_AnAbandonFinalizesNothingThatOnlyTheTagHasCalledSafe`, `TestDerived_AnAbandonNeitherPostsNorUndoesWhatOnlyTheTagHasCalledSafe` and `TestDerived_RetiringADeadChainAfterARestoreUndoesNoConsumer`.
