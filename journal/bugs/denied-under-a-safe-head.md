# A block was rolled back though its node's safe head was above it

**Who found it.** A model that was tracing a notice in the control of [another bug's case](current-l1-taken-for-read.md). The first guess was a race in the mock.

**How it showed.** The chain's node had lost two blocks, and its low head waited for the rollup node. That then read their batch, and called the higher one safe. At that reply, the lower one fell.

**The cause.** Belay looked for a block under a safe head only on the branches that the chain's nodes showed. They had neither block, so the rollup node seemed to deny it. It showed only if the rollup node's reply came before the chain's node had the blocks again. With 0.4 s between the two, that control failed on 12f1ce31, and held with the cure.

**The cure.** The agreed branch counts too.

**Test.** `TestALowHeadInvalidatesNoBlockUnderItsRollupNodesSafeHead`.
