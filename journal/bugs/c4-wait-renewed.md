# C4: the wait for settlement was renewed for ever

**How it showed.** Settlement kept replacing its newest block, or was quick and distant, or one liar feigned a backlog. No notice came, or only after a minute.

**Cause.** Each new head, reorganization or walk began the wait again.

**Cure.** Settlement is asked once, and later blocks renew nothing. A conflict needs only the block that has its batch to stand. A branch that is being read counts only if another node may have it.

**Tests.** `TestSettlementKeepsReplacingItsNewestBlock`, `TestSettlementIsQuickAndDistant`, `TestNode_OneLiarFeignsABacklogBesideADeadNode`.

**Cost.** A low head beside receipts that take 1.5 s is still late, at 11 s: the open bug C-slow-receipts.
