# A posted block fell while settlement was out of reach

**Who found it.** Models that were reviewing the guesses which the promises excused, and the known issues.

**How it showed.** A1 and its consumer were posted in a final block, settlement's node was down, and A left A1. The consumer was invalid for ever after about 4 s. A low head beside silent op-nodes did the same, and so did a forced abandon.

**The cause.** Once every validator had failed to reach settlement for 3 s, a batch that none had seen counted as absent. The other two had their own versions of that guess.

**The cure.** The guesses are deleted, with the validators' vote on outages and the probes that fed it. A forced abandon reads settlement like any other, and its refusal names the void. An op-node shows a block unposted only once it has read settlement to its head.

**Tests.** `TestARollbackWaitsForSettlementThatIsOutOfReach`, `TestALowHeadInvalidatesNoBlockThatItsRollupNodeMayYetCallSafe`.

**Cost.** Such a notice waits for as long as the outage lasts, with retry meanwhile. `unsent`, an agent, a void and a derived chain's rival stay prompt. Nodes with only tags cannot show what they have read, and are believed as before.
