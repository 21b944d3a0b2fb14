# On go-ethereum, one undone message kept all others out

**Who found it.** A model that was testing the clients, at 12f1ce31.

**How it showed.** The agent replaced an invalid block, and go-ethereum returned the undone message to its pool. With no guard, every later block was spoiled: 17 notices in 60 s. With the guard, another user's sound message was in no block after 60 s. A message of a halted route did the same.

**The cause.** The guard dropped all of a block's messages if one failed, and relied on the failsafe to empty the pool. This node polls none.

**The cure.** `obey` already demands `engine.listen`, so the first case is refused at the agent's start. If the pool cannot be emptied, the guard now leaves out only the transactions whose messages are not valid or cannot be read, with their senders' later ones. It checks what is left as a new block. A halted message no longer makes a block wait. On real processes the sound message was cross-unsafe after 1 s, and the open route's was included.

**Tests.** `TestAMessageThatThePoolCannotDropHoldsUpNoOther`, `TestWhatIsLeftBesideAnInvalidMessageIsStillChecked`.

**Cost.** While such a message is in the pool, each block is built twice, and checked up to three times. It stays until its sender replaces it, and takes room in the node's first build.

**A failed try.** The first test of a halted route hung, as the guard waited an eighth of a block time for the halt to end. Each real block had paid that wait too.

## Still open: a whole block of them

A model that tried to break the cure left 400 undone deliveries in geth's pool, and again 400 halted ones. Twenty blocks in a row then had no transaction, and even a plain call stayed out. With 100 all was well. d86e8271 fails alike.
The guard only subtracts from the node's first build, which the stuck ones fill. To try: refill from `txpool_content`. No cure was tried, and it has no marked test.
