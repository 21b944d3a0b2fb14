# After a long outage, one late head set a node's usual age

**Who found it.** A model that was testing [the cure for late heads](late-head-thawed-a-node.md).

**How it showed.** A's only node was down for 62 s. It imported one block that A had replaced 12 s before, and no more. For 8 s the dropped log was valid, and the real one invalid.

**The cause.** A node kept its chain's pace if it lost under a quarter of the time between two heads. That time could be a whole outage.

**The cure.** However long that time, it may lose only 3 s, and the second by which any node may trail.

**Test.** `TestOneLateHeadAfterALongOutageIsNotUsual`.

**Cost.** Timestamps that lose over 4 s with each block never count as on pace. After one such loss, the pace takes one more block to show.
