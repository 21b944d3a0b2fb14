# Followers got nothing, and clients stayed with a validator that could not answer

**Who found it.** A model that was testing the clients.

**How it showed.** Behind a proxy with no WebSockets, or beyond a key's 256, followers got no notice and no error. `FollowHeads` stayed with a validator whose heads were null, and a stale update lost the chains, the halts and the notice. Behind a load balancer only the check stream connected anew. Half of some slow checks got retry, though another voter said valid. In an outage, checks were sent three times.

**The cause.** A follower only reconnected. A validator with no quorum built its update on a reading that it did not have. Pools kept their connections. A straggler got twice its *last* reply's time, which was a quick check's. A late hedge ignored the budget.

**The cure.** Both clients poll while no subscription stands, look for a validator that vouches for more, and build a stale update on their last. With one URL they replace a connection once a second. A straggler gets twice its slowest time of the last 2 s. That alone left 1 of 80 calls failing, so the Go client also waits for a read at a validator that is answering others. A hedge to a distrusted validator needs the budget. To move on whenever a head is null was weighed and dropped: one silent chain would keep a client going round, through the worst validator too.

**Tests.** Those of `client/proxied_test.go`, `client/heads_test.go` and `failover.test.ts`, `TestAQuickReplyDoesNotCutTheWaitForASlowerKind` and `TestNoHedgeOverdrawsTheBudgetWhileAllAreSlow`.

**Cost.** A polled notice is up to a second late. A follower of heads asks for one status a second while a head is null. A retry may come later for 2 s after a slow reply. [The first slow answer](first-slow-answer.md) after a quiet spell was still dropped.
