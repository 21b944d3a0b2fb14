# The bridge's programs credited a reverted transaction

**Who found it.** A model that was testing the clients.

**How it showed.** The relayer called a reverted delivery final, and the exchange credited it. The exchange withdrew a final credit for an older notice, and kept one whose block a longer branch had replaced.

**The cause.** They looked only at `live`, and at heights.

**The cure.** A transaction with no logs needs its receipt's status. After a notice for its chain, the exchange asks which block has that height now, and at what level.

**Tests.** `TestTheExchangeCreditsOnlyWhatStands`, on go-ethereum.

**Cost.** The exchange takes a node's URL.
