# After a restore, another chain's head fell with no notice

**Who found it.** A model that was testing the operator's tools, and one that was recording clients' answers.

**How it showed.** A chain that had caught up lost its cross-unsafe blocks for a moment, when a chain that was behind lost a cross-safe one.

**Cause.** `keepOnlyLinksUnder` has every chain's open blocks digested again, and reports showed the lower level meanwhile.

**Cure.** Such a chain shows no unsafe heads until they are back, and `belay_block` says retry. To spare only the chains that have caught up was considered, but their consumers of a chain that is behind would still have fallen.

**Tests.** `TestRestore_AChainThatHasCaughtUpShowsNoLowerHeadWithoutANotice`.

**Cost.** Those blocks are still read again, and their checks get retry meanwhile.
