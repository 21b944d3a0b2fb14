# A stalled disk failed six scenes

**Who found it.** CI, by chance.

**How it showed.** In six scenes, a cross-unsafe head was over a second behind the truth, long after the last fault. The first guess was [the new order of work](../one-order-of-work.md).

**The cause.** The six had begun up to 48 s apart, and were separate clusters. All slowed between 00:33:13 and 00:33:15 by the wall clock, and those that ran on recovered about 12 s later.
Their chains published on time, so the cores were not short. A block took 0.3 to 1.5 s to be local-unsafe, in place of 0.13, and about as long again to be cross-unsafe. Each of those is one record in the agreed log.

Nothing had measured the disk then. A probe beside a later run of the timed stories caught such a spell: for 6 s the worst sync took 120 to 240 ms, in place of about 3.
The virtual disk made a fifth of its usual flushes, with no more to write. So the disk is the likely cause, and no story was seen to load it.

**The cure.** `make scenes` keeps its files in memory, if `/dev/shm` has room. A slow disk is a fault while it lasts, and the judge did not know of this one. No limit changed.

`TestForgery_TwentyForgedBatchesInARow` took 24 s, in place of 12, through the same spell. So `make attacks` keeps its files in memory too.
