# Trying to break the quicker log and core

A model that wrote none of it read the changes of [full links](full-links.md) and [the core's costs](core-costs.md), from cf3234a8 to 23f7348a,
and then ran the programs. **It found no bug in those changes.** It had about 20 minutes and two cores, so every load was light.

## Upgrades under faults

Meridian's `--belay` named a script that picks each validator's program at each start. Three voters were upgraded one at a time over 100 s.
Meanwhile came six rollbacks, a circular ring, three halts, a paused leader, and eight kills. Three of those were of the leader, and three emptied the disk.
The judge found no violation in any run.

| From | To | Load | Also |
|---|---|---|---|
| cf3234a8 | 31f7255b | 6 chains, 200 messages a second | |
| 12f1ce31 | 31f7255b | the same | Rules 4 began only after the last voter. |
| 12f1ce31 | 31f7255b, and again to 23f7348a | 6 chains of 500 ms, 3,000 a second | Finality of 40 s, so that blocks were packed. Checkpoints of 107 kB, and a few large records. |
| cf3234a8 | 31f7255b | 12 chains, 2,500 a second | Old and new agents, a reader, a cut between an old leader and a new voter, and a link of 40 Mbit/s. |

Two more runs of 90 s aimed at rejoins. A reader, and then a voter, came back with an empty disk on a starved link, and the leader was paused or killed meanwhile.
Then the leader was cut from one follower, during a rollback and a halt. Neither run had a violation.

- With 23f7348a fetching from cf3234a8 at 1 Mbit/s, four downloads broke, and each began again, as an old giver cannot resume. Both served within 1 s of the link's return.
- With 23f7348a alone at 4 Mbit/s, no download broke. A voter's rejoin started over once, and it served 5 s after its start.

## Slow checks, which are older

The first run missed the 50 ms: its checks' p99 was 395 ms. With no upgrade, the same workload gave 454 ms on cf3234a8 and 458 ms on 23f7348a, side by side.
Where no block fell, both had 13 ms. So these changes are not the cause. The upgrade from 12f1ce31, which is under rules 3 for most of its time, had 34 ms.
Each is one run, and the cause was not traced.

## The same states

A small program replayed the logs of six voters from those runs, with each release's core. It printed the fingerprint after every record, and the checkpoint's hash after every tenth.

- cf3234a8 and 23f7348a printed the same. So did the build with `invariants`, which packs all but three blocks, and both new builds when restored from their own checkpoint every 70 records.
- 12f1ce31 printed the same up to the activation of rules 4, and refuses what comes later.
- Each stored checkpoint was written again to the same bytes.
- `belay restore` of 23f7348a took a backup by 12f1ce31 and one of its own. No cluster was started from them.

The first comparison differed at nearly every record. The program had restored a checkpoint of the state before the network is set, which has none. No validator saves one then.

## Suspicions that reading ended

| Suspicion | Why it does no harm |
|---|---|
| An old release drops a status that has the new fields. | `format.DecodeMessage` ignores them. |
| A record that the leader has taken is never sent again, and is lost. | The leader drops its waiting records only with the lead. A checkpoint that may hide the entry ends `taken`. |
| A paused giver holds a fetch for ever, now that fetches outlast members. | Each read of a stream has a deadline. |
| A kept download is stale, or is spliced from two files. | It was committed in the same generation, at no later term. Another file has another signature, and begins afresh. |
| A state that is published in mid-batch shows an unsealed notice. | It goes through `holdBack`, as a batch's last does. |
| `overtakenLink` compares blocks by pointer, and a packed block has a new one each time. | A block with unsure links is never packed. |
| A head that is cut short for want of room passes for a rewind. | It names the real head in `Beyond`, as a long branch's first record does. |

## Left

- No run resumed a broken download from a new giver, or is known to have made a record wait at the leader. Replayed logs had at most nine large records.
- The room was never filled, and the budget for late polls was probably never spent.
- Five voters, an archive, a change of voters, going back to the old release, and the peak were not tried. Nor was the restore of a backup by cf3234a8.
- A validator's turn to report grows by twice the backlog's time for each rank, with no bound. If the first in rank cannot hear a chain while links are full, that chain's heads wait for it.
- For 15 timeouts after a cut between the leader and a follower, large appends still go to the cut stream. With a long `election_timeout` that follower may say retry for longer than before.
- A record that waits at the leader is appended even if its sender has given it up. Small records pass it, so every kind of record must stay safe when it is overtaken. Not every kind was checked for that.
