# A derived chain's rival waited behind its low head

**Who found it.** A model that was searching with the simulation.

**How it showed.** The rollup node was silent, and the chain stayed low for 8 s. It then built a rival, and no notice came.

**The cause.** The low head's drop stood for the rival's. But only a low head needs the rollup node's word.

**The cure.** A drop stands for another only if it needs no more.

**It came back** on a chain with an inbox, in seed 52000202. A low head shows nothing once its rival's batch has landed, so the notice waited for settlement's next block. A low head's drop now stands for no rival's.

**Tests.** `TestAPostedRivalIsReportedThoughALowHeadCameFirst`, `TestDerived_ARivalIsReportedThoughALowHeadWaitsForTheRollupNode`.

**Cost.** None.
