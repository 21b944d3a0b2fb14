# On go-ethereum, one undone message kept all others out

**Who found it.** A model that was testing the clients, at 12f1ce31.

**How it showed.** The agent replaced an invalid block, and go-ethereum returned the undone message to its pool. With no guard, every later block was spoiled: 17 notices in 60 s. With the guard, another user's sound message was in no block after 60 s. A message of a halted route did the same.

**The cause.** The guard dropped all of a block's messages if one failed, and relied on the failsafe to empty the pool. This node polls none.

**The cure.** `obey` already demands `engine.listen`, so the first case is refused at the agent's start. If the pool cannot be emptied, the guard now leaves out only the transactions whose messages are not valid or cannot be read, with their senders' later ones. It checks what is left as a new block. A halted message no longer makes a block wait. On real processes the sound message was cross-unsafe after 1 s, and the open route's was included.

**Tests.** `TestAMessageThatThePoolCannotDropHoldsUpNoOther`, `TestWhatIsLeftBesideAnInvalidMessageIsStillChecked`.

**Cost.** While such a message is in the pool, each block is built twice, and checked up to three times. It stays until its sender replaces it, and takes room in the node's first build.

**A failed try.** The first test of a halted route hung, as the guard waited an eighth of a block time for the halt to end. Each real block had paid that wait too.
