# E5: check p99 is over 50 ms (open)

**How it shows.** At peak on realistic blocks, and in some runs with faults: see [performance](../../docs/guarantees/performance.md). With a delay between processes and many old messages (`workloads/far-apart.yaml`),
most checks wait over a second for a while after a start or a rollback, and some are given up.

**Cause, after a start.** An old block that no validator has takes at least two round trips to a node. Four are read at once for each chain and key, and each node has a ration of 20 reads a second. The other cases were not traced here.

**Why it stays.** The cure is work on speed, and none was tried.

**Test.** `TestChecksOfManyOldMessagesAreQuickAfterAStart`, expected to fail. It checks 400 old blocks of nodes that are 20 ms away, and the median is over 10 s. Delays and rations set that time, so no machine is fast enough to pass.
It shows neither the load at peak nor the time after a rollback, which need a quiet machine and minutes.
