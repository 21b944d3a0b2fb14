# Sharing the work of digesting

## The problem

A block must be fetched, verified against its header, hashed, and compared with its sources: about 4 µs a log, and 550 bytes of hex. All chains
publish at the same instant, and blocks of one timestamp consume from each other, so all wait for the last to be digested. After a cascade
every chain publishes five blocks at once. Those bursts set both freshness and the tail of the checks: in the first profile of `peak.yaml`,
the median check took 0.6 ms for most of each block time, and 7 ms in its first tenth of a second.

Every variant below can be run at commit 09c4c63, by an environment variable, and was removed in f78b5be. Figures are single runs unless a range is
given. "Peak" is a 30 to 36 s cut of `peak.yaml` on three 4-core validators, and "tenfold" a 60 s cut of `scale.yaml` on twelve of 8 cores, each with a
five-block rollback and most with the leader killed. All ran on separate virtual machines unless said otherwise.

## Everyone digests everything, or each a share

| | Peak, all | Peak, shared | Tenfold, all | Tenfold, shared |
|---|---|---|---|---|
| Check p99 | 26 ms | 11–16 ms | 79 s | 55 ms |
| Freshness p50 / p99 | 340 / 411 ms | 213–247 / 427–516 ms | 2.1 / 25.5 s | 824 / 996 ms |
| Busiest validator | 0.96 cores | 0.79–0.84 | 3.8 | 2.0 |
| Worst cascade | 8 ms | 9 ms | 10.2 s, in 19 notices | 121 ms |

At peak, digesting everything is tolerable, and far simpler. At ten times the load each validator would have to take in 650 MB a second, and it fell
behind until the judge flagged Recovery. **Shared** it is. A digest names the hashes that it holds for, so sharing needs no owner and no lock.

## Who gets which block

**In turn:** chain *i*'s block goes to validator *i* plus a hash of the timestamp. **By weight:** the chains are laid end to end by their recent
number of logs, and the line is cut into equal lengths. On paper that takes the busiest validator's part from 48% to 35% at peak.

| Tenfold | In turn | By weight, three runs |
|---|---|---|
| Freshness p50 | 824–849 ms | 739–784 ms |
| Freshness p99 | 996–1,845 ms | 2,414–2,847 ms |
| Check p99 | 53–55 ms | 2,693–4,341 ms |

At peak the two could not be told apart. I expected weights to win, and in the steady state they do, by 8%. But the first ten seconds of those runs had a
seventh fewer definite answers. With no history all chains weigh the same, so the ten busiest, being neighbours, land on one validator; a sudden change of
traffic would do likewise. **In turn** has no such case, and no state.

## When the next in rank steps in

This timer has since been [replaced by evidence](stepping-in.md).

A dead validator leaves the ranking within 400 ms, so the wait matters only for one that is alive but cut off from a chain. A fixed 700 ms made
second-ranked validators repeat the work just when there was most of it. With a slow network that fed on itself: one tenfold run (128 kB window, by weight) never
caught up, and had a check p99 of 38 s. The wait now grows with the backlog, to at most 3 s. That run was not repeated, so the gain at that size is not measured. At peak, on one
machine, freshness p99 with the leader killed during a rollback was 996 ms in one whole run before, and 296 to 427 ms in four short ones after.

## Keeping bursts away from checks

Packing fingerprints used every Go processor, and Go polls the network only when one is idle, or every 10 ms. One pool, of one thread fewer than
the cores, now does all bulk work. Check p99 at peak:

| | One busy machine | Separate machines | Freshness p99, busy machine |
|---|---|---|---|
| Before | 19.6 ms | | 521 ms |
| One pool | 8.0 | 14.4 | 379 |
| **And an extra Go processor for each of its threads** | 6.0 | 12.6 | 411 |
| And at nice 10 | 5.1 | 12.3 | 976 |
| And at `SCHED_IDLE`, on all cores | 5.0 | 12.4 | 1,100 |

I expected low priorities to win. They gain a millisecond, and starve the digests as soon as the machine has anything else to do.

On separate machines the tail was in the network: polls and checks queued behind megabytes of receipts, or were dropped. A **receive window of 256 kB** for
endpoints within 2 ms took peak's p99 from 11–16 ms to 10.6, and ended the 200 ms stalls that [the capacity runs](capacity.md) found. Half that is
too little for the hottest block at ten times the load. A limit on concurrent streams (3, or 6) eased the checks a little (123 to 95 ms on the whole of
`scale.yaml`, within the spread of runs without it) and delayed catching up, so it went.

## Hashing

Keccak was most of a digest. Four at a time with AVX2, on 4 cores, the hottest block's receipts take 84–90 ms in place of 109–123, and its fingerprints 19 in place
of 39. At first the fingerprints became four times *slower*: the permutation leaves the vector registers dirty, and SHA-256's instructions then pay for it on Intel
processors. One `VZEROUPPER` cured it.

## A validator that returns

At ten times the load, an empty validator asked for 2,000 blocks at once, hedged each over eleven peers, ran out of 20,000 file descriptors and exited. Fetches from peers are now
bounded over all chains, clients may hold only half of the descriptors, and a validator takes no share until its index holds the recent past. Its return went from 7.3 s to between 0.6 and 2 s.

## What is left

At ten times the load the hottest block is 118 MB of JSON, and no standard method fetches part of it. `curl` alone, in a quiet moment, took 599 ms to fetch it between two of these
machines. Every other block waits for it, so freshness p50 is over 800 ms, and tripling the chains' machines did not change that. After a cascade it passes 1 s, from when the
judge starts to time checks of those blocks. That, and the queues that it fills, are what the p99 at that size consists of.
