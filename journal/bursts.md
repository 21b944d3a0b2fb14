# Bursts of receipts, and 1,200 chains

After a rollback five blocks deep, every chain publishes five blocks at once. With a transaction for each log that is about 1 GB of receipts at peak, and 10 GB at ten times that.
This is what broke on [machines whose links carry 60 to 230 MB/s a stream](performance-to-de916af3.md#the-machines), in the order in which it was found. Each figure is from one run, with a profile or the
validators' counters, and most steps changed several things at once.

## A full link made more work

At first `real-scale.yaml` did not get over its first cascade for 40 s. The run was invalid, and the median check took 20 s at the worst. Every timer that stepped in for something slow
added load to a link that was slow because it was full:

| What stepped in | What that cost | Now |
|---|---|---|
| Up to 64 fetches ran at once. | Polls and checks queued behind their receipts. | Four large fetches at once, each chain's next block first (23ed08e). |
| A slow reply was asked of the next node too, and then passed to the next validator. | One validator read 17 GB for 3.5 million new logs, which need 4 GB. | A node is allowed the time that other replies take of the link, and a longer pause the more it has sent. |
| A client asked one more validator at each silence, up to all twelve. | By the code, up to twelve times the checks. | One request in ten may be repeated. Beyond that, it waits 250 ms more. |
| The index asked the chain 40 ms after each peer. | Receipts are a hundred times the size of fingerprints. | The chain is asked once the peers have failed, or after 1 s. |

I thought that the last of those explained why blocks stalled for 3 s when a paused validator woke. It came back in two runs of the next nine. A counter showed 47 blocks fetched from the chains,
so my second guess was that a validator which has just woken has heard no heartbeat, and takes all its peers for dead. It now looks again for 300 ms (2a1489b).
I did not prove that, and ran only three more pauses.

## The receive window

[An earlier entry](capacity.md) bounded it to keep queues short. With few fetches at once, the bound is what limits the busiest block.

| Window for each reply | `real-peak.yaml`, check p99 | `real-scale.yaml` |
|---|---|---|
| 256 kB | 189 ms | three fetches at once: caught up 7 s after a deep rollback |
| 512 kB (12c0169) | 108 ms | the median check took twice as long between cascades |
| 1 MB | 51 ms | not run |
| The kernel's | 34, 53 and 54 ms | receipts were read twice again, and it took over 11 s |
| **1 MB, shared by the replies that are arriving** (1d782c3) | 92 and 2,018 ms, the second with that stall | as with 256 kB |

No fixed window suits both, and I kept the one that recovers at ten times the load. Steering it by the delay that polls see would be better. The runs were on three sets of machines.

## Held checks

They took 52% of a validator's CPU at peak. A check of several messages, with one cross-safe and one not yet at its level, looked *unconfirmed* whenever settlement had not
just been read. So it was made again, with a quorum and a poll, every 2 ms. A log that is found but not vouched for no longer decides the reason, if the check is retry anyway. And a held
check is looked at only once its blocks have reached their level (6036b45). They then took 8%. At ten times the load, in a cascade, they still take a third.

## 1,200 chains

Even with many heads in one record (f96c395), under half of the checks were answered, and at times one in a hundred.

| Bottleneck | Now |
|---|---|
| 58% of the CPU found which blocks' support stands, in time quadratic in the chains, and again for each request. | Requests share it. For cross-unsafe blocks it takes one pass over the chains, unless one is in doubt. |
| Each sequencer's heartbeats got every chain's history. | They get a short reply (dd1d0e7). |
| A settlement block's 18,000 hashes did not fit in a record, so some chains' batches followed one at a time, and checks got retry meanwhile. | A record takes 32,768 (040e265). That only moves the limit. |
| The index kept 1,024 files open, so each new block had to open one. | One more for each chain. |
| A voter with an empty disk replayed the log for 15 s. | Checkpoints are also due by work. It follows after 6 s, but still needs 15 s to answer for every chain. |
| The judge had not finished after 3 minutes. | It looks up faults by node, and records only the chains that a step changed: 65 s. |

What is left is a tail at each block time, when all chains publish together and the simulator's own machines are slow to answer polls. I did not separate their share from Belay's.

## Not tried

- **Moving fewer bytes**, which is the only cure for the misses on real blocks. [Moving a block's logs](moving-logs.md) measures eth/70.
- **Answering the ready part of a batch first.** Between cascades, p99 at peak is about 10 ms. The rest of the tail is checks that wait for a block's receipts, which that would not help.
- **Letting the client ask a majority itself**, to save a round trip.
