# The cascade's path

An announcement with `unsent` takes these steps, from the rewind until its chains are told.

| Step | Round trips | Syncs |
|---|---|---|
| The call | 0.5 | |
| A follower passes it to the leader | 0.5, or none | |
| The record is agreed, and applied | 1 | 1 |
| Its [seal](seal.md) is agreed | 1 | 1 |
| The read barrier | 1 | |
| The push | 0.5 | |

So the floor is 4 or 4.5 round trips, two syncs, and applying one record. On loopback, with a sync of 0.4 ms, that is about 1.5 ms at 12 chains and 2.5 at 120.

## Measured

[A patch](experiments/cascade-steps.patch) notes the time of each step in running processes, and has the commands. `dense/real-peak.yaml` in it is 38 s of `real-peak.yaml` with eight rollbacks, each 60 ms after the chains publish,
and with the leader paused for one and killed for another. It ran with agents on 20 cores, and 39 s of `cascades-leader.yaml` ran beside it on 12, on a virtual AMD EPYC with no AVX-512.

| Median ms after the rewind, healthy, in one quiet run | `cascades-leader` | Peak | The step's floor |
|---|---|---|---|
| The call arrives | 0.7 | 1.3 | 0.1 |
| The record is agreed | 2.4 | 2.8 | 0.7 |
| It is applied | 2.6 | 3.0 | 0.1 |
| Its seal is agreed | 4.1 | 5.0 | 0.6 |
| The notice is counted on disk, and published | 4.3 | 5.3 | 0 |
| The barrier is passed | 4.7 | 5.6 | 0.2 |
| The first chain is told; the last | 5.2; 5.6 | 5.8; 6.7 | 0.1 |

The voters shared one disk. A sync that took 0.4 ms alone took them 0.6, and 2.0 at p90.

"After" has [the roll call](roll-call.md), one round of the barrier for all subscribers, and [the pace and direct writes](paced-barrier.md). The runs were taken in turn.
The host stole 1, 6 and 59 core-seconds from those before, and 1, 95 and 115 from those after.

| Worst cascade of each run, ms | Before | After |
|---|---|---|
| `cascades-leader`, healthy | 8.0, 6.0, 11.2 | 9.5, 9.4, 7.1 |
| The same, leader lost | 97, 99, 109 | 17, 79, 55 |
| Peak, healthy | 15.5, 14.9, 20.1 | 8.0, 23.8, 41.2 |
| The same, leader lost | 67, 48, 63 | 34, 108, 60 |

Each subscriber used to ask the quorum as it woke, so all but the first waited for a second round. At peak, the median time from the notice's publication to the last chain went from 7.3, 2.8 and 10.4 ms to 1.4, 3.1 and 2.7.

**The tail is the wait for a core.** It falls on any step, during the burst of new blocks or when the host steals time. A stolen core also lengthens the roll call, as it is meant to.

With 35 ms on every link, the clients' too, the median cascade was 354 ms in a rough trial, or 5 round trips. Two of those halves are the client's own.

## Tried or considered, and left

| Idea | Result |
|---|---|
| Fill the log's file with zeros first, and sync only data | Beside the runs above, the median was 0.38 to 0.45 ms, against 0.39 to 0.46 for an append. A file system with a journal may gain more. A copy of a running folder could then look damaged. |
| The leader appends the seal as it commits | It already does so 0.2 ms later. A seal names the state, so the record must be applied first. |
| Seal once a majority has the record in memory | Not built. It would save one sync, but the core would have to apply records that are not yet committed. |
| Raise the marks with the seal's acknowledgement | Not built. It saves a round trip, but a mark would name an entry that is not committed, and [checks would wait for elections](read-path.md). |
| Quicker applying | A cascade takes 0.11 ms at 12 chains and 1.1 at 120, and a block's two records 0.05 and 0.4 (`BenchmarkCore`, rough). |
| The log's copy in an archive | It starts when the seal is applied, and runs beside the barrier. These workloads have no archive. |

In a rough profile of three validators with 120 chains, applying took 0.04 of a core in all, Raft and its heartbeats 0.07, the other heartbeats 0.015, and checkpoints 0.005.
At peak, applying and fingerprints took under 0.01. A checkpoint of 120 chains with 15 minutes unfinalized takes 0.4 s, beside the log and not in its way.

