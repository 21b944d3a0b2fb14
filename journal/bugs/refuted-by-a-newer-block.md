# A block refuted a message before settlement was read as of its coming

**Symptom.** It was found by reading, and no run has shown it. A built A4, B3 consumed from it, and A posted it and left it for A4', all before a node had shown A4. Settlement's node trailed by under a second, and its block was slow to be read. At A's sign of life, A4' refuted B3, which was sound.

**Cause.** A refutation read settlement only as of 2 s before the sign of life. That is enough for a block that was there before the consumer. But the chain was on some other block until A4' came.

**Cure.** If the nodes were seen to come to the block compared, settlement is read as of then. An ordinary forgery waits no longer. One that names a block which has yet to be built can wait a second more.

The time is fixed when the absence is first shown. Worked out at each look, it would run away from a source that keeps replacing a higher block.

**What is left.** A consumer of a log that is known to have fallen is judged as before, since the same log would have to be in the unseen block too. And a chain may leave a block and return to it between two polls.

**Test.** `TestABlockThatCameAfterItsConsumerRefutesOnlyOnceSettlementIsReadAsOfThen`
