# B4: a posted block was rolled back when the wait for settlement ran out

**How it showed.** The block that posted it was slow to read, a node was far away, or only other voters were reading it or had read it.

**Cause.** The wait had bounds of 1 s, 5 s and a minute, and Belay then acted. What one validator had read was not shared.

**Cure.** Rule 1 of [the gate's rules](../read-or-unreached.md). No bound is left. Validators tell each other whether they reach settlement, and of batches that they have read and not recorded. `belay status` names the wait after 5 s.

**Tests.** `TestRollback_NoFalseNoticeWhileTheBlockThatPostsIsUnread`, `TestLowHead_NoFalseNoticeOfALowHeadWhileItsBatchIsUnread`, `TestRollback_NoFalseNoticeWhileOtherVotersReadSettlement`, `TestRollback_NoFalseNoticeOfABlockWhoseBatchAnotherVoterHasRead`, `TestRollback_NoFalseNoticeBeforeAFarNodeHasFirstAnswered`. `TestSettlement_TheWaitForSettlementEnds` shows that the wait ends.

**Cost.** While settlement is down a rollback takes up to 4 s, where it took 1. A block of settlement that is shown and never served holds up every rollback, which is the open bug C-slow-receipts. Peers have two new requests, `/word` and `/loan`.
