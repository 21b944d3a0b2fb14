# A restore undid sound derived blocks, lowered finalized, and hid rebuilds

**Who found it.** Models that were reviewing the design, and checking a record of clients' requests.

**How it showed.** A saved link felled a block that the lost log had judged afresh. Nodes that were deriving again set a low goal, and a lower finalized head was shown. And `belay_gate` withheld every rebuild of a derived chain for a finality delay.

**The cause.** Only blocks that may have been final were spared their saved links, but a derived block sheds them once it is safe. Any node with tags counted as caught up. The order's guard ignored the height.

**The cure.** The goal is the safe head of nodes that have derived all that the lost log can have seen. A fallen link up to the goal is dropped, with those on top of it. A rebuild on the goal or above is given at once.

**Tests.** `TestDerived_ARestoreUndoesNoSafeBlockByItsOldLink`, `TestDerived_ARestoreShowsNoLowerFinalizedHeadWhileTheNodesDeriveAgain`, `TestDerived_ARestoredChainIsToldOfANewForgeryBeforeSettlementIsFinal`.

**Cost.** With only tags, the heads come one batch later.
