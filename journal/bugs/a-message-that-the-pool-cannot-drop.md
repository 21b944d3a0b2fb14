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

**Left.** A block's worth of messages that are only too young, or in doubt, still empties blocks until that ends. So does a pool that is full of stuck messages, for whoever tips less.
