# C19: the far end of a long branch was never remembered

**How it showed.** A chain that returned to over 4,096 announced blocks was not followed. A consumer of a chain's 2,060th stray block was not told.

**Cause.** A record has the first 2,048 headers above the agreed branch. If those are kept out of it, the next record has the same ones. So no later block was remembered, and nodes are read only so far beyond what is.

**Cure.** A head also brings the next 2,048 blocks that the core does not remember, and the core keeps them out with the first.

The review had read of two more limits.

- **Only the first 1,024 gone blocks of a height were compared** with a message. Each look now begins at a random hash, so all are seen in time. With *n* times as many, a consumer falls after about *n* looks, four to a second.
- **After a restore, a block below the finalized head could be voided,** with a notice, though nothing fell. That is now refused, if a node serves the block's header.

**Tests.** `TestRollback_AChainReturnsToAnnouncedBlocksHoweverManyWereUnseen`, `TestCascade_AConsumerOfAChainThatHasLongBeenOffBranchFalls`, `TestAConsumerFallsWithItsSourceAmongAnyNumberOfSiblings` and `TestRestoredClusterVoidsNoBlockBelowItsFinalizedHead`.

**Cost.** Such a record is twice as long, with an optional field, `Further`. The core remembers up to 131,072 of a chain's blocks in this way, which is half the room that the chain has. Beyond that the old limit returns.

## What a separate model's review found

Nothing. A chain was 7,000 blocks astray while all three voters restarted. A consumer of one of its last blocks then fell in 6 s, and the chain was followed once it obeyed.
