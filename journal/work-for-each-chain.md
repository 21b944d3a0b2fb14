# The work that each validator repeats for each chain

**The problem.** Three validators took 1.5 cores for 120 idle chains. 300 chains had a check p99 of 2 s, and [1,200 fell behind](scale-out.md#what-1200-chains-would-need).

**What came of it.** The work that grew faster than the chains is mostly gone, and a late poll no longer opens connections without a bound. With 600 chains that is a tenth of the CPU, and two fifths of the check p99.
**The cost of a poll is unchanged, and so, within the noise, is that of 120 chains.** 1,200 chains, and block times other than 2 s, were not run.

## Where it went

These are cores of three validators at cf3234a8, each from one profile on a busy Xeon. *Target* is a whole run. The others are 8 s, on three cores that the simulator shared.
*300* is `many-chains.yaml` with three voters, 1,500 messages and 500 checks a second, in the calm and after a deep rollback. *600* is the same, and had collapsed for want of cores.

| | 120, idle | Target | 300; after | 600 | Grows with the chains as |
|---|---|---|---|---|---|
| Polls | 0.23 | 0.57 | 0.21; 0.22 | 0.16 | their nodes |
| of that, system calls | 0.05 | 0.15 | 0.05 | 0.04 | |
| Dialling nodes | 0.01 | | ; 0.03 | **0.23** | lateness |
| Go's scheduler, monitor and stacks | 0.19 | 0.47 | 0.21; 0.16 | 0.13 | |
| `belay_status` | 0.07 | 0.09 | 0.08; 0.07 | | their number |
| The histories in `belay_node` | 0.005 | 0.005 | 0.017; 0.015 | 0.03 | its square |
| Timing silences | 0.008 | 0.009 | 0.037; 0.028 | 0.02 | its square |
| Tracing holds for the diagnosis | | | 0.012; 0.065 | | **its cube** |
| Dialling and closing between peers | 0.005 | | 0.035 | 0.013 | |
| All | 1.18 | 9.15 | 1.81; 1.90 | 1.41 | |

An empty cell was too small to show, or was not read.

**The floor of polls.** A low head counts as watched only if no gap is over 350 ms, and a freeze is timed from the poll before. So each node is polled four times a second, and twice more for each block: about 5,400 a second for three validators at 120 chains.
At [16 µs for its system calls](idle-work.md#where-it-goes) that is 0.09 core. They take 0.23, or 43 µs each.

## The changes

| Change | Its own gain |
|---|---|
| [Second requests are paid for](bugs/late-polls-open-connections.md) from one budget, and refunded if they were needed. | At most 10 connections a second in vain, after the first 64, where each late poll opened one. The collapse at 600 was not run again. |
| A hold is traced to the first cause found, which is remembered. It was the whole support of each held block. | `BenchmarkTraceOf600Chains` takes 7.5 ms. Those supports alone took 178. That is once a second. |
| The list of watchers is kept. Each chain's silence made it again, twenty times a second. | 0.026 core at 300, by the profile |
| With 32 chains or more, `belay_node` keeps its histories for 2 ms a chain, as a status keeps its nodes. | 0.017 core at 300. As 600 chains started, the histories took 0.09. |
| Up to 512 idle connections to a peer, and not 64. All chains build at once, and each block brings requests. | 0.035 core at 300, without TLS. It costs some hundreds of open files. |
| Beyond 125 chains, peers are asked what they hear less often: every 250 ms at most. A notice that waits does not wait for that. | Not timed. As 600 chains started, those replies took 0.17 core. |
| [A peer whose word is long](bugs/long-words-fill-the-link.md) is asked less often. | 1.0 MB/s from 2.8, in one simulated seed, which still fails. |
| `belay_notices` writes falls as pushes do. Each sequencer asks for the last notice whenever its stream is late. | `BenchmarkWriteAPageOfNotices` takes 0.28 ms, from 1.08. In one overloaded rollback at 300, such replies took 0.2 core. |
| A status looks for no rival of a node that is on its branch, and three like it. | Not timed. Together those took under 0.02 core at 120. |

[Open files](bugs/out-of-open-files.md) and [a deep reorganization](bugs/deep-reorganization.md) have files of their own.

## Together

These are three alternate runs of cf3234a8 and f585c9b7, on 32 quiet cores of an EPYC of family 25. The later has all of the above but the long word and `belay_notices`, and nobody else's work.
The load is 24 s of `many-chains.yaml` with 600 chains, no readers, 20,000 messages a second, and a deep rollback at 13 s. A validator had 4 cores. All were valid with no violation. The simulator was late in five, by under 17 ms.

| | Before | After |
|---|---|---|
| Validators' cores | 7.93, 7.48, 7.15 | 6.72, 6.68, 7.18 |
| Check p99, ms | 1,687, 1,144, 1,167 | 630, 784, 710 |
| Wait p99, ms | 1,773, 1,355, 1,342 | 1,203, 1,067, 1,277 |
| Freshness p99, ms | 2,121, 1,704, 1,573 | 1,939, 1,410, 1,827 |
| Consumed | 83%, 88%, 83% | 87%, 87%, 86% |
| A validator's memory, MB | 2,669, 2,622, 2,664 | 2,774, 2,686, 2,748 |

The host withheld 7 and 11 core-seconds from the first run and the last. In the calm, the p99 of each 2 s was between 40 and 180 ms with both.

One run of each build at 300 chains, on the three shared cores, went the other way. The old one kept up, with a p99 of 2.2 s. The new one fell behind after the rollback, and its run was invalid: the simulator was 2 s late.
Those cores were 90% full before the rollback, and the machine's other load was not the same. It was not repeated.

## Wrong guesses, and what was not built

- **That a poll has a large part to remove.** At the target, after its system calls, the largest parts are its goroutine's `select` at 0.033 core and decoding new headers at 0.03. Then come over fifty of about 0.003 each, which look like cache misses.
  An unchanged reply that moved only a time would save at most 0.05, and readings would no longer be immutable.
- **That many polls serve no answer.** A forgery of a posted block has its chain polled, though settlement would do. By the workload's ages, that is under a tenth of the forgeries.
- **That a status could be written once for a state.** Its heads rest on readings asked for after the call arrived, and with 120 chains the state changes more often than anyone asks.
- **The first tracer searched breadth first,** and reused only whole holds. It took 550 ms on the benchmark, as each chain's sources came later in the list. Depth first remembers each block on the way.
- **More idle connections to peers, by themselves.** With them, the case with 1,024 open files did no work at all. So they, and those to nodes, now take a share of the limit.

With several causes, a hold is now put down to its own source before a further one. It used to be the next chain by index.

## What stands in the way

- **No row is over an eighth.** At 300 chains polls are 12%, JSON calls 11%, the scheduler 11%, requests between peers for each block about 17%, and sequencers' heartbeats 7%.
  The requests between peers could be batched for all chains of one height. That was not built.
- **Polls** cannot be fewer under the gate's rules. To make them cheaper takes one loop over all sockets, with WebSocket frames and TLS of our own, for at most 0.3 core at the target.
- **Still the square of the chains:** the bytes of `belay_node` and `belay_notices`, as each sequencer asks for all chains' when a validator is slow; and each `belay_block`, which finds a whole support.
- [Late polls start copies of logs.](bugs/late-polls-start-copies.md)
