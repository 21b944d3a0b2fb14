# The engine of the agreed log

*etcd has since been [replaced](raft.md). Its last commit is 7a20970, where the commands below run.*

etcd was chosen at the outset, and no other engine was tried here. What had to be decided was how to keep a log
in it, and how to lose as little time as possible with its leader.

All figures are from one shared 32-core machine, with a load average of 25 to 120, so the tails are pessimistic.

```sh
go test ./internal/raftlog -run '^$' -bench Failover -benchtime 30x
go test ./internal/raftlog -run '^$' -bench AppendToApply -benchtime 3000x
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

## A very large checkpoint

Twelve hours without finality make a checkpoint of 1.2 GB at 120 chains. One run with that size, three voters in one process on 3 cores:

| | |
|---|---|
| Saving it | 45 s |
| A voter rejoins; has read the checkpoint too | 6.4 s; 14.6 s |
| From two small checkpoints until the file had shrunk from 1,302 MB to 1 MB | under 3.6 s |
| The slowest append meanwhile | 356 ms |

A longer stall or a slower link would have passed the 2 minutes allowed for a save, or for a rejoin, and neither would ever have ended.
A save now has no limit as a whole, and a rejoin's doubles. By reckoning, the database holds up to five checkpoints' worth: the last, the one before it, the one
being saved, and a log of twice the size. The promise of a rejoin in 15 s cannot hold at every size.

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
- **That a campaign can start at any time.** Once, in some thousands of refoundings, raft panicked: etcd had dropped a replayed entry from memory
  before telling raft that it was applied. A wait of 100 ms only narrowed the race. Keeping more entries would not help, as etcd drops the first
  whatever the setting. Now a voter reads raft's own status, by reflection as etcd hides it, and stands only with nothing unapplied.
  Standing as fast as it can, `TestCampaignDuringAReplay` panicked in 19 of 20 runs of 20 replays without that, and in none of 5,000 replays with it.
  Raft's own 1 s timer does not ask first; it would have to fire within that instant, and the voter would crash and lose nothing.
- **That a quota protects.** At 8 GB etcd would have refused every write until an operator came, among them the finality and the checkpoint that make room.
  The embedded etcd now has none.
