# The agreed log on raft

**The problem.** The log ran on an embedded etcd, and had become a fork of it: it reflected into a private field, wrote etcd's WAL, parsed
bbolt's pages, and listed etcd's private keys. Eight of the 14 bugs that fault runs had found were particular to etcd. None of it could be
simulated, a leader's slow disk slowed everyone, and a reader's certificate could erase the log.

**The decision.** Use `go.etcd.io/raft` itself, through its public API, inside a passive engine. etcd's last commit is 7a20970.

## Against etcd

One busy shared machine (load 35 to 60 on 32 cores), the two builds in turn. For etcd, copy `disks_linux_test.go` to 7a20970.

```sh
go test -tags disks ./internal/raftlog -run '^$' -bench 'AppendToApply|SlowDisk|Failover' -benchtime 40x
go test -tags disks ./internal/raftlog -run 'PowerLoss|KillsAndWrongDisks' -rounds 150
```

| In ms | etcd | raft |
|---|---|---|
| An append of 1 KB, until four validators have applied it: p50; p99 (three runs of 2,000) | 1.15–1.25; 2.2–2.9 | 0.96–0.98; 1.7–2.7 |
| The same, beside checkpoints of 30 MB back to back: p50; p99; worst | 1.7–1.8; 9.4–10.3; 85 | 1.2; 5.7–6.8; 17 |
| An append at a healthy voter, while the leader's syncs take 200 ms: p50 | 202 | 0.8–1.2 |
| An append at the voter with that disk, if it began as leader; as follower: p50 | 300; 500 | 1.0–1.2; 1.0–1.3 |
| Leader killed, until an append through a voter or a reader: p50; worst (60 tries) | 8.0–9.7; 21 | 4.0–4.4; 23 |
| Leader paused, through a voter: p50; worst (30 tries) | 100–101; 115 | 91–96; **158** |
| Leader paused, through a reader: p50; worst | 105–106; 203 | 94–95; 105 |
| A killed voter's start, until it answers a read: p50 | 68–94 | 23–27 |

| | etcd | raft |
|---|---|---|
| Power cut under all three voters' file systems, and then one disk emptied | 20 times, 4,294 writes, none lost | 30 times, 5,679 writes, none lost |
| Kills with old, empty and damaged disks, 600 rounds | 66,309 writes, none lost; slowest return 3.6 s ([earlier](returning-voter.md#on-etcd)) | 51,016 writes, none lost; 0.5 s |
| Lines, without tests | 3,940 | 3,360, of which 2,040 are passive |
| Modules in `belay`; its size | 92; 55 MB | 60; 40 MB |

The power is cut by shutting ext4 down without a flush, so a disk that lies about its cache is not covered. Without the append's sync, that test fails at once.
The first two runs of the append benchmark timed a reader's start too, and showed raft's worst at 105 to 327 ms against etcd's 17 to 79.

In one run of `peak.yaml`, at a load of 140 to 800, the cascade with the leader killed took 64 ms from the first rival block, and the healthy ones 58 to 231.
That cannot be held against the earlier 54 to 61 ms, as a rival must now stand for 50 ms. `flood.yaml` had one election, for the leader that it kills.

**Where it is worse.**

- A voter whose ticks run late is given up to ten times as long ([now seven](elections.md)). So on a loaded machine a silent leader is noticed later, which is the likely cause of the 158 ms.
- Every validator holds its checkpoint and the entries since in memory: about three times the checkpoint's size, where etcd mapped a file. etcd was tried with a checkpoint
  of 1.2 GB, and this only with 30 MB.
- Every validator now encodes checkpoints, and not one of them. In return a checkpoint is never sent through the log, and a reader cannot plant one.

## Choices

- **A member never restarts from its disk,** by the [old rule](returning-voter.md). So raft's term and vote need not be written, no election waits for a disk, and
  the log's file is never reopened for appending.
- **Only acknowledgements wait for the disk.** Raft's asynchronous storage applies an entry only once the local disk has it. The engine tells raft that an entry is stored
  as soon as it is in memory, and holds back the acknowledgement alone, the leader's own included.
- **The disk is one file in LevelDB's log format,** from goleveldb, which go-ethereum already requires. It brings one module. Pebble's `record` brings 21, and etcd's `wal` 24;
  bbolt has no checksums. Only that one was built. The format cannot tell a torn tail from damage, so each record has a stamp: a later stamp means damage.
- **Raft's election timer never runs.** It draws from the system's random source, which a seed cannot replay. Heartbeats say who hears no leader and whose log is best, and that one stands.
- **Readers are learners.** That gave them flow control, checkpoints and linearizable reads with no code of their own. A learner hears only the leader, where an etcd client heard every
  voter; so a voter now passes messages on between two that cannot reach each other. That also serves a voter cut off from the leader, which etcd left stranded.
- **One stream between two peers,** with four channels in order of urgency and frames of 16 KB. Checkpoints have their own connections.

## The rule, and its tests

Two steps changed, and the model allows both: a rejoining voter's new log replaces the old once it holds its own admission, and a write may be committed without the leader's disk.
The whole rule holds in all 52,566,899 states, and fails without each of its six guards.

The simulation runs the real engine with lost, repeated and reordered messages, crashes, torn writes, pauses, slow disks, one-way partitions, and old and empty disks or changes of voters.
3,000 seeds of 30 s each passed: 1.2 million appends, 268,000 crashes, 63,000 wrong disks and 32,000 bootstraps begun. It manages about 65 simulated seconds for each second of a core; a quarter of that is
encoding and decoding messages. No seed then had both wrong disks and changes of voters, or ran the read barrier; [now they do](returning-voter.md#the-simulation). It does not run the file format, which has tests of its own.

Fourteen guards were taken out of the engine, one at a time. The 28 seeds that were then the default noticed seven, and the named scenarios eleven. Three went unnoticed, and now have scenarios.

## Wrong guesses

- **That raft's acknowledgements could simply be held back.** A new leader sends a follower nothing more until its first entries are acknowledged, so a slow voter fell 2 s behind after each election.
  It now acknowledges, at once, what its disk already has.
- **That a number after the file's signature was a record's number.** The format's own header can cut a stamp in two, and then a whole log counted as damaged: three times in 300 rounds of kills.
  Nothing was lost, as other disks held it all, but it could have been. A number now counts only between two signatures (`TestAWholeFileIsNeverTakenForDamaged`).
- **That it would take 2,400 lines.** The rule for a voter that comes back, the elections and the operator's changes are as long as before. What went was the code that fought etcd.
