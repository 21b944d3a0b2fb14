# A block refuted a message before settlement was read as of its coming

**Symptom.** It was found by reading, and no run has shown it. A built A4, B3 consumed from it, and A posted it and left it for A4', all before a node had shown A4. Settlement's node trailed by under a second, and its block was slow to be read. At A's sign of life, A4' refuted B3, which was sound.

**Cause.** A refutation read settlement only as of 2 s before the sign of life. That is enough for a block that was there before the consumer. But the chain was on some other block until A4' came.

**Cure.** If the nodes were seen to come to the block compared, settlement is read as of then. An ordinary forgery waits no longer. One that names a block which has yet to be built can wait a second more.

The time is fixed when the absence is first shown. Worked out at each look, it would run away from a source that keeps replacing a higher block.

**What is left.** A consumer of a log that is known to have fallen is judged as before, since the same log would have to be in the unseen block too.

**Test.** `TestABlockThatCameAfterItsConsumerRefutesOnlyOnceSettlementIsReadAsOfThen`

## A chain that leaves a block and returns unseen

**Who found it.** It was a lead, by reading. A model that was curing the gate showed it with a test of the gate's rules. It was not shown on real processes.

**How it showed.** A leaves A3 for a rival, from which B consumes. The rival's batch lands 0.8 s after B is seen, and A is back on A3 before its node has shown the rival. Settlement's node trails, and that block is slow to be read. At A's sign of life, A3 refuted B, which was sound at every moment.

**The cause.** Settlement was read as of when the consumer was seen. But healthy nodes may hide a rival for a second more, and then until the next poll.

**The cure.** If the block compared is unposted, settlement is read as of 1.35 s after the consumer was seen, or as of the end of the last longer gap in the polls. That time is fixed when the absence is first shown.

The first try noted when the nodes were first seen to hold the block. That cost a whole second for every consumer that is compared late.
The second counted from the nodes' first concurrence, and so added 1.35 s wherever they must concur twice. A story caught that.

**Cost.** Settlement's nodes are asked 2.35 s after the consumer at the earliest. A sign of life takes 2 s anyway, so a forgery's notice comes up to 0.35 s later, or up to 1 s after a gap in the polls. It meets the end of settlement's slot a little more often. This is by arithmetic, and was not timed.

**Test.** `TestABlockThatItsChainMayHaveLeftUnseenRefutesOnlyOnceSettlementIsReadAsOfItsReturn` fails without it.
