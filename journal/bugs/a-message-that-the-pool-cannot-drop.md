# On go-ethereum, one undone message kept all others out

**Who found it.** A model that was testing the clients, at 12f1ce31.

**How it showed.** The agent replaced an invalid block, and go-ethereum returned the undone message to its pool. With no guard, every later block was spoiled: 17 notices in 60 s. With the guard, another user's sound message was in no block after 60 s. A message of a halted route did the same.

**The cause.** The guard dropped all of a block's messages if one failed, and relied on the failsafe to empty the pool. This node polls none.

**The cure.** `obey` already demands `engine.listen`, so the first case is refused at the agent's start. If the pool cannot be emptied, the guard now leaves out only the transactions whose messages are not valid or cannot be read, with their senders' later ones. It checks what is left as a new block. A halted message no longer makes a block wait. On real processes the sound message was cross-unsafe after 1 s, and the open route's was included.

**Tests.** `TestAMessageThatThePoolCannotDropHoldsUpNoOther`, `TestWhatIsLeftBesideAnInvalidMessageIsStillChecked`.

**Cost.** While such a message is in the pool, each block is built twice, and checked up to three times. It stays until its sender replaces it, and takes room in the node's first build.

**A failed try.** The first test of a halted route hung, as the guard waited an eighth of a block time for the halt to end. Each real block had paid that wait too.

## A whole block of them

A model that tried to break the cure left 400 undone deliveries in geth's pool, and again 400 halted ones. Twenty blocks in a row then had no transaction, and even a plain call stayed out. With 100 all was well. d86e8271 fails alike.

**Cause.** The guard only subtracted from the node's first build, which the stuck ones fill.

**Cure.** On plain go-ethereum it also fills the block from `txpool_content`: by tip, in each sender's order, with only valid messages or, if the block may have none, with no message.
Only the node knows what gas a transaction uses, so each counts with its limit. That can give fewer than are left of the node's own choice, so the longer list is built, and the other if the node refuses it. Either is checked again as a block.

**Test.** `TestABlocksWorthOfStuckMessagesKeepsNoOtherTransactionOut`, on go-ethereum, with undone messages, a halted route, and a halt of all.

**Cost.** The node must serve `txpool`, which `belay doctor agent` demands. While any message is stuck, each block reads the whole pool and checks its messages, with a quarter of a block time for each. That was not timed with a full pool.
A block that is filled so has no blobs, and ignores the node's least tip.

## Three more ways, and one rule

A model that was testing the clients, at 62735a4c, again left 400 deliveries in geth's pool. In three cases every block was then empty for the 40 s watched.

| Case | Cause | Cure | The payment was then in after |
|---|---|---|---|
| Users also sent 3,000 transactions of 4 KB. | The whole pool had to be read in a quarter of a block time, and a late reading was thrown away. Empty blocks never shrank the pool. | The reading goes on in the background, and serves later blocks, less what blocks have taken since. | 19 s, as with no deliveries: it is behind nine full blocks |
| A sponsor's EIP-7702 authorization spent the nonce of a pending payment. | geth's builder passes over a transaction that fails, but refuses a whole list that has one. | The sender that the error names is left out. After two tries the list is cut before the fault. | 2 s |
| The deliveries were only too young. | That path only subtracted, and so did the one for messages in doubt. | One path for all. | 2 s |

Each was run once. By reading, there was a fourth: of the two lists the longer was built, and if that had no message, the valid ones in the shorter were dropped.

**The rule.** Keep what remains of the node's choice, and fill the rest from the pool. Why a transaction is left out changes only the test that it is put to. That replaced three ways to build a block again, and the choice between two lists.

**Options that lost,** none of them built:

- Only dropping the named sender. A hundred such pairs would take a hundred builds, and none would be cleared. What comes before a fault has been executed, so the cut always gains some.
- Asking each sender's nonce, to bring an old reading up to date. That is thousands of calls for a block, where the blocks' lists of hashes take one each.
- Following the pool by a subscription. It needs a WebSocket, and tells of no removal.

**Tests.** `TestABlocksWorthOfStuckMessagesKeepsNoOtherTransactionOut` now has the young, the doubted and the sponsored case. Also `TestAReadingOfThePoolThatOutlastsABlockServesLaterOnes` and `TestATransactionThatFailsKeepsNoEarlierOneOut`.

**Cost.** A young or doubted message now also makes each block read the pool. If that is slow, the first block or two are still empty, and a block may take a transaction that its sender replaced a few seconds earlier. A list that fails costs up to six more builds.

**Left.**

- Only plain go-ethereum's pool is read. An OP Stack block has further limits, and no such node was at hand to try. That is the known issue `stuck-in-an-op-pool`.
- A pool that is full of stuck messages refuses whoever tips less. That is the node's own rule, and its sender is told.
- Transactions from the pool count with their gas limits, so a few with vast limits and the best tips leave a refilled block mostly unused.

## A list that is too large to send

A model that was testing the clients, at 87178bba, left one delivery in geth's pool, and sent 100 plain transactions of 16 KB. Every block was empty from then on.

**Cause.** go-ethereum's ordinary port takes requests of 5 MiB. The agent sent the list twice, in hex, so 1.25 MiB was too much. It took HTTP 413 for a node that is down, and built an empty block.

**Cure.** The list is sent once, and is cut to 2 MiB. After a 413, as from a proxy, it is halved by its bytes. That alone was not relied on: a server that refuses a request unread may reset the connection first.

**Tests.** `TestAStuckMessageBesideMoreBytesThanARequestTakesEmptiesNoBlock`, on go-ethereum, and `TestAListThatIsTooLargeForAProxyIsCutByItsBytes`.

**Cost.** While a message is stuck, a block has at most 2 MiB of transactions, on any node.
