# Derived chains

No real rollup emits `BatchPosted`. Its nodes read settlement, and call blocks safe. [The manual](../docs/using/derived-chains.md) says what Belay makes of that.

## One way to finalize

We could have copied the nodes' `safe` and `finalized` tags into the heads. That would be a second way to finalize, with its own
reorganizations and restores. Instead the record `Safe` becomes a batch in a settlement block, and all the rest is the old code.

## Which settlement block

This section is the first design. [The credit now goes to the block that the node's record names.](proof-of-derivation.md)

The credit must be no earlier than the batch. `current_l1` looks right and is not: it may trail the safe head's origin, and the tag has nothing like it.
So the credit goes to settlement's head, read *afterwards*.

That is still wrong if settlement has just dropped the batch, and the nodes have yet to notice. Two things cover it.
The nodes are asked again after settlement is read. And finality needs `StillSafe`: their word once more, after the credit is final.
Requiring their `finalized` tag would be simpler, but a chain need only have `safe`.

## What unposted can mean

For other chains, a rollback first reads settlement, to see that the block has no batch. Here Belay cannot read batches, and the safe head trails them.

| Option | Verdict |
|---|---|
| Wait until `current_l1` passes settlement's head | Sound, but a stock node trails by four blocks, 48 s. The cascade has 10. |
| A block that is not safe is unposted | Wrong during a reset, when nothing is safe. |
| `agree` nodes, asked 1 s late, do not call it safe, and report no less than before | Chosen. It is also the definition of posted, so it is exact. |

A batch may still be on its way. The rollback was true when it was told, and the block returns when it is safe. Its consumers on derived chains are then judged afresh.
A rival needs no such word, as it un-posts a block anyway.

## Judging afresh

The first version revived a block whenever the remembered safe head was above it. Under Meridian's chaos, one rollback gave five notices, as the chain had long replaced that block.
Now `Afresh` is a record. It needs the nodes to show the block still, and something to have changed that could change the verdict. So a forged block gets one notice.

Meridian then saw a block live for a second whose log had never reappeared, as only a live block is digested. So each validator now compares its messages first.
That rehearsal can only hold its own gate back. Making it the judgment would have been a second way to reach cross-unsafe.

## What the simulation found

Seeds from 1000000000000 draw derived chains.

- A validator cut off from a chain said cross-safe 13 s after a rival had un-posted the block. Such an answer now needs the chain heard.
- A forced abandon rolled back blocks that were safe and not yet credited. It now keeps them [until they are credited](breaking-derived.md).
- A chain that was restored and then abandoned never ceased to be unsettled.
- Such a chain also ceased to be stale, though no batch had borne out the backup's branch. A finalized consumer was linked to a block of that branch, and fell with it.
- After a restore, one node that was resetting lowered the finalized head, if it answered before a third. How far a lost log may have finalized is a bound from above, and we had counted it from below.
- Of any chain: when an ancestor of an invalid block fell, that block seemed to have fallen just then. A consumer of the same log in its replacement fell with it.

The 790 seeds from 1000004500000 ran just before c3d8b327, out of an aim of 20,000. None gave a wrong answer, and two were late.
In 1000004500200 a chain with only the tag waited 12 s for settlement's next block, and then for its own, before its credit.
In 1000004500515 a derived chain's consumer was not told within 10 s of a rollback. That one was not traced.
