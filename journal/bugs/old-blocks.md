# A node that moved through old blocks passed for a current one

**Who found it.** A model that was reviewing the guesses which the promises excused.

**How it showed.** One old block felled a sound consumer, or let a voter that was given up say valid. After a restore, a derived chain's finalized head went back.

**The cause.** A block was dated by its arrival.

**The cure.** A head that is much older than usual for its node, and comes off the chain's pace, is no sign of life. The first try went by the wall clock alone, so a fast clock would have cost every notice a block. Only a restore does that now. [The known issues](../../docs/guarantees/known-issues.md) say what is left.

**Tests.** `TestNode_AFrozenOneInvalidatesNoConsumerOfARebuiltLog`, `TestNode_OneOfSettlementThatCatchesUpUnpostsNothing`, `TestTakeover_AnOldVoterSaysNothingValidAsItsNodeCatchesUp`, `TestDerived_ARestoreShowsNoLowerFinalizedHeadWhileTheNodeCatchesUp`.

**Cost.** A refutation waits while its source builds blocks with old timestamps.
