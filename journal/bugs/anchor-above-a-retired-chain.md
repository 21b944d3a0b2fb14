# An added chain was final on a retired chain's lost log

**How it showed.** A model that tested the operator's tools had chain D, not yet a member, consume an unposted log of A. A was retired, which rolled that log back. `chains add` then anchored D above the consumer, and so called it finalized.

**Cause.** A retired chain does not hold an anchor back, or every later chain would be followed from the day of that retirement. But nothing checked what the new chain had consumed in between.

**Cure.** `admin_addChain` reads the new chain's blocks from its anchor back to the earliest finalized head of a retired chain. It refuses if one consumed from above such a head, and names that block.
The expiry window does not bound this, as a retired chain may go on building. A call reads for 2 s and then says retry. The same request goes on from there, and `chains add` repeats it.

**Test.** `TestAChainIsNotAddedOnARetiredChainsLostLog`.

**Cost.** After a retirement, adding a chain reads the receipts of all its blocks since then, one at a time. That was not timed on a long history. Nodes that have dropped those receipts will not do.
The anchor may still be later than a retired chain's finalized head, but nothing below it has consumed from above that head.
