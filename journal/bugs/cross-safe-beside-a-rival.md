# Cross-safe was given after a derived source had a rival

**Who found it.** A model that was tracing the simulation's failing seeds.

**How it showed.** A check that was sent after the only node showed the rival was valid at cross-safe. After a rival of half a second, the block stayed cross-safe, though no node called it safe.

**The cause.** The answer rested on a reading up to a second old. And a rival un-posted a block only once it had lasted a second.

**The cure.** A cross-safe answer waits for a new reading of the derived chains that it depends on. A rival un-posts at once if the nodes have also lowered their safe head. One that no validator saw is still [a known issue](../../docs/guarantees/known-issues.md#wrong-answers).

**Tests.** `TestDerived_NoLogIsCrossSafeOnceItsSourceHasARival`, `TestABriefRivalUnpostsABlockOnlyIfThatHasCeasedToBeSafe`.

**Cost.** Such a check takes as long as the slowest of those chains' nodes, and settlement's. It was not measured.