## Between regions

`regions.yaml` is peak in three regions, 70 ms apart. The aim was four round trips, 280 ms, and the last chain was told after up to 385.

**A push does not need the whole barrier.** It must only be sure that nobody confirms an older state afterwards, which is the barrier's second condition. A request shows its sender's mark as well as a reply does.
So each validator tells the voters of a notice as it applies it. The leader's request then reaches a follower with the commit, and two of three marks are known with no round trip.

What is left is half a trip to the leader, one for the record, one for its seal, half to a follower, and half back to the leader's region: 3 or 3.5.

The two builds differed only in that. They ran side by side, three times, on 16 virtual cores each of an AMD EPYC with no AVX-512. The host withheld 502, 263 and 23 core-seconds. All six runs were valid, with no violation.

| Worst cascade of each run, ms | A whole round | Only the marks |
|---|---|---|
| Announced in the leader's region | 385, 266, 264 | 285, 227, 225 |
| In another | 318, 294, 300 | 283, 261, 257 |
| A follower is cut off | 280, 257, 309 | 247, 221, 222 |
| The leader is cut off | 735, 781, 743 | 681, 805, 637 |
| A check's p50 | 87, 81, 78 | 87, 81, 78 |
| A check's p99 | 548, 875, 330 | 643, 662, 323 |

So it gains half a trip, where we had guessed a whole one. The leader had applied the seal half a trip before the others, and its own push was what reached most chains.

**A lost leader costs six or seven trips more.** The roll call waits two trips and 50 ms, and the voters then back a candidate and elect it. Even one trip of silence and one of voting would miss the aim.
The checks' p99 was not traced. Each run has two partitions in a minute, and an invalid or cross-safe answer also needs a node in another region.

Delaying only the links between voters would have been simpler to simulate. But then every client and node would be near all three, and no network looks like that.

## The last leg at the target

With 120 chains the last was told 10 to 20 ms after the first. Go's trace of a validator showed why. Each of 132 subscribers waited for the notice, then for the quorum, and then for a turn.
Each time it queued behind all else that a notice wakes: 120 watchers, 360 polls and most held checks. Up to 270 goroutines were ready to run.

- **One goroutine waits for all who share a cursor,** and writes to those with keys itself, sequencers first. A client that has stopped reading would block it, so two more join it each millisecond.
  A write that never blocks was not built, as the WebSocket library and TLS both hold locks across it.
- **The watchers and the held checks hear of a notice once it has been pushed,** or after 5 ms.
- **A check that has waited for a poll takes a newer notice into account,** so it gives no stale valid.

