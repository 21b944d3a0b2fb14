# Hunting with chaos

**The problem.** Ninety-six chaos seeds in a row showed no fault in the validator. Either it was right, or the seeds were too kind.

**Draw more faults into the same 75 s.** `--rounds` repeats the draw, and leaves each seed's single round as it was. The first 88
seeds of three rounds gave five violations. One was Belay's, and four were cases that the judge lacked. The bugs were where a second
fault lands in the 100 to 300 ms of a refounding, which one round seldom hits.

**Wrong guess: that answering means a quorum exists.** Once reads needed no leader, voters that had left etcd kept confirming them
from memory. Every answer was in order, but for 20 s no halt could have been committed. We could have taught the judge to allow
it. Instead such a voter now counts for nothing: an operator must be able to stop whatever still says valid.

**Wrong guess: that a cache needs no writing back.** When all three voters lost power at peak load, each fetched over a minute of
receipts again. Asking the kernel to start writing each block, without waiting for it, changed this (one run each, with
other changes between):

| | Checks given up | Check p99 | Memory |
|---|---|---|---|
| Left to the kernel | 103,245 | 53 s | 1,417 MB |
| Written back at once | 0 | 18 ms | 422 MB |

It costs two writes a block, which a very slow disk feels.

**Alive is not the same as useful.** A voter whose disk did 20 operations a second fell far behind, but kept its turn at digesting.
Now one that lags by 400 ms rests. Freshness p50 went from 808 ms to 287 and 238 ms in two runs. Check p99 was 1,057 ms before,
and 217 and 3,777 ms after, so the tail is not cured.

**Not solved.** After a heal, an election sometimes takes seconds: over 5 s at worst (seed 1327, three rounds), which
ended in a needless refounding. A workload made to copy that case elected within 2 s, six times out of six.
