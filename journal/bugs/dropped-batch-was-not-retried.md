# A block that was left as posted was never looked at again

**Who found it.** A model that was testing the agent. Another had seen it by reading.

**How it showed.** Settlement dropped an invalid block's batch. The agent still said that the block was posted, and replaced it only after a restart.

**The cause.** It remembered "cannot be replaced" whatever the reason.

**The cure.** While the order lasts, each pass asks again whether the block is posted. It takes no answer from an op-node that is resetting.

**Test.** `TestABlockWhoseBatchIsDroppedIsReplacedAfterAll`.

**Cost.** Three more reads a second meanwhile. Near the end of a reset, the chain may be stopped for one `batch_wait` in vain.
