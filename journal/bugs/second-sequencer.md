# The agent restarted its sequencer though another had gone on

**Found by** a model that was testing the connectors, on go-ethereum with fakes of op-node and the batcher.

**How it showed.** With no conductors, op-node went down in mid-rebuild, and an operator started a standby. When op-node came back, the agent started it too. Its fork was posted, and the standby's sound blocks fell with their consumer.

**Cause.** The agent asked whether it was overtaken only after a start had failed, and only under conductors.

**Cure.** It asks before the start. The sequencer stays stopped if its node has a block on the replacement, or Belay has one on its head. That also frees an agent whose own conductor had died, and which took the leader for its own.

**A failed try.** To take any head above the replaced height for another's work left a chain stopped whose own sequencer had gone on. `TestAnAgentThatIsHeldUpLeavesAChainThatHasGoneOn` showed it, so the plan now keeps the replacement.

**Tests.** `TestASequencerThatWasOvertakenStaysStopped`, `TestASequencerThatHasHeardItsSuccessorStaysStopped`.

**Cost.** If whoever built those blocks has stopped since, nobody sequences until an operator acts.

**While Belay cannot be asked,** a chain with no conductors stays stopped: see `TestASequencerThatWasOvertakenStaysStoppedWhileBelayIsDown`. A first try made every chain wait, and failed `TestTheChainStartsAgainWhileBelayIsDown`. Conductors need no such wait, as they let only one sequencer start.

**What was left.** If neither its node nor Belay showed the other's blocks, the agent saw just what it would with no other sequencer, however long it waited.

**The whole cure** replaced the above, and some of those tests. [An agreed record](../rebuild-record.md) names the one sequencer that may seal, and each agent holds its own to that: `TestNoSequencerStartsBesideOneWhoseBlocksNobodyHasSeen`.
