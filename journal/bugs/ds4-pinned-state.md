# One chain that did not post filled every validator's memory

**Found by** a model that reviewed the design.

**How it showed.** Twelve chains consumed from each other, and one withheld its batches. No block of any became final, and all stayed in memory: 390 MB an hour at 120 chains.

**Cause.** The core bounded each chain's count of blocks, and not their bytes, nor their sum. Those bounds allowed over 100 GB.

**Cure.** Old blocks are packed to a third, and all share a room in bytes. When it is full the largest chains' new blocks get retry, with an alert. See [what the core costs](../core-costs.md#the-room), which also says what is still not bounded.

**Tests.** `TestAChainThatDoesNotPostFillsOnlySoMuchMemory`, `TestAChainThatFillsTheRoomStopsNoSmallerOne`, `TestBatchesStayOnSettlementWhileTheStateHasNoRoom`, `TestABranchGivesBackTheBlocksThatItWasGiven`.

**Cost.** After about 16 hours at 120 chains, Belay stops following chains that a very large machine could have gone on with. A checkpoint takes 40% longer.
