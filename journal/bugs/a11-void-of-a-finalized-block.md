# A11: `restore --yes` voided a finalized block

**How it showed.** A chain's node was frozen on a branch that had fallen, so the block that replaced it was listed as left. Or the chain itself had left a finalized block.

**Cause.** The comparison asked for no sign of life, and `--yes` answered a question that only a person can.

**Cure.**

- Before anything is listed, the chain's nodes must rise, and are read again. Settlement's must too, if a chain's head is over four of its block times newer: frozen, they would hide the batches to compare.
- A block whose batch is final may have been finalized. Either it fell and its chain obeyed, or it was finalized and its chain has left it. The backup, the nodes and settlement are the same in both worlds.
  So `restore`, `recover`, and `chains add` after either, say that, ask in spite of `--yes`, and with no answer change nothing.
- With `--skip`, the cluster took the first of two posted rivals unless the operator remembered to void it. Now such a chain is *uncompared* (`internal/safety/uncompared.go`): it finalizes nothing until its
  final batches are all read and hold no rivals. `belay status` names both blocks. A retired chain is treated alike.

**Tests.** `TestRestoreVoidsNothingOnTheWordOfAFrozenNode`, `TestRestoreStopsAtAFrozenSettlement`, `TestYesVoidsNoBlockThatMayHaveBeenFinalized`, `TestRestoreThatSkipsAChainAsksWhichOfTwoPostedBlocksItKept`,
the script `restores/rivals-of-a-skipped-chain`, and the property of restores.

**Cost.** Most restores that list a block now need a person, and take one block of that chain longer. A person can still answer wrongly. A checkpoint's chain has one more optional field.
[Every restored chain is now uncompared at first](a-rivals-that-a-restore-missed.md), skipped or not.

## What a separate model's review found

- **A second restore finalized the wrong rival.** A cluster that waited to be told which of two rivals fell had read both batches as final. Restoring its backup, or recovering it, ended that wait
  and finalized the first, before the chain was compared. Now nothing is finalized before the confirmation, and the model says so too. Tests: the script `restores/rivals-outlast-a-second-restore` and `TestRestore_ASecondRestoreFinalizesNeitherRivalBeforeItHasComparedThem`, which was seen to fail with the cure undone.
- **Nodes that had all frozen together were believed,** since no chain was newer than settlement. Now the newest chain must be seen to move, or else settlement. A restore takes one block of that chain longer.
  Test: `TestASettlementThatFrozeTogetherWithTheChainsIsNotBelieved`.
- **The waits for chains to rise came one after another,** and with that one more, a simulated restore of three slow chains outlasted Recovery's 20 s (seed 264, with `-harder`). They now overlap.

## Tests that were replaced

`TestEachCommandThatReadsHistoryAsksToVoidWhatAChainHasLeft` wanted `--yes` to void such a block. It now wants that refused, and then the same outcome after a typed yes. The audit's operator types yes too.
