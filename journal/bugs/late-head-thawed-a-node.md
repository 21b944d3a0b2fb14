# A late head gave a frozen node 8 s more

**Who found it.** A model that was checking clients' records against the promises.

**How it showed.** A node was cut off, and restarted one block lower after 20 s. A rolled-back log was valid again for 6 s. Likewise, settlement's stuck node imported one old block, and given-up voters said valid for 13 s after the takeover.

**The cause.** Answers counted a freeze from any change of the head, however old its block was.

**The cure.** They count it from when that block was due, or from the node's last timely head if that is later. So a rewind, or a rebuild with old timestamps, has what is left of the 8 s.

**Tests.** `TestAStepBackGivesAFrozenNodeNoMoreTime`, `TestALateBlockOfSettlementDoesNotOutlastATakeoversWait`.

**Cost.** A sequencer that catches up after a stop gets retry for its unposted logs, until it is within four block times of the clock or keeps its pace. A validator with a fast clock says retry for a chain until it has seen that pace.

**The cure caused a late notice,** which [is mended](abandoned-chain-catching-up.md).

**It also caused a stall, which stays.** A model that was testing it had a derived chain's sequencer stop for 50 s, and catch up at twice its pace. Posted blocks got retry for 41 s, as a rival can un-post them and only current nodes rule that out. A node that imports old blocks gives the same replies, and to believe it was a wrong answer. So the cure was kept, and no other was tried. The status now names the cause (`TestDerived_TheStatusSaysThatAChainsHeadsAreOld`). The stall is part of `sequencer-off-pace`.

That story first had one old block, and failed once in ten runs. The validator had probably missed that one move, or counted the head before it until the node froze. Its chain now keeps catching up.
