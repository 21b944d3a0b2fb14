# One message in the pool emptied every block

**Who found it.** A model that was testing the clients.

**How it showed.** With `plain_geth` and `engine.listen`, no payment was sealed in 60 blocks after one rollback, or during a route's halt.

**The cause.** go-ethereum returns an undone transaction to a pool that has no failsafe, and the agent left all of the pool out of any block that had it.

**The cure.** The agent leaves out only the transactions with messages, and their senders' later ones. If the node cannot build that, the block gets only its deposits.

**Tests.** `TestAMessageThatStaysInThePoolKeepsNoOtherTransactionOut`.

**Cost.** The block is executed twice. Sound messages, and transactions with blobs, still wait for as long as the bad one is pooled.
