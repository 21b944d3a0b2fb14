# A forgery and its source's head waited for each other

**Who found it.** A model that was searching with the simulation.

**How it showed.** B1 forged a block far beyond A's head. A2 consumed from B1, was posted, and had a sibling in a later batch. Neither chain ever rose again.

**The cause.** The claim was held against A's top, which counts only once it is sound.

**The cure.** It is then held against the first block that is later than the claim.

**Tests.** `TestForgeryOfAFarBlockFallsThoughItsSourcesHeadWaitsForIt`.

**Cost.** None. If that first block itself waits for the forgery, both still wait for a void.
