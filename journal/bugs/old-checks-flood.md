# Floods of old checks, and the audit's seed 2

**Found by** a model that was running `make floods`. Other work took a tenth or more of each core, so no figure here is from an idle machine.

## Two changes had broken the sieges

- Each timed a rollback to a childless rival, which is no longer proof. The rival now has a child.
- Beside a long history, the voters were still unready after 100 s. That history lies below a hole. A stack showed `fillBelowHole` asking the peers, and by reading it goes down one height at a time, as no peer has proved its marks. That was [mended later](unready-below-a-hole.md). The two sieges now wait for answers.

## Vast checks by many keys

A sequencer's p99 was 211 ms, and 497 ms with a profiler. Loading unsealed segments took 66% of the core. Answering the peers' questions took 41%: a claim that misses is asked of each peer, which loads the segment too, in no client's slot. A turn that compared one claim often lasted 60 ms.

These are single runs of `TestIsolationFromVastChecksByManyKeys`, on 8 cores of a busy virtual Xeon. The limit is 50 ms.

| Change, each on top of the last | A sequencer's p99, ms |
|---|---|
| None | 214 |
| A closed segment remembers its marks' writers, so it is not loaded again only to find that none counts. A load allocates less. | 234 |
| A page that no peer gives, and the archive lacks, is paced as a failure | 47, 45 |
| [A patch](../experiments/floods-that-crowd.patch): a lane starts two goroutines at a time, and the peers load one segment at a time | 53 |

The first change took loading from 35% of the core to 7%, and the failed requests then took its place. They were priced at 10 µs, cost several times that, and thousands were runnable at once.

**It is eased, not cured.** The test no longer fails every time, so its mark is gone, and what is left is listed under E5. The slow checks are spread over the whole run, and were not traced.

## The other sieges

All 33 stories of isolation ran once at about a735195d, on those cores, and 29 passed. No notice met its 2 s for want of a proof. That failure had come from settlement's blocks sharing timestamps, and c3b4ea92 had mended it.

| `TestIsolationFrom` | What was late | With the patch's first part, and the disks in memory |
|---|---|---|
| `ChecksAllOverTheDisksHistory`, another key | checks, 105 ms | 42. The slowest, 149, were the flood's first. |
| `VastBodiesThatNeverEnd` | a new connection, 1,180 ms | 451. With a whole core for accepting, which the patch also has, 281 and 172. |
| `AnotherSequencersWord`, announcements | a halt, 3.4 s, and a notice, 4.0 s | 23 ms; 1.2 s |
| `BodiesThatEndEarly`, one case of six | a halt, 257 ms of 250 | 5 ms |

In the last two, checks stayed quick while commits stalled. We suspect the shared disk's syncs, but did not show it. One run each proves no cure.
The patch was left out, as the stories and the simulation had not run with it. `flood.yaml` and Meridian's own tests of `make floods` were not run.

## The audit's seed 2

One run, of five voters and a reader on three shared cores, failed 21 rules. Many of those had nothing to examine, as it stopped before its restore.

- No check got retry before its `wait` was up, of 16,853. By reading, one that there is no room to hold gets its usual reason at once, as the API allows. The audit excuses only `overloaded`.
- In the floods, halts took over 2 s, and two notices took 13 and 24 s. That was not traced.
- After a chain's key had announced made-up blocks, no validator agreed with the truth within 30 s, and they served from 168 to 216 of 227 notices. That was not traced either, so it is not known whether they were only behind.

## The cause: threads that never slept

These runs had quiet cores of a virtual machine, with Linux 7.3 and a tick of 4 ms. With no change, `VastChecksByManyKeys` had a p99 of 62, 59 and 57 ms. Each other row is one run, on 4 to 8 cores.

| Change, each alone | A sequencer's p99, ms |
|---|---|
| The patch | 64 |
| No garbage collection. The slow checks had seemed to come with its cycles. | 53 |
| Two slots for the keys, and not three | 51 |
| A quarter of the pace of denied pages, and 32 fetches at once | 49 |
| Twelve spare Go processors, and not four | 56 |
| **The thread calls `sched_yield` when a turn has used its 0.5 ms** | **31** |
| The same, only while clients wait for that class's slots, and on one or two cores (kept) | **23** |

