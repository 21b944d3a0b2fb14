# LM1, LM3, TR1, DS2: one outage left validators behind for good

**How it showed.** Three models that tested Belay at its limits found it apart, at 12f1ce31. On links that were half full, an outage of 20 s left every validator behind, and it stayed so.
At cf3234a8 it was worse, as each block then crossed a link twice: 78 s behind after 50 s, and 52 s with agents. At three times a link's capacity, useful work fell to nothing.

**Cause.** Each layer had a timer, after which it fetched the same bytes again, and none asked whether its own link was why they were late.
A read was raced at the next node, an agent's block was asked of the nodes, a block went to another validator, a second hashing was ordered twice, a peer's copy was fetched, and a validator that lost a race gave up its share.
TCP also kept the link's queue full, so polls and heartbeats were lost, which set off more of those.

**Cure.** Package `intake` tells a full link from a slow sender, and each of those layers asks it. [The journal](../lateness-is-not-loss.md) has the design and the figures.

**Tests.** `TestOnAFullLinkOnlyANodeThatHangsIsRaced`, `TestTheNodesAreNotAskedBesideAnAgentThatOnlySharesAFullLink`, `TestOnATightLinkAFetchCountsUntilItEnds`, `TestALateValidatorIsSlowOnlyBesideWiderLinks`,
`TestNoLinkIdlesWhileTheOthersAreShort`, `TestOnATightLinkATurnLastsUntilItsWorkEnds` and `TestWindowsKeepTheQueueShortAndTheLinkBusy`. The workloads in `workloads/overload` show it whole.

**Cost.** While the link is full, a node that hangs or drips may be replaced up to 4 s later than before. Heartbeats have three more fields, which earlier releases pass over.
