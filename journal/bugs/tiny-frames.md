# A push of tiny frames took an agent far past its bound on memory

**Found by** a model that was tracing another's note that vast pushes had taken an agent to 2.4 GB.

**How it showed.** One push of frames of one byte took an agent past 3 GB, where the run was ended.

**Cause.** The cache's 512 MB counted a frame's bytes, and not its place in the block's list.

**Cure.** Each frame counts 128 bytes more. The same push is now refused at 0.5 GB.

**Test.** `TestTinyFramesCountForTheMemoryThatTheyTake`.

**The rest is bounded, and unchanged.** The collector lets the heap double, so one sequencer that fills the cache takes the agent to 1.0 GB. Each of the 64 pushes that it takes at once also has buffers of its own.
With receipts of 4 MB or frames of 8 MB they took it to 1.9 to 2.2 GB, which is probably what the note saw. These are peaks of resident memory, on two cores.
