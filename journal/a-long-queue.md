# A link that queues for seconds

## The problem

[The rules for a full link](lateness-is-not-loss.md) go by bytes and by lost packets. With a queue of 2 s nothing is lost, and at 300% of its capacity the cluster [did no useful work](showing-overload.md#the-runs).
A model printed each validator's link, and its sockets, twice a second. One link of 62 Mbit/s carried 15 replies with windows of 512 kB, so the round trip was 1.3 s. Five causes fed each other.

| Cause | Now |
|---|---|
| The best rate from before the link narrowed counted for 3 s more. The link did not look full, so every read was asked of all three nodes. | A delay of 100 ms beside replies that wait ends that rate, as lost packets do. |
| Replies came in gusts. Two thin ticks widened the windows fourfold, each tick, before any effect could show. | Slack takes 300 ms or a round trip to show. Windows widen once in that time, and go back if only the delay grows. |
| A transfer was starved after 500 ms, which was less than a round trip. The even share was reckoned among those that kept pace, so a dozen that had all waited once stayed starved. | The delay is allowed for, old debts are dropped, and any transfer with a 64th of the link counts. |
| Heartbeats came in gusts too. Each validator took the others for dead, and all three read the largest block to its end. | The kernel's round trip is allowed for. The later in turn gives up its fetch. |
| TCP shared the link evenly, so the block that all others waited for got a tenth. | Beside a late fetch, blocks that could only wait go one at a time. |

Races that had begun still took half of the bytes. A reply that trails is now given up.

## How to learn the delay

| Option | Verdict |
|---|---|
| The kernel's estimate for a reply that is being received | It includes the sender's thinking, and is stale on a connection that has been idle. Not built. |
| The streams between validators | They include the peer's queue, and a sole voter has none. They are used only for whether that peer is alive. |
| **The least lateness of any small call, or handshake, in the last 300 ms** | Chosen. One slow node does not raise it, and the polls are made anyway. |

A fair queue hides the delay. The rules are then the earlier ones.

## Figures

The case is `link-300-long-queue` with its narrow span cut to 26 s, on four to six shared cores of a virtual Xeon. **Each row is one run,** and has the rows above it. The calm would carry 8,900 logs a second.
Useful work comes in steps of about 2,300, as each timestamp has to end. Waste includes the reads that were under way at the end.

| | Useful logs a second | Hashed | Bytes wasted | Slowest halt, s |
|---|---|---|---|---|
| 62735a4c, twice | 0; 1,500 | 4,100; 5,300 | 80%; 74% | 9.2; 6.1 |
| The delay | 0 | 7,900 | 64% | 0.9 |
| Shares by the round trip; one fetch of a block | 0 | 9,100 | 47% | 0.4 |
| Early blocks one at a time | 6,600 | 9,100 | 43% | 0.7 |
| A reply that trails is paused (four runs, with small changes) | 0 to 7,200 | 8,300 to 10,800 | 34 to 49% | 0.2 to 1.9 |
| It is given up; a chain is quick only by a fetch on the narrow link; the 64th | **12,300** | 14,000 | **16%** | 0.3 |

These are one run each with all of it, on two to four cores. *Before* is from the earlier entries, unless it names 62735a4c.

| | Before | Now |
|---|---|---|
| `link-300-long-queue`, all 40 s: useful logs a second; waste; slowest halt | 0; 70%; 2.3 s, at 62735a4c | 13,000; 13%; 0.3 s |
| `link-300` with agents, 35 Mbit/s: useful logs a second; waste | 13,100; 39% | 18,300; 5% |
| `link-outage`, side by side: level after; waste | not in 27 s; 35%, at 62735a4c | 18 s; 15%. Beside another run on the same cores, 24 s. |
| `cpu-outage`: level after; waste | 7 to 15 s; 24 to 33% | 5 s; 11%. Second hashings were a sixth of the work. |

## What failed

- **Leaving a reply unread,** so that TCP stops its sender. [The patch](experiments/paused-replies.patch) lost nothing if the one in front was false. But the kernel took 1 to 2 MB more for each pause, and handed it over at once, so that the link seemed twice as wide.
- **The reply with the most bytes as the one in front.** Two that share a link evenly pass each other with every packet, and neither ever trailed. It now takes a lead of a quarter.
- **A chain's last fetch as the sign that it is quick.** That had often been made before the link narrowed, so every chain was quick, and none kept to the order.
- **Holding back blocks whose chain has a digest that waits.** Few do, as checks get retry and sequencers then consume nothing. It goes by cross-unsafe.

## Work that can wait

The four oldest pieces began each second, whatever the burst. With 12 chains that was every second hashing, so none was put off. They now get a tenth of the bytes.

The agreed log has one connection to a peer, and second hashings have scores. So those, and copies of transfers, now wait [while the log's bytes do](bugs/rejoin-starts-over.md).

## What was not done

- **The older timers and limits stay:** `maxBesideAgents`, a flow's credit, and the fixed windows of near nodes. They act before a link has shown that it is full, which takes half a second. Only those windows kept the first queue here under 1 s.
- The archive's bytes, peers' pages and a checkpoint's download are still not counted, and have no windows. They now show as delay.
- A validator that is behind for its nodes' sake still says that it is short of bandwidth.
- The simulation's polls tell no delay, and its replies are never given up.
- Not run: fair queues, distant nodes on a narrow link, the target, and an hour of drawn faults.

Three leads were read, and left. A canceled record may still be appended, as `Append` says. Bulk keeps to a cut stream for 15 timeouts, which delays one follower. A frozen disk stops its own validator's orders for second hashings, but each other validator gives them too.
