# The target over real links

## The questions

On one machine the simulator competes with the validators, and loopback hides the links. [The last runs on separate machines](scale-out.md) collapsed.

1. Now that lateness is not taken for loss, does the target hold with a machine for each validator, and what do its links carry?
2. What breaks next: at 600 and 1,200 chains, and at twice the target on six validators?
3. Where does the time go now, and why do runs differ a hundredfold? That takes one machine of 32 cores. [The answer](the-target-after-overload.md) has its own entry.

The first takes nine machines of 8 cores: three validators, three for the chains and their agents, two for the entry points, and one for settlement and the judge. Twice the target takes sixteen.

## The answers

1. **Not on these machines, but it no longer collapses.** Blocks stayed within 9 s of their chains, where cf3234a8 fell a minute behind and then stopped. Only 57% of the messages were consumed, and finality missed *recovery*.
2. **600 chains keep every promise that the judge enforces,** with a check p99 of 0.6 s. [1,200 fall behind](bugs/twelve-hundred-chains.md). Twice the target on six was 30 to 50 s behind throughout.

No answer or notice was wrong in any run.

## The machines

Each was a virtual AMD EPYC of family 25, with AVX-512 and 8 cores. They were 2 ms apart, through tunnels that use a validator's own cores. One stream carried 57 to 380 MB/s.
Their clocks were 27 to 116 ms apart, always within the 100 or 150 that the judge allowed. **They are a poor instrument:** their hosts withheld up to 3.5 cores of a machine, on average over a run.

```sh
bin/meridian run WORKLOAD --agents --out DIR --hosts hosts.yaml --host NAME --start TIME --gather   # on every machine
```

## Every run

Each row is one whole, valid run, in which the simulator was late. The first three had the same machines. The runs of many chains have peak's messages and no agents. Times are in ms. A check that is given up counts until the run's end.

| Load | Build | Check p50; p99 | Freshness p99 | Consumed | Cores | Memory, GB | Received by each, MB/s | Broken |
|---|---|---|---|---|---|---|---|---|
| the target | cf3234a8 | 403; 151,482 | 52,236 | 39% | 13.8 | 8.8 | 268 to 422 | *recovery*, *nodes*, *cascade* |
| the target | 31f7255b | 630; 116,951 | 12,342 | 36% | 13.5 | 4.5 | 210 to 326 | *recovery* |
| the target | b67309ec | 118; 92,107 | 7,732 | 57% | 12.8 | 4.4 | 259 to 349 | *recovery* |
| half of it; two validators each lost over 3 cores to their hosts | b67309ec | 107; 55,450 | 12,843 | 55% | 9.7 | 3.5 | 145 to 186 | nothing |
| twice `target-paced`, on six | 144903ac, with c0e334a2 | 66,990; 183,007 | 38,372 | 13% | 24.6 | 4.9 | 185 to 426 | *recovery*, *nodes*, *cascade* |
| 600 chains | 31f7255b | 16; 636 | 2,588 | 91% | 9.6 | 4.5 | 73 to 87 | nothing |
| 1,200 chains | a62ece5c | 1,621; 105,874 | 26,819 | 41% | 14.0 | 7.8 | 45 to 75 | *recovery* |

Two more runs never began, as a machine was not ready in time: one of half the target, and one of 1,200 chains.

## What the machines and links did

This is the target at b67309ec, from the kernel's counters. A range is over the three validators' machines, and the first was dead for 20 s.

| Of 8 cores | |
|---|---|
| Programs, the tunnel among them | 2.8 to 3.9 |
| The kernel | 1.9 to 2.4 |
| Withheld by the host | 0.3 to 1.1 |
| Waiting for the disk | 0.03 |
| Idle | 1.2 to 2.2 |
| Received in the busiest 2 s, MB/s | 462 to 599 |
| Sent, MB/s | 22 to 52 |

So receiving about 300 MB/s costs two cores or more here, and little is left for a rollback. The validator whose host withheld least did the most: 54 million first hashings in 108 s, against 44 and 48.

At 31f7255b, 18% of the receipts' bytes still came from nodes, as JSON, though agents had missed only 60 blocks. The index and the record of transfers now [read a recent block again from its agent](lateness-is-not-loss.md).
At b67309ec that share was 5%, and 4.5% of first hashings were repeated. The two builds differ in other rules too.

## What stands in the way

Each log's 250 bytes cross a link twice, once for each hashing. That is about 270 MB/s for each of three validators, before any backlog. A deep rollback adds 1 GB to each.
Only fewer bytes or wider links would change that. Links of 10 Gbit/s were not to be had.

Rollbacks of one block took [up to 8.5 s and 15 notices](bugs/many-notices-while-behind.md) while the validators were behind.
