# A silent program blinded the agent

**Who found it.** A model that was testing the agent.

**How it showed.** One conductor of three took calls and gave no reply. The agent stopped the sequencer 30 s after a notice, and missed a later notice for as long. Both invalid blocks were posted.
And after its WebSocket to the node had gone half open, the agent gave the batcher no block for all 200 s watched.

**The cause.** One goroutine makes each call in turn, with 30 s for each, and reads orders only between passes. A connection was kept for ever, and go-ethereum's client pings only one that it has not written to.

**The cure.** A call to a conductor gets 5 s. A new order ends whatever call is finishing the last rebuild, which covers a silent batcher too. A connection is left once a call on it has ended with no reply.
2 s for a conductor was tried first. It gave up on a call that takes 4 s, which an older test has the agent wait out.

**Tests.** `TestASilentConductorHoldsUpNoStop`, `TestANewOrderDoesNotWaitForTheEndOfTheLastRebuild` and `TestAConnectionThatGivesNoReplyIsLeft`.

**Cost.** No rebuild begins while most conductors take over 5 s a call. Each silent one still puts the batcher's stop off by 5 s.
