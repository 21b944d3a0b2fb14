# A24: a block returned after its rolled-back source was forgotten

**How it showed.** B1 was cross-unsafe on A1, and B was abandoned. A1 was rolled back, its log reappeared, and A was finalized 2,048 blocks further. B returned, and B1 was finalized. It should have been invalid.

**Cause.** A gone block keeps its links, and is invalid on its return if one of them has a fate. The core had deleted A1's fate.

**Cure.** A gone block is not forgotten while another, which is above its own chain's finalized head, links to it. Finding those looks at every chain's gone blocks,
so forgetting now happens once in 257 finalized blocks, and not at each step of finality.

**Tests.** `TestCascade_AConsumerOfARolledBackBlockIsInvalidHoweverLateItReturns` and `TestAGoneBlockIsRememberedForAsLongAsItsConsumerMayReturn`.

**Cost.** That search, whose time was not measured. Gone blocks are kept for up to 257 blocks longer, and those that a retired chain's gone blocks link to are kept for good. No format changes.

## What a separate model's review found

Nothing. The consumer still fell when its own chain had rolled it back, and every disk had been replaced from a checkpoint before it returned in a batch.
