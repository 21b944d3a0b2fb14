# Lateness is not loss

## The problem

On links that were half full, [one outage left every validator behind for good](bugs/d-lateness-was-taken-for-loss.md). Each layer had a timer, after which it fetched the same bytes again.
A trial that turned the repeats off caught up in 18 s, but gave up the promises about slow nodes and validators. So a validator has to tell a slow sender from its own full link.

The case is 12 chains of three nodes, 10,000 messages a second, and three voters of one core each. Each has a link of 234 Mbit/s, or 131 with agents, with a queue of 50 ms and packets of 9,000 bytes. All are down for 20 s.
**Those links are no longer half full.** Since [the second hashing](second-hashing.md), each block crosses a link twice, and the load takes 210 Mbit/s where 12f1ce31 took 115. With agents it takes 65, against 45.

## How to tell that the link is full

| Option | Verdict |
|---|---|
| The kernel's round trips, above their least | Not built. A fair queue hides the delay from polls, a node's thinking adds to it, and it says nothing of CPU. |
| No signal: charge races for the bytes that they throw away | Not built. On a full link the account is always spent, so a node that really drips waits too, and a tenth is always wasted. |
| The rate, against the best of the last 3 s | A smooth load on an idle link is always at its best. |
| **That, while replies linger** | Chosen. A reply lingers once it has been arriving for 25 ms. It needs only the bytes, works with any queue, and covers CPU too. |

It is wrong in one way: a link also looks full while its only senders are slow. So one late read at a time is still raced. If the repeat wins, the best rate rises, and the link no longer looks full.
If the first reply wins, no such race begins for ten times as long. That is the repeats' tenth, counted in time. A lone late read is therefore raced just as soon as before.

[Package `ingest`](../internal/ingest/README.md#a-full-link) has the rules that follow from it.

## Figures

They are from five shared cores of a virtual Xeon, with two clusters running at once. **Each is one run, unless it gives a range.** *Level* means that no sound block has waited 4 s to be cross-unsafe.
The workloads are those in `workloads/overload`, with `--scale-limits 0.56` for agents, or a script with the same load. The later figures have the rest of this release too.

| | cf3234a8 | Now |
|---|---|---|
| Outage, no agents | 78 s behind after 50 s | level after 19 to 20 s, in four runs |
| Outage, agents | 52 s behind after 50 s | level after 7 to 10 s, in three |
| Outage on half a core each, which is 72% used | not run | level after 7 and 8 s; 25 s in a run whose simulator was starved |
| The leader is lost, and returns with an empty disk | not run | at most 5 s behind |
| A rollback five blocks deep | not run | level after 11 s; with agents, never behind |
| Links of 124 Mbit/s: useful logs a second, where the calm would carry 17,700 | not run | 22,200 |
| Links of 62 Mbit/s, where it would carry 8,900 | not run | 8,700 and 11,200 |
| Agents and 35 Mbit/s, where it would carry 16,000 | not run | 13,100 |
| An eighth of a core each, where it would carry 18,000 | 9,400 | 25,400 |
| A halt in those four | 1.0 s on the CPU | at most 1.3 s |
| Receipts' bytes that are wasted while behind | 91%; 67% on the CPU | 14 to 19% after an outage; 27 to 39% on the CPU, and at 62 and 35 Mbit/s |
| 25 Mbit/s for a load of 13, and an outage of 15 s | 30 s behind for good, at 12f1ce31 | 3 s behind after 21 s; halts in 0.7 s |
| 5 Mbit/s for a load of 4.4, beside the peers' traffic | no halt for 15 s, at 12f1ce31 | halts in 0.7 to 3.8 s, in two runs, with [the log's changes](full-links.md); it stays behind |

Useful work can pass the calm's, as second hashings wait. Wasted bytes include those still on their way, audits, and blocks that the record of transfers reads again.

### Each rule's own gain

[A patch](experiments/full-link-without.patch) turns off one at a time. This is the outage with no agents, and its first 20 s afterwards.

| Without | Level after | First hashings, logs a second | Mean queue, kB | Packets dropped |
|---|---|---|---|---|
| nothing | 20 s | 43,300 | 285 | 257 |
| excusing a read that keeps pace | **10 s behind after 36 s** | 26,000 | 486 | 385 |
| holding back work that can wait | **8 s behind after 36 s** | 35,300 | 365 | 317 |
| windows | 18 s | 42,000 | **1,027** | **10,407** |
| counting a fetch until it ends | 18 s | 42,500 | 288 | 270 |
| comparing links with the peers' | 16 s | 43,200 | 244 | 146 |

So in this case **the last two gain nothing that one run can show.** They are kept for the cases of their tests, and of the thin links, where 15 fetches at once overflowed the queue at the least window. That was not run without them.
Windows gained no speed here either. With agents, the builds whose queue stayed full were level after 12 to 18 s or never, against 10 s.

Reading a recent block again from its agent, and racing nothing while packets are lost, came together. With agents they cut the waste from 33% to none at 69 Mbit/s, and from 64% to 39% at 35.
After the outage it fell from 32% to 14%, with audits passed over too.

### The cost in the calm

A mutex is taken for each read of a socket, and one `getsockopt` is made for each reply in each 50 ms. That was not measured alone. These are one run each, and none had a violation.

| | cf3234a8 | Now |
|---|---|---|
| `one-slow-link-forgery.yaml`: worst cascade; freshness p99; check p99, in ms | 1,169; 1,089; 2,858 | 1,172; 1,078; 2,945 |
| `far-apart.yaml` at a quarter of its load, for 44 s with no history: the same | 1,309; 1,302; 168 | 1,345; 1,264; 142 |

## What failed

- **The first build still collapsed with agents:** 46 s behind. Its queue stayed full, and lost packets starved reads, which were then raced. Four causes were cured together, and it was then level after 18 s.
  A validator whose polls were late asked for peers' copies, as JSON. An agent that lost two races was passed over. Drafts were read 20 s ahead of their turn. Lists of transactions were not counted.
- **A connection that is opened behind a queue takes it for distance,** and its window then keeps that queue. The least round trip is now kept by host, and is halved until it has been seen on a quiet link.
- **The best rate was first that of the third best tick.** After a loss, TCP hands over much at once. The link then seemed to have room, the windows widened, and more was lost. One validator in three stayed so. It is now a mean of six ticks, and nothing widens while packets are lost.
- **Windows that follow the rate can spiral down.** In a model, a path that grew from 1 to 60 ms left 4% of the link in use. They now widen fourfold when replies wait on a link that is not busy, and narrow slowly.
- Pausing the later reply of a race would save most of its bytes. It was not built: a liar that keeps pace could then hold the honest node up.
- Compression would cut the nodes' bytes to a fifth. The simulator's nodes have none, so it could not be measured.

## What is left

- **Finality can take longer than Recovery's 20 s,** as it waits for second hashings. With no agents, the outage's floor for those is 131 s, and the judge fails that run. Only fewer bytes would cure it.
- The aim of a tenth wasted is missed. On a thin link with large packets, the least windows of a dozen replies overflow the queue.
- The least link that carries a load was not searched for. The aim is 1.15 times its bytes. At 1.11 times the calm stayed within 4 s of level, and second hashings trailed.
- A read that fails still begins again, and [some limits still go by age](bugs/d-five-time-limits.md). The archive's bytes, peers' pages and a rejoin are not counted, and pushes have no window.
- `maxBesideAgents`, a flow's credit and the fixed windows of near nodes remain. They act before a link has shown that it is full.
- Not run: the target alone with these changes, peak on gigabit links, other queues and losses, a burst, and an hour of faults.
