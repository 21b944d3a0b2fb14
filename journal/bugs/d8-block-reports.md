# D8: `belay_block` gave wrong reports, and a check on chain 0 could be valid

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| A finalized block, asked for by hash, was at another number, and after a void invalid. | A batch had posted its hash again, and the report believed the batch. | The place of a block whose header is unread counts only if no node and no final mark in the log index says otherwise. | `TestReport_AFinalizedBlockIsNeverReportedAtAnotherPlaceOrAsInvalid` |
| It was `unknown` while its node was down. | Any failure of the lookup gave `unknown`. | That needs the word of `agree` nodes. Anything less is retry. | `TestReport_AFinalizedBlockIsNotCalledUnknownWhileItsNodeIsDown`, `TestReport_OneNodeOfThreeCannotCallAFinalizedBlockUnknown` |
| A ring's path named a block that was not consumed from. | Each member led straight to the one that is blamed. | Each leads to the block at which the search for cycles left it. | `TestReport_ThePathFromAMemberOfARingFollowsItsMessages` |
| A fallen block had no notice. | The notice came from an older snapshot than the status. | The whole report is from one. | `TestReport_ABlockIsNeverReportedFallenWithoutItsNotice` |
| A check that executes on chain 0 was valid. | Zero stood for a chain that is left out. | It is `invalid unknown-chain`. | `TestACheckThatExecutesOnChainZeroIsNeverValid` |

**A second cure.** If the nodes had pruned a final block and the log index lacked it too, the batch's word was still reported. It now counts only if the index has every final block, or the nodes serve the lowest that it lacks. Otherwise the answer is retry, and the caller can ask by number (`TestReport_AFinalizedBlockKeepsItsHeight`). A first try asked the nodes for the anchor, but a pruned node keeps its genesis. The second looked only above the anchor, as a testing model found (`TestReport_ABlockBelowTheAnchorKeepsItsHeight`). It also made `belay void NUMBER:HASH` need a node, so that now asks by number (`TestAVoidByNumberAndShortHashNeedsNoNode`).

**Cost.** Asking by hash for a posted block that no node serves reads that chain's final marks, in the caller's own share of the time. An unknown hash of a chain with no nodes is retry for ever. A ring's notice may have `via`,
which validators of the last version do not give.

## What a separate model's review found

A node that had lost its disk made a finalized block `unknown`, and its transactions too. A node's word that it lacks one now counts only if `agree` nodes have the finalized head,
and otherwise the answer is retry (`TestReport_AFinalizedBlockIsNotCalledUnknownByANodeThatIsBehindIt`).

## Tests that were replaced

The scripts `cycles/last-member-closes-the-circle` and `cycles/through-two-blocks-of-one-chain` pinned the wrong path. Three lines of their output were written again, and no command changed.
