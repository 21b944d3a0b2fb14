# A batcher that stops twice with no error held up every rebuild

**Who found it.** A model that compared the agent with other projects' reports. Base's batcher answers so.

**How it showed.** After 30 s, with a `batch_wait` of 2 s, the sequencer and the batcher were still stopped. With op-batcher's answers the same rebuild took under 5 s. `belay doctor agent` passed.

**The cause.** The agent ended its wait with a second `admin_stopBatcher`, and took a success for proof that the batcher had restarted. So the wait began anew for ever.

**The cure.** The agent finds out how this batcher shows that it is stopped: by `admin_getBatcherStatus`, by refusing a stop, or by refusing a flush. A batcher that shows nothing is started again, and the block stays.
To drop the second look for such a batcher was weighed. It could then restart unseen, and post the old branch under the sound blocks of the new one.

**Tests.** `TestARebuildEndsWithEachKindOfBatcher`, `TestABatcherThatRestartsIsWaitedForAfresh` and `TestABatcherThatShowsNothingLeavesTheChainRunning`. The batchers are fakes.
