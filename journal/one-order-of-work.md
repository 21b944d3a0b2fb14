# One order of work

## The problem

A rollback five blocks deep makes five blocks of every chain again. At [the target](target.md) the validators did not catch up afterwards.
Since [the second hashing](second-hashing.md) they did not at a third of it either, on three cores each: they hashed 22.3 million logs a second time, and only 19.7 million a first time.

All hashing shared one queue, in the order of arrival. Around it were four separate rules:

- A second hashing yielded to published blocks for up to 1 s, but not if a claim had differed. With 2% of checks forged, nearly every block has such a claim at once.
- Drafts were hashed like published blocks.
- A validator that had finished its share read the others' too, after 400 ms. The loser of that race gave up its share.
- A block that waited for its sources compared its messages again whenever any block arrived.

## Earlier trials

These were throw-away switches on 12f1ce31, which hashed each log twice on one validator. Times are in ms.

| Switch | Where | Without | With |
|---|---|---|---|
| A waiting block wakes only for its sources | a sixth of the target, two runs | matching took 0.16 to 0.27 core | 0.06 |
| An agent does not read the block rewound to | the same | agents took 0.76 to 0.89 core in the burst | 0.66 and 0.72 |
| Two unlocked hashers for each core, when late | the same | wait p99 5,500 to 11,100 | 4,300 and 4,400 |
| The same | the target, 36 s, with other switches | check p99 1,089 | 1,978 |
| Hashers outrank other threads | a sixth | | no clear gain |
| Drafts pause for published blocks; overtaking after 2 s | a sixth, each alone | | no gain |
| Both together | the target, 36 s, with other switches | wait p99 2,018; 7 to 9% of logs repeated | 630; 0.2% |
| No record of transfers | a sixth | 0.26 to 0.31 core | 0 |

## The design

