# The agent lost transactions that it had kept for their age

**Who found it.** A model that was testing the clients, at d86e8271.

**How it showed.** One account sent 300 deliveries of one block's messages, on a route with a least age. Each got its hash. 232 were then unknown to the node, and nothing was logged.

**The cause.** Each kept transaction had its own goroutine, so those that came of age together reached the node in any order. go-ethereum accepts one behind a gap in the nonces, and then cuts that account's queue to 64.

**The cure.** A transaction is offered only when no lower nonce of its sender is kept. One that is not young is kept too, if it is behind one that is. A replacement that reaches the node frees those behind its nonce.

**Tests.** `TestTheNodeGetsASendersTransactionsInTheOrderOfTheirNonces`, `TestAKeptTransactionThatIsReplacedHoldsUpNoLaterOne`.

**Cost.** The agent recovers the sender of every transaction. One sender's go one at a time, each after a check.

**What is left.** If one is dropped, which is logged, its sender's later ones reach the pool behind a gap, as they would with no agent.

## The rest: while Belay could not be asked

**Found by** a model that tried to break the cure. After 4 s in which no validator answered, 372 of 600 acknowledged transactions were lost, and nothing was logged.

**Cause.** The check used up its time, and the call for the sender's balance then ran on the same context. It failed, so the transaction went to the node, past the kept ones.

**Cure.** That call has its own time. A transaction that is behind a kept one, and cannot be kept, is refused.

**Tests.** `TestATransactionPassesNoKeptOneWhileBelayCannotBeAsked`, `TestATransactionThatCannotWaitBehindAKeptOneIsRefused`.

**Left.** One sender's kept transactions pass one at a time, each after a check. That is 25 to 30 a second when Belay is 30 ms away.
