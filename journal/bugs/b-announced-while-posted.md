# B-announced-while-posted: a block fell that was never both dropped and unposted

**How it showed.** History 111806 of the gate's model, at 8422e70. A chain dropped a posted block, announced that, and went back 0.6 s later. There was no quorum for 3 s,
in which settlement dropped the batch before it had been agreed. The announcement was then recorded, and the block fell.

**Cause.** The chain's part of the proof and settlement's were true of different moments.

**Cure.** If the sequencer's node has the block, and settlement's nodes have lately shown a head that they left before it was agreed, the announcement waits. After 3 s it becomes a doubt.

**Test.** `TestAnAnnouncementThatComesAfterItsBatchHasGoneInvalidatesNothingThatItsChainIsOn`.

**Cost.** If that node has only frozen, the notice waits for the chain's rival, as in C-announcement-stays.
