# Stories on a fake clock

## The problem

At 12f1ce31 `make test` took 30 to 35 minutes on 32 cores, and its 871 stories ran on real processes, in real time. They mostly waited.
They also failed now and then: a stall of a second is a real fault to Belay, so [they needed stages of their own](steadier-tests.md).

A first trial ran real validators in a `synctest` bubble, with TCP in memory, by a linkname and a global switch in the product. Of 435 stories, 239 passed, and 191 needed what it lacked: another process (81), a kill (56), an object store (37), a pause (12) or cut links (5).
Twenty-four took 14 s in place of 116, and 8 s of CPU in place of 20. Frozen for 2 s, they passed 72 of 72 runs, but so did 24 of 24 in real time. So it did not show fewer flakes.

## What was chosen

| Question | Choice | Not chosen |
|---|---|---|
| How does a validator get its network? | The context names a `machine.Machine`, which also has the boot clock. The peers' transport, the nodes' limits and the bucket keep one, as they dial outside any caller's context. | A parameter of every constructor, which some fifty calls would have needed. A global switch. |
| Files? | Real ones. The clock stands still during a system call, so they cost no fake time. | A file system in memory. Only kills need one, and those stay real. |
| A bubble for each test? | One for each process, around `m.Run`, and a process for each story. No story needs a line, and subtests and `t.Parallel` work. | `synctest.Test` in each story. It forbids `t.Run`. Pools of channels and timers in `admit` and fasthttp, and `bulk`'s workers, last as long as the process, and two bubbles may not share them. |
| Which stories move? | All are tried. One that reaches a kill, a pause or the like says so, and is played again in real time. | A mark on each, which would go stale. The wasted starts cost 60 s of CPU in all. |
| The object store? | The real server, behind a relay that has a socket open only during a request. | A second S3 server, in memory. |
| Restores? | The same function as the process runs, called in the bubble. | |

Of 868 stories, 637 moved. The rest are mostly kills, then variables such as crash points, heavy work and pauses. Six say themselves that they are about sockets, or the time that a check takes.

A stopped validator must still leave no goroutine behind. In one process its goroutines are known by a profiler label, which they inherit.

## What went wrong

| What | Cause | Cure |
|---|---|---|
| Twelve stories of restores hung. | The log's copier held a mutex across requests to the store. A wait for a mutex is not durable, so the clock stood still, and the reply never came. | It holds a token. A build whose mutexes reported any that was held while the clock moved found no other, in Belay's own code, over all the moved stories. |
| 2 of 53 stories crashed under the race detector, inside the detector. | All of a bubble's timers share one of its contexts, and two threads can fire them at once: Go's issue 78156. | One Go processor. None of 637 crashed then. |
| A loop of requests would stop the clock. | With no latency, it never waits. | Each write takes 100 µs. |

## What it costs

- Work takes no time, and a connection never fills. A story about either would pass whatever Belay did, so it must call `needsRealProcesses`. Nothing checks that.
- One processor gives fewer interleavings. The race detector does not need them.
- `admit` reads a connection that is no socket by a path of its own, so only the other stories and its own tests run the system calls.
- An order is not replayed: `synctest` does not fix the scheduler. The simulation does that.

## Numbers

On four shared virtual cores of an AMD EPYC:

| Run | Stories | CPU | Failures |
|---|---|---|---|
| No race detector | 637 | 304 s | 0 |
| With it | 637 | 1,796 s | 0 |
| With real timestamps and the gate's new rules, four runs, no race detector | 655 each | 362 to 423 s | 0 |

In CI, with the race detector and at a load average of about 100 on 32 cores, all 660 passed in 427 s. The slowest takes two minutes of one core under that detector, and so bounds its stage.

## Planted defects

`scripts/guards.sh` has 26 defects whose stories moved. Each was still caught, on the fake clock. Those whose stories stayed on real processes were not run again.

## CI's stages

| Measured | Result | So |
|---|---|---|
| `test/e2e` | Its tests run one at a time: 376 s, on two cores' worth of CPU. That was nearly the whole of its stage. | It runs beside the packages, and then beside the light stories. |
| 87 timed stories, each in a process | 14 s each on average, 62 s at most, and a sixth of a core each. In one process, all took 5 minutes. | Each has a process. |
| Six of the 69 scenes | 58 s each, and half a core. | Sixteen at a time leave room for the backlog and the light timed stories. |

The heavy stories keep their stage: [sharing it failed](quicker-tests.md#what-failed). `make quick` could not take 2 minutes with `test/e2e`, the whole runs or the heavy stories in it, so it leaves them out.
Neither it nor `make test` has been timed on a quiet machine since. These parts add up to about 19 minutes, and the aim was 15.
