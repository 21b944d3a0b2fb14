# A rebuilt block was not held, and a poll hid a false `sole_source`

**Who found it.** A model that was testing the agent, and another that was testing the clients.

**How it showed.** Three holds after the agent's start, the chain replaced the agent's first head, and the batcher got the new block in 110 ms. A block that was posted around the agent went unnoticed while the batcher polled `optimism_syncStatus`.

**The cause.** With no old head left, the proxy allowed every released height, at any time. And a poll raised the released height to the safe head before a validator could compare the two.

**The cure.** The first holds only for the first `hold`. The proxy makes that comparison itself before it raises the height, and withdraws its word.

**Tests.** `TestARivalOfEveryHeadThatWasSeenWaitsItsOwnTime` and `TestNoPollHidesThatTheBatcherHasAnotherSource`.

**Cost.** After such a rollback the batcher gets no block, however old, for one `hold`.
