# Showing overload with the project's own tools

## The problem

Four reviews made validators fall behind for good, with scripts that narrowed links and set CPU quotas from outside, as root. No workload, chaos seed or simulated seed had met it, as none had a link with a rate.
`slow_cpu` took a share of the time whether the validator needed it or not, and only for an event.

## What was built, and what lost

| Need | Chosen | Not chosen |
|---|---|---|
| A narrow link | The kernel's token bucket, at both ends of the validator's link, in Meridian's own namespaces. It needs no root. | The delay line, which is in user space and would copy every byte. Narrowing only what comes in, as the reviews did, hides a leader that sends too much. |
| Packets | 9,000 bytes, as in the reviews, so that their capacities hold | With Meridian's usual 65,000 a queue holds a few packets. 1,500 was not tried, and would lose fewer packets in a short queue. |
| A cap on CPU | Read the process's CPU clock every 10 ms, and stop it while it is overdrawn. Caps of 0.133, 0.267 and 0.5 gave 0.13, 0.27 and 0.49 cores. | A control group needs root, and differs between its two versions. |
| The judge | A lasting limit is no fault, and excuses nothing. The two events are recorded as slow links, as `slow_cpu` is. No rule or allowance changed. | A rule for halts in 2 s, which is an aim and no promise. `scripts/overload.sh` demands it. |
| Useful work | The logs of blocks that became cross-unsafe, from the judge's own truth | The validators' count of logs hashed. It read 12,100 a second in a run in which no block rose at all. |
| Wasted bytes | Receipts' bytes, less what the first and second hashings took, at the bytes for each log of the run's first seconds | The simulated nodes' own counts, which leave out agents. A read that is under way as the span ends counts as wasted, and a repeated second hashing does not. |

Only a run with limits reads the validators' metrics, so other runs cost what they did.

## The runs

Each figure is one run, on 2 to 4 cores of a busy Xeon with AVX-512, often beside another run. The simulator was 10 to 70 ms late in most, so checks' times are left out.
*After* has [the rules for full links](lateness-is-not-loss.md), at the commit that is named.

| Workload | cf3234a8 | After |
|---|---|---|
| `link-outage`, 234 Mbit/s | Collapses before the outage. 58 s behind, no useful work, 91% wasted | not run |
| `link-outage`, twice as wide | level after 28 s, 34% wasted | 4763a9d0: 11 s, 36% |
| `link-outage`, agents, 131 Mbit/s | 52 s behind and not level, 88% wasted | 4763a9d0: level after 10 s, 27% |
| `link-rollback`, agents, 131 Mbit/s | 22 s behind and not level, 80% wasted | not run |
| `link-300`, 62 Mbit/s | no useful work, 95% wasted, a halt took 3.1 s | 4763a9d0: none, 25%. ffff805f: 8,700 useful logs/s, 36%, a halt 0.4 s |
| The same with a queue of 2 s | not run | ffff805f: **still collapsed.** 530 useful logs/s, 70%, a halt 0.5 s. [That was cured later.](a-long-queue.md) |
| `link-150` with a queue of 5 ms | not run | 71ae7874: 15,400 useful logs/s, 44% wasted, a halt 0.1 s |
| `cpu-outage` | level after 15 s, 33% wasted | 4763a9d0: not level, but on a machine that had too few cores for the run |
| `cpu-outage`, half the load, on 0.3 core | 44 s behind and not level, 73% wasted | ffff805f: level after 14 s, 24% |
| `cpu-rollback` | never 4 s behind | not run |
| `cpu-150` | not run | 71ae7874: never 4 s behind, halts 0.3 s |
| `cpu-300` | 9,400 useful logs/s, 67% wasted, halts 1.0 s | 71ae7874: 12,400, 56%, halts 1.7 s |

With 71ae7874, a leader alone on 20 Mbit/s held nobody up. An outage of 10 s, with regions 30 ms apart and links half full, was over after 6 s.
`link-loss`, twice as wide, stayed level after the cures. The other workloads with a burst, a lost leader or a long halt were not run whole, nor was `make overload`.

**The reviews' capacity no longer holds.** Two validators now read each block. So 10,000 messages a second take 210 to 225 Mbit/s of each, where 12f1ce31 took 115, and with agents 70, where it took 45.
The workloads keep the reviews' widths. Without agents, "80% of capacity" is thus over 90% full, and the outage's backlog needs 164 s. Those runs fail until fewer bytes are sent. `--scale-limits 2` is as full as the reviews' case was.

**Why nothing rose at 300%.** Each socket's bytes were counted. A validator had 8 to 15 long replies at once, and TCP shared the link evenly among them. The busiest chain's block of 25 MB got 0.7 MB/s, from two or three nodes at once, while the quiet chains' newer blocks came and went.
Every block of its timestamp waited for it. With a queue of 2 s there were 25 replies, and all three validators read the same block.

## Drawn overload

**Chaos seeds from 800000** starve one validator, and then all, of each resource. Two ran at cf3234a8, and broke no promise, though a halt took 9 s. A third passed after the cures. Their events last at most 10 s, so they show less than the workloads do.

**The simulation's seeds from 6000000** give each validator a pipe each way, with a rate and a queue. A connection sends more and more until a queue overflows, and then half as much. A slow processor runs one goroutine at a time, and each step takes up to 2 ms.
Half the seeds keep a link of eight times the load for the whole run. The backlog of a storm then needs 7 s, so a recovery of over 20 s is Belay's doing.

| Belay | Seeds that fail |
|---|---|
| cf3234a8, with a first form of the link | 4 of 60. In one, a single validator came to read every block. |
| With the rules for full links | 2 of 40 |
| With the agreed log's cures too | 1 of 120: [the validators' word](bugs/long-words-fill-the-link.md) |

Neither range is in CI. One seed in a hundred still fails, and any change to Belay draws every simulated seed afresh, so a few seeds there would pass only by luck.
No lower seed has a narrow link, and the old chaos seeds draw the workloads that they did.

**Wrong guesses.**

- The first lasting links had fixed rates. All five failures in 40 seeds might then have been the load's own size, so they showed nothing.
- The simulation replaces the reading of receipts. At first that stand-in told the validator's link of no bytes, so the new rules never acted, and as many seeds failed with them as without.

## What is left

- The simulation has no agents, hashing takes it no time, and its connections ignore receive windows.
- At the target the simulator still takes 20 GB, and is late at the end of a halt. That was not worked on.
