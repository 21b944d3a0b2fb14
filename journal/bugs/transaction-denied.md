# A transaction in a live block was called rolled back, or unknown

**How it showed.** A model that tested the clients and connectors had a transaction undone, included again and finalized. Then geth was killed, and came back one block lower.
Until it had caught up, `belay_transaction` said `rolled-back`, in 20 calls of 20. A user would have sent the transfer again. A transaction in a cross-safe block was `unknown`.

**The cause.** Every status but `live` claims that no live block holds the transaction. Belay took that from nodes without asking whether they had the live blocks.
Only `unknown` was guarded, and only by the finalized head, as the nodes had shown it at their last poll.

**The cure.** Before it gives such a status, Belay asks the nodes again. A node counts only if it has the live head on its branch, both before and after that very request, and `agree` of them must
say what was said at first. The head is that of the state on which the report rests. Belay waits up to a second for nodes that trail, and then says retry. That covers a node that is behind, one that is back
on the old branch, and a chain that has left a posted block. It also says retry where it does not know all the blocks itself: while a batch waits to be recorded, and until a restored chain has caught up.

`belay_block` had the same mistake for a hash below the finalized head. It went by the last poll, so a node that had just restarted behind made a finalized block `unknown`. It now asks in the same way, with the finalized head.

**Tests.** The stories `TestReport_ATransactionIsNotDeniedByNodesThatLackItsBlock`, `TestReport_ATransactionIsNotDeniedWhileItsPostedBlockWaits`, `TestReport_ARestoredClusterDeniesNoTransactionUntilItHasCaughtUp`
and `TestReport_ANodeThatHasJustFallenBehindCannotCallAFinalizedBlockUnknown`. Each fails without the cure.

**Cost.** Those answers take three more requests of each node, from a ration of 20 a second by default. So a validator denies about 5 transactions or hashes a second for each chain, where it denied 20.
`live` costs what it did. A transaction that really was undone gets retry while its chain's nodes lack the agreed head.

A node whose index of transactions does not reach an old block still says that it knows no such transaction, and Belay cannot tell. [The API](../../docs/using/api.md#transactions) says so.

## What a testing model found in that cure

**Frozen nodes denied a transaction.** A chain's only node, or two of its three, froze, and the transaction was included again. Belay called the chain silent, and yet said `rolled-back`.
Frozen nodes always have the agreed head, since it stopped with them. So any status but `live` now also needs the chain to be heard, unless it is abandoned. `TestReport_ATransactionIsNotDeniedByFrozenNodes` fails without that.
It costs retry while a chain is silent, and one more round of the quorum for an unknown transaction.

**A restored cluster's `belay_block` went by its backup.** It called a block `unknown` that had been finalized since, and one `live` that a notice had made invalid since.
Until a chain has caught up, it now says retry in place of `unknown`, and for a number that no live block has. Until the chain's nodes have borne out its branch, it also says retry for a live block that is not final.
`TestReport_ARestoredClusterReportsNoBlockByItsBackupAlone` fails without that. It costs those answers meanwhile, which lasts long for a chain that is dead.
After that, a block whose notice was lost is `live`, with no level, until it has been judged again. That is no wrong answer. A restore loses its notices, the cascade's clock stops until the chains have been read, and `belay_block` may give what a block waits for.
The block is reported just as a new one that has yet to be judged, and its logs get retry. To say retry instead would hide what a restored chain waits for. `TestReport_ABlockWhoseNoticeARestoreLostHasNoLevelUntilItFallsAgain` holds it to that.