[The architecture](../docs/internals/architecture.md#the-order-of-work) has the order. These were the choices.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which published block goes first? | The one that began first. Its place moves back as it uses over half of the workers. | By timestamp: a chain with old timestamps and huge blocks would starve the others. |
| Where does other work wait? | Before it begins. Once admitted, it gives way for only 500 ms. | In the queue, at a low rank: its agent would seem late, and the nodes would be asked for the same block as JSON. |
| And if the burst never ends? | One piece is admitted each 250 ms. | A limit on each piece's wait: the whole load would be back after that time. |
| When is a peer left to finish? | While its heartbeats show a third of what this validator's workers can do, for up to 2 s. | A flat 2 s, which breaks the promise about slow validators. Any progress at all, which a slow link also makes. |
| How do checks keep their share? | As before: one core has no worker, and the kernel runs other threads first. | More hashers, which hurt checks in the trial above. |

A second hashing may now come long after the first. So an agent keeps a block for up to a minute, until it has sent it twice. And [finality waits](second-hashing.md#finality-and-the-archive-wait), so none is lost.
The transactions of a block that has fallen do not wait, as its nodes may drop them.

## What it gained

**A third of `target-paced.yaml`,** with 120 chains, agents and one rollback five blocks deep. Each validator had 3 virtual cores of a busy Xeon, with AVX-512 turned off. Each column is one run, and times are in ms.

| | Before, 50 s | The scheduler, flat-out peers, waking by source and the agent's two changes, 34 s |
|---|---|---|
| Check p99; wait p99 | 50,700; 11,062 | 423; 618 |
| Freshness p50; p99 | 2,487; 16,801 | 403; 841 |
| Messages consumed | 44.7% | 99.9% |
| Logs that were hashed by two validators in a race | 5.5% | 0.1% |
| Receipts read from nodes, and not from agents | 2.6 GB | 0.24 GB |
| Violations | 3,022 of `keeps-up` | none |

Those changes were not run one at a time. The counters tell two of them apart: the races are the flat-out rule's, and the reads from nodes are the agent's.

**The whole of `target-paced.yaml`'s load,** for 28 s with one such rollback, on 32 virtual cores of an AMD EPYC with no AVX-512. These are three alternate runs each.
Both builds had 035c27d6's Keccak, and neither had the cheaper second hashing. The first run without was invalid, as the host took 189 core-seconds.

| | Without | With, at 1724140a |
|---|---|---|
| Wait p99 in the worst 2 s, from 4 to 12 s | 14,910; 761; 986 | 311; 290; 276 |
| Freshness p99 | 22,199; 10,525; 10,421 | 3,594; 4,049; 3,352 |
| Messages consumed | 22%; 63%; 50% | 74%; 67%; 76% |
| Check p99 | 43,238; 31,136; 32,400 | 32,079; 31,762; 11,511 |
| Checks refused as overloaded, in millions | 9.7; 6.9; 6.6 | 2.0; 3.9; 0.7 |
| Cascade | 365; 41; 32 | 50; 45; 40 |
| Cores: validators | 14.9; 15.8; 16.0 | 14.8; 14.7; 15.0 |
| Cores: agents | 2.95; 1.93; 2.09 | 1.59; 1.56; 1.58 |

So blocks kept up far better, and **checks still collapsed in the burst.**

## What was traced

These runs had a third of the load, as above.

**The lost leader.** With the leader killed in a deep rollback, the other two used all their 6 cores. Deciding checks took 1.86 of them, as much as all hashing.

- Each forged check that had waited for a second hashing was decided again alone, on its old state. That built a table of all 120 chains each time: 1.0 core. 7c76e074 mended it.
- Second hashings queued for 20 s in the order of arrival, so every forged check waited until the load ended. Now the newest goes first.
  I expected that to end the collapse. By itself it did not: the next run's check p99 was 50.7 s, against 33.1 s with other events.
- With those, the cheaper second hashing and checks' other savings, the overload ends: from 27 s after the kill, or 7 s after the leader's return, the check p99 of each 2 s was 60 to 161 ms.
  But that run's wait p99 was still 9.8 s. While the leader was dead, two validators of 3 cores had no time for second hashings, and forged checks waited for them.
- A hashing that had waited 5 s was also ordered from the other peer. It no longer is while any validator has a backlog.

**The end of a halt** cost nothing in a calm cluster. After a halt of 6 s, the wait p99 of each 2 s was 323 to 423 ms, against 207 to 463 before it. So the 11 s that a trial saw were probably an earlier burst's.

**Slow cascades.** At the whole load, the notice came 9 to 11 ms after the rewind, the last chain was told at 19 to 31 ms, and the last stale valid came at 40 to 50.
On each validator, the last of 132 pushes was ready 9 to 32 ms after the notice's time. Waiting for a client's slot added up to 14 ms on five of the nine, and writing up to 12 ms. Nothing was changed there.

## What the scheduler could not see

With the leader killed in a deep rollback, second hashings went on at the same rate as first ones while freshness stood at 11 s. Profiles and counters showed five causes.

| Cause | Cure |
|---|---|
| Only a few blocks are fetched at once, so a backlog waits in the planner. The workers' queue emptied many times a second, and each time admitted ten second hashings. | The planner tells the scheduler that blocks wait. Spare work also waits for drafts, and gets half of the workers. |
| A reader ran only two jobs ahead, or 1 ms. It then waited for a Go processor behind the checks, and the workers ran dry. | It runs 16 frames ahead, and is woken when half are taken. |
| A draft's jobs went first after a second. Its result was forgotten after 5 s, so a validator that was further behind hashed each block twice. | Drafts always give way, and none is begun once blocks have waited for a second. |
| A read that took 2 s was also asked of the nodes, as JSON, though the reader had been waiting for its own workers. | Only the time that it waits for the node or agent counts. |
| A block that had waited 300 ms for a source ordered a whole second reading. | In a burst it waits up to 2 s, if that source is agreed. |

Each row below is one run on a virtual Xeon with AVX-512 turned off, with three cores a validator and agents. The leader dies in a rollback five blocks deep, and comes back after 20 s with an empty disk. Times are in ms.

| Load | Build | Check p99 in the worst 10 s | Freshness p99 | Consumed |
|---|---|---|---|---|
| 48 chains, 160,000 a second | 14f7ae6e (90 s, with a halt and a third rollback) | 75,486 | 11,284 | 59% |
| the same | with the first two cures, the last, and [single logs](second-hashing.md#single-logs) (70 s) | 2,274 | 3,629 | 90% |
| 60 chains, 200,000 a second | those, and checks that are cheaper to hold (60 s) | 6,336 | 7,579 | 66% |
| the same | with all five | 3,419 | 4,655 | 70% |

The cures were not run one at a time. The counters tell some apart: second hashings in the burst fell from about 800,000 each 2 s to under 40,000, and the receipts that nodes sent in it from 320 MB to 12.
At the heavier load two validators have hardly more than the calm needs, so nothing but less work would help further.

## What is left

- Checks have a reserved core, but no limit. In an overload the kernel gives the workers only their share: 1.9 of 5.6 cores above.
- Filling the index from the nodes does not wait for a turn. It has only its own pace.
- A validator that comes back with an empty disk takes its share at once, while it still fetches the fingerprints that its blocks consume.
