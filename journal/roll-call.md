# The roll call

**The problem.** A leader that is paused, or whose machine has died, closes no stream. The voters waited an election timeout for it, 100 ms, and so did any notice.
Even a killed leader's streams closed only after 30 to 45 ms. A healthy cascade takes a few milliseconds, so the worst one was nearly all this wait.

**The rule** is in `internal/raftlog/protocol/rollcall.go`. While a voter has an urgent record under way, the leader sends heartbeats every 2.4 ms. It counts as lost after a silence of

    timeout / 14  +  2 x the longest of the last 16 round trips and the recent stalls

A stall is how late a timer ran: the leader's, which it reports and which halves in 0.9 s, or the caller's own during this roll call. An election still needs a quorum that has lost the leader.
A record goes to a new leader as soon as that is known, as it did before.

## The options

| Option | Result |
|---|---|
| A shorter election timeout | Not built. Heartbeats would cost ten times as much all day, and every stall of 10 ms would be an election. |
| One call, and a fixed wait of 10 ms | A review's trial. Its worst cascade on `cascades-leader.yaml` went from 62 to 44 ms with the leader killed, and from 116 to 29 paused. It misses a leader that stops after it has answered, as between a notice and its seal. Between regions every call would be an election. |
| **Quick heartbeats for as long as the record waits, and a measured wait** | Chosen. |

[The cascade's path](cascade-path.md) has the figures from real processes.

## What it does not do

- A reader's record calls no roll, or a stolen reader's key could keep the voters on edge. An announcement that reaches only readers still waits the whole timeout.
- A refutation travels among digests, which are not urgent. Its seal is.
- A leader that has run smoothly, and then stalls for 10 ms during a roll call, is replaced. Nothing can tell that from a pause, and it costs an election.

`rollcall_test.go` has no election with links of 5 to 70 ms each way, with stalls that grow to 300 ms at the leader, the followers or all, with slow disks, or while a slow or distant leader hands over.

**A wrong guess.** The caller's own stalls were at first remembered like the leader's. A voter that had been paused would then have waited 50 ms for a leader that was killed 2 s later.
Its own stall matters only while the answer may be lying unread.
Round trips and stalls were also added at first. But a stall lengthens the round trips too, and on a host that stole 100 core-seconds in a run, the new leader came after 27 to 55 ms.

## Readers, within a ration

An announcement that reached only readers waited a whole timeout for a silent leader. Voters now heed the readers too, but all of them together for one timeout in fifty.
So a stolen key can have the roll called 2% of the time, and can use up the honest readers' turn, which leaves them where they were.
Passing the announcement to a voter was the other option. It needs a new call between peers, and the reader may pick the silent leader.
`TestRollCallServesAReadersUrgentRecord` and `TestRollCallCannotBeKeptUpByAReader` hold the two sides.

## Distant voters

Between regions 70 ms apart, a cascade with the leader cut off took 633 ms in a review's trace: 200 to miss the leader, 70 to agree on that, 290 to elect, commit and seal, and 75 to push. The roll call allowed two round trips, as quick heartbeats began only on request.

| Option | Three cascades with the leader cut off, at a light load |
|---|---|
| Before | 594 to 684 ms |
| The leader always beats quickly, and silence counts from the last beat | 455 to 457 in that review. Near voters would get 400 beats a second all day, and gain nothing. |
| **Only a voter from 10 ms away gets steady beats, four in a round trip** | Chosen: at most 441 ms |

The leader says its pace in each status, so a leader of 12f1ce31 is timed as before. It may miss three beats, or a fourteenth of a timeout, plus twice the spread of the round trips or the longest stall. A lost packet can hold a stream up for longer. But an election needs a quorum to have lost the leader during a roll call.

The floor is 365 ms: a healthy cascade of 225, and two round trips for the election.

## Placements

A review guessed that regions 20 ms apart would keep 50 ms. At peak their p99 was 63, and 58 with the third voter 70 ms away. The likely cause is that a check which needs a new reading polls only after the barrier, and so pays two round trips. At 10 ms both placements gave 39.

A local `valid` was not built. In that review it took the median from 76 to 1.7 ms, and gave 2 valid answers after a notice, 9 breaches of order and 8 wrong invalid ones. Nor was settlement's second skipped while its next block cannot exist: that took 7 of 12 cascades from 1,160 to under 200 ms, but a late block would make it wrong.
