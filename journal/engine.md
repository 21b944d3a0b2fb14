# The engine of the agreed log

etcd was chosen in the starting design, and no other engine was tried here. What had to be decided was how to keep a log
in it, and how to lose as little time as possible with its leader.

All figures are from one shared 32-core machine, with a load average of 25 to 120, so the tails are pessimistic.

```sh
go test ./internal/consensus -run '^$' -bench Failover -benchtime 30x
go test ./internal/consensus -run '^$' -bench AppendToApply -benchtime 3000x
```

## One key

Every entry is a write of one key. Its index is that key's version plus an epoch. etcd numbers the entries, so appenders never
contend; a gap is visible; and compacting etcd compacts the log. The price: an operator's etcd must not be compacted by anything else.
A restore sets the epoch to the time in microseconds, because no disk may remember how far the lost log had got.

From a follower's append of 1 KB until three voters and a reader have all applied it, in two runs of 3,000:

| | p50 | p99 | worst |
|---|---|---|---|
| Alone | 1.4, 1.3 ms | 3.3, 4.5 ms | 68, 102 ms |
| Beside back-to-back checkpoints of 30 MB, in paced pieces of 128 KB | 2.0, 1.7 ms | 9.4, 10.3 ms | 100, 84 ms |

## Failover

A rollback cannot be agreed without a leader, so failover is most of the worst cascade. Timed from the signal until an append
sent just after it is acknowledged; median and worst:

| | Leader killed | Leader paused |
|---|---|---|
| Raft's timers at 10/100 ms (20 tries) | 131, 188 ms | 118, 165 ms |
| Pulses, through a voter (two runs of 30) | 8, 12 and 9, 18 ms | 101, 112 and 102, 120 ms |
| Pulses, through a reader (two runs of 30) | 8, 15 and 9, 31 ms | 109, 203 and 106, 204 ms |

Raft has one timeout both for noticing a lost leader and for finishing an election. At 100 ms, a candidate 150 ms from its only
voter gives up before any vote can arrive. So raft keeps 1 s, and the seats stream one-byte pulses to each other. A closed
socket, or 100 ms of silence, makes a voter an orphan; when a quorum are orphans they stand in turn, 50 ms apart. Standing
uses raft's own hand-over message, so a wrong suspicion costs an election and nothing else.

A killed process is the easy case, as its kernel closes its sockets. A dead machine behaves like the paused leader.

In `meridian` runs with 40 ms round trips, each of three killed leaders was replaced by the first voter to stand, and a voter
rejoined in 0.9 s. With one voter 150 ms away and the leader killed, the two that were left still elected a leader. Rejoining over that link
took 3.4 s or more.

Requests don't wait out a timeout either. A voter proposes again when it learns of a new leader, and tells its readers to. A reader has a
connection to each voter, watches all at once, and sends a second request beside a slow one. So a record can enter the log twice.

## Wrong guesses

- **That etcd times out a silent raft stream.** With one voter dead and a partition between the other two healed, there was no leader for
  3.5 s in one run and about 10 s in another. Lowering `ConnReadTimeout` did nothing: in 3.7.4 the dialer that carries it is
  shadowed by another. Belay now accepts raft's connections itself, and resets a member's when its pulses return. Three heals
  then took 1.4, 1.2 and 0.7 s. Most of that is a redial and raft's own timer, as a pre-candidate ignores the hand-over message.
- **That a campaign can start at any time.** Once, in some thousands of refoundings, raft panicked: etcd had dropped replayed entries from memory
  before telling raft that they were applied. A refounder now waits 100 ms after the replay. That narrows the race; etcd offers no way to close it.
