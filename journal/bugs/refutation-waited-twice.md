# A refutation waited for settlement twice

**Who found it.** Simulated seed 931000202, at the commit that cured `left-tie`. Seed 20270113033 at 341ab28e had suggested it, and had not been followed up.

**How it showed.** A block had consumed a log of a rolled-back block, whose height had a new one. It had no notice when its clock ran out, behind another forgery's. Prints showed that each was proven, and then unproven again for seconds.

**The cause.** Where several nodes must agree, they are asked again once they have first concurred. That first concurrence included "settlement's next block is not yet due", and the second needed the same as of a later time.
If two of settlement's blocks have shared a timestamp, that holds only as a block comes. So the refutation waited for two blocks in a row. A rollback waits for one.

**The cure.** The first concurrence proves nothing, so it no longer waits for that. The second still needs all of it.

**Test.** `TestAForgeryWaitsForOnlyOneBlockOfSettlementThoughItsNodesAreAskedTwice`. The seed passes with the cure, but plays differently, so that shows little. No case was run on real processes.

**Cost.** None.

## The unexplained notice on a derived chain

[That seed](../last-checks.md) also had a block that waited for a log of a rolled-back block, whose height had a new one, and a quick settlement. This may have been its cause, and nothing shows that it was.
The commit that it ran on is gone. It passes at d86e8271 and 62735a4c, where it plays differently. 220 derived seeds with only reorganizations, rollbacks and the derived chains' own faults met no such notice, before this cure.

Later, 32 stories played its outline: a consumer falls with its source, its chain leaves it and then derives it again, and a third chain consumes from it. They varied a reorganization, a restart, which blocks were safe, and when the last consumer came. In each, both were invalid within 10 s. They were not kept.
That seed's world has no slow chain, so it was not `slow-derived-chain`. With nothing that shows it, it has no marked test.
