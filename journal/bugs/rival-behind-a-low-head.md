# A derived chain's rival waited behind its low head

**Who found it.** A model that was searching with the simulation.

**How it showed.** The rollup node was silent, and the chain stayed low for 8 s. It then built a rival, and no notice came.

**The cause.** The low head's drop stood for the rival's. But only a low head needs the rollup node's word.

**The cure.** A drop stands for another only if it needs no more.

**Tests.** `TestDerived_ARivalIsReportedThoughALowHeadWaitsForTheRollupNode`.

**Cost.** None.