These are the runs of [checks in a burst](checks-in-a-burst.md#measured). Times are in ms after the rewind.

| | Without | With |
|---|---|---|
| The deep rollback, between two blocks: the first chain is told; the last | 21, 34; 5.9, 8.4; 6.7, 13.8 | 4.8, 7.9; 5.1, 18.8; 5.1, 11.5 |
| Its last stale valid | 18.4; 4.9; 8.3 | 4.6; 4.6; 5.8 |
| The shallow one, 200 ms after all chains publish: the first; the last | 35, 52; 61, 73; 25, 39 | 20, 27; 50, 64; 27, 34 |
| `real-peak.yaml`, the worst of three rollbacks | 8.7; 7.7; 10.1 | 9.5; 6.6; 10.7 |

So the gain is within the noise, but for stale valids, and the aims of 15 and 5 ms are missed. In the shallow rollback most of the time passes before the notice, while the validators have no core to spare.
The simulator adds its own part: in one trace every push had left a validator by 10 ms, and the chains, which share a process, read them at 19 to 21.

**A notice no longer waits for the rest of its batch of the agreed log,** neither to be sealed nor to be published. That came after those runs, and its gain has not been measured.
Its one run, at half the target on a busy machine, had rollbacks 200 ms after all chains published. The first notices took 45 and 83 ms, and twice 4.4 s.
In the one of those that was traced, the announcement was applied within 15 ms, and made no notice. The dropped block had probably not been agreed yet, so that its consumers had to be refuted. [That was shown, and cured, later](bugs/announced-and-never-agreed.md).

## Less work on the path

By cf3234a8 a notice was again waiting for the rest of its batch, and the last chain was told 3 to 12 ms after the first.

| Change | Its own gain |
|---|---|
| A notice's falls are written without reflection, and the rest of it once for all. | 120 pushes take 2.5 ms, where they took 4.1 (`BenchmarkPush`, three rounds on three cores of a busy Xeon). |
| Each voter begins its pushes at another third of the notice's chains, and leaves the spared chains until last. | By arithmetic, every chain has its first copy after 33% of the pushes, where random orders took 80%. Not timed alone. |
| A notice, its seal and a halt are published and sealed at once, and not at the end of their batch. A replica that is 512 entries behind does not do so. | Not timed alone |
| [A height is applied in half the time.](core-costs.md#a-height) | See there. |

All four were timed together, in three alternate runs of cf3234a8 and b130206c. Each had the target's load for 25 s, with agents, and a rollback of one block every 3 s. The machine had 32 virtual cores of an AMD EPYC with no AVX-512.
All six were valid with no violation, and the simulator was late in all. The first run of cf3234a8 fell behind, and had cascades of 44 to 447 ms. It is left out here.

| Median, and worst, in ms | cf3234a8 | b130206c |
|---|---|---|
| Between two heights: the last chain is told | 18; 28 | 13; 22 |
| From the first chain to the last | 11; 23 | 6; 16 |
| 200 ms after a height: the last chain is told | 53; 83 | 56; 74 |

**So the last leg is halved, and a cascade during a height's digests has gained nothing.** Our guess had been that it waits while they are applied.

[A patch](experiments/cascade-steps-target.patch) then noted each step, with the same load and kind of machine. That commit also has the agreed log's lane for urgent records. These are the three runs of six from which the host withheld under 40 core-seconds. None was judged.
It withheld 150 to 1,100 from the others, whose cascades took 30 to 550 ms. In the worst of them, three had no notice within 1.5 s.

| Median, and worst, in ms after the rewind, at the first validator to get there | Between heights: 12 cascades | After a height: 9 | The step's floor |
|---|---|---|---|
| The call arrives | 0.7; 2.1 | 0.8; 1.4 | 0.1 |
| Its record is agreed, and next to be applied | 2.4; 8.6 | 8.3; 75 | 0.7 |
| It is applied | 3.2; 9.5 | 12.0; 93 | 0.5 |
| Its seal is agreed | 4.9; 17 | 19.0; 124 | 0.6 |
| The notice is published | 5.3; 18 | 19.5; 125 | 0 |
| The barrier is passed | 5.7; 19 | 21.4; 127 | 0.2 |
| The first chain is told | 6.2; 19 | 21.7; 128 | 0.1 |
| That validator has made its pushes | 8.9; 23 | 25.5; 138 | 2 |
| The last chain is told | 14.3; 33 | 36.6; 148 | 0 |

**What stands in the way.**

- **Between heights, the chains read for 5 ms after one validator has written to them all.** They share a process, in which each decodes three copies and asks its gate. How much of that is the simulator's was not split off.
- **After a height, every step waits for a core.** The record waited under 1.2 ms within its batch in eight cascades of nine. But applying it, which is 0.5 ms of work, took up to 17. The two rounds of the log took about 7 ms each, and may include a wait for the batch before.
  So quicker applying cannot cure this. The hashing workers would have to leave the cores from an announcement's arrival until its pushes. That was not tried.

The leader's loss was not timed again.

## What the gate and the log cost at the target

In a profile of three validators at half the target, through rollbacks, the gate's own looks took 0.4% of the processor time. What checks ask of `verdict` took 1.5%, the agreed log and applying it 1.6%, and the barrier 1.3%. Polls took 5%. So nothing in the gate was made quicker.

One trace of the steps with 120 chains had only 8 cores, and was not a valid run: the simulator was 13 s late. In its seven rollbacks, the call arrived after a median of 2.8 ms, and the first push left at 6.9. The last chain was told at 21. The time after the first push was not split between Belay and the starved simulator.
