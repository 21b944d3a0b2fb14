# `belay_block` called a block rolled back that its chain had just gone back to

**How it showed.** In one run of the strict check, a chain flapped 20 times a second. One twin was recorded as gone, with no notice. The chain went back to it, and a `belay_block` sent 2 ms later said `rolled-back`.
No check, level or notice was wrong.

**Cause.** With no notice, that answer rests on the nodes. It went by their last reading, which could be a second old.

**Cure.** They must have been asked after the question arrived, as for an invalid check. Otherwise the answer is retry.

**Test.** `TestAChainHasLeftABlockOnlyByARequestFromAfterTheQuestion`. The run's 2 ms race was not staged.
