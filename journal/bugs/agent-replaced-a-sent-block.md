# The agent replaced a block whose batch was on its way

**Who found it.** A model that was testing the agent.

**How it showed.** With no `obey.batcher`, a deeper notice came while op-node was resetting. The block was replaced, its batch landed, and a consumer of the new branch fell.

**The cause.** The agent asked whether the batcher may have the block only if the sequencer was running.

**The cure.** It also asks if it has stopped the sequencer itself, or serves the batcher.

**Tests.** `TestABlockThatWasSentStaysWhoeverHasStoppedTheSequencer`.

**Cost.** Such a block stays until the chain's own consensus replaces it.
