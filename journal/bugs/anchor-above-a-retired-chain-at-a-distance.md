# An added chain was final on a block that had fallen with a retired chain

**How it showed.** A model that tested the operator's tools had B3 consume an unposted log of A, and chain D, not yet a member, consume B3. A was retired, so B3 became invalid. `chains add` then called D's consumer finalized.

**Cause.** The reading of D's blocks since A's finalized head looked only at messages from retired chains.

**Cure.** Each message in those blocks that is later than that head must be a finalized log of its chain, if the cluster follows that chain. A finalized log rests on nothing that fell, at any distance. The log index is asked first, and then the source's nodes.

A reading that takes several calls was also kept in one place for all chains, so two commands at once could make each other begin again. Each anchor now has its own.

**Tests.** `TestAChainIsNotAddedOnABlockThatFellWithARetiredChain` and `TestAnchor_TwoChainsThatAreAddedAtOnceAfterARetirementBothGetOn`.

**Cost.** For logs that the index lacks, the sources' nodes must still have the receipts. A wrong message in that span is refused even if the retired chain had no part in it.
A message from a chain that the cluster does not follow cannot be traced, and is trusted with the rest of the history.