A trace of Go's scheduler showed goroutines of all kinds that counted as running for 20 to 40 ms, with next to nothing to do. So they were waiting for the kernel, and no change to the attacker's work helped.
Turns are short, but a thread goes from one to the next, and never sleeps. We infer that the kernel lets such a thread keep the core until its next tick, in spite of the short time slices. The kernel was not traced.

`ChecksAllOverTheDisksHistory`, by another key, went from 49 and 47 ms to 31. With the patch it had 80.

**Accepting now has a whole core,** which is the only part of the patch that was kept. It is one goroutine, and addresses that connect too fast are still reset. In `VastBodiesThatNeverEnd` a new connection took 1,017 ms before.
It took 412 with the patch, and 184 and 279 with the two changes that were kept. One more run of that story had only two cores for its attackers and its sequencer. It failed, with the test's own timers 42 ms late.

`AnotherSequencersWord` passed on quiet cores with no change, with halts of 32 and 79 ms.

## The parts of `make floods` at 2b9a27ad

**It was not run as one command, and it did not all pass.** To fit the time, the stories ran two or three at once, on 5 to 8 cores each, where the command gives each 16. Five that time no check ran on busy cores.
Other work filled the other half of the machine. No limit was changed.

**Of the 33 stories, 31 passed.** In the timed cases that passed, a sequencer's p99 was at most 33 ms, a new connection took 598 ms, a halt 52 and a notice 1,376. None had an election.

| Failed | What was seen |
|---|---|
| `FromSingleChecksOnManyConnections`, with 2,000 | The p99 was 84 ms. Its 6,000 attacking connections shared two cores with the sequencer, and the test's own timers were 11 ms late. It was then run once on 16 cores, as the command does, and had 17 ms. |
| `OfNodesFromChecksWhoeverAsks`, from many addresses | The node got 45 more requests a second, and the limit is 40. **This is open.** |

The second subtracts the requests of 5 s with no attack from those of 5 s with one. But the backfill and its second hashings make about 150 a second in both, and one case gave a difference of -189.
A run with counters gave 38, while checks had only 27 blocks fetched in 5 s. So the test probably measures the backfill's unevenness. That is not proved, and the test is unchanged. It should begin once the backfill has ended.

`scripts/flood-run.sh` ran once, on 16 cores. It was valid, with no violation, and the only election was for the killed leader. A validator took at most 703 MB.

| In a flood of, ms | Checks | Reads | Subscriptions | Connections | Junk |
|---|---|---|---|---|---|
| Sequencers' p99 | 23 | 18 | 24 | 17 | 27 |
| The slowest `/metrics` on a new connection | 41 | 34 | 82 | 229 | 30 |

Meridian's two tests that are marked E5, `TestAtPeakASlowLinkCausesNoRetryAfterARollback` and `TestAtPeakChecksAreQuickAfterEveryVoterWasDown`, were not run.
The cures of second hashings may make the first pass, and its mark would then fail it. What the yield costs a validator of two cores at its capacity was not timed.

## The stories again, from 62735a4c on

Each ran alone, on five cores of a virtual Xeon: one for each voter, and two for the attackers and the sequencer. Builds and a second siege shared those cores during about a third of the first set. No limit was changed.

| Build | Stories | Result |
|---|---|---|
| 62735a4c | The first 25, up to `FromAMethodThatNobodyPriced` | 24 passed. A sequencer's p99 was 45 ms at most, and a new connection took 440. |
| With [the buffers counted](d12-floods.md#later), and [the peer port's share](peer-handshakes.md) | Seven others; `FromTinyFrames` and `FromVastBodiesThatNeverEnd` again; the peer port's | All passed, with 35 and 334 ms at most. |

`FromAnotherKeyThatHangsUp`, Meridian's two tests and `flood.yaml` were not run.

**The failure** was one halt of 256 ms, where 250 are allowed, in the flood of pings. A notice was 0.6 s later than usual too, while checks took 9 ms. So commits stalled, as in two cases above, and others were using that disk. It was not shown, and did not come again.
Each siege now prints the time that the voters spent in syncs, so that the next such failure says so.

**`OfNodesFromChecksWhoeverAsks` was wrong.** Its blocks had not expired, as two other chains stood at their time, so the backfill read them all. Its three cases gave -43, 24 and -54 requests a second, against a limit of 40.
The blocks are now old enough, the test waits for the history, and it also demands that the checks cause some reads. From many addresses it then gave 25, beside a usual 11.

**Peers' work is still charged to nobody.** The two sieges of a long history passed without that, with 45 and 43 ms, though builds shared their cores.
