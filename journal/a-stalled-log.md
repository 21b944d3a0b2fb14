# A run in which no notice came

One run of a light `faults.yaml` broke the promises cascade, nodes and recovery. From 138 s on, neither a rollback nor a reorganization got its notice in time. No answer was wrong.
The status said `awaits-settlement`, so the first suspects were the cheaper polls and the gate.

A replay of a voter's log pointed elsewhere. It holds the run's last 20 s.

- The reorganization's record was appended at 169 s, and made its notice. Its seals follow records that are dated 13 s later.
- Every proposer repeated its record each 5 s, which is the time that it gives an append.
- Applying all those records takes under half a second. There was no election, and the read barrier, which needs no disk, went on answering.

So records reached the leader at once, and were committed about 13 s late. A commit needs two voters' disks. All shared one, which was nearly full, with eight compilers writing to it.
A stalled disk is therefore the likely cause, but its latency was not recorded, so that is not proved. Two later runs kept every promise, one of them on a machine of its own.

A `node-faults.yaml` on starved cores broke in a like way, and its log was not kept.

## The status now says so

It had blamed settlement, because a block of settlement counts as read only once it is in the agreed log. It also advised a void, which would have waited for the same disks.

Each validator now times its own proposals. If none has been agreed within 2 s at three surveys in a row, a second apart, the status says `slow-commits`. Meanwhile it blames neither settlement nor any node.

| The other signal | Why not |
|---|---|
| The voter's own time for an fsync | A reader has none. One slow disk of three delays nothing, and a write that hangs is not timed until it ends. |
| The batcher's average time for an append | It counts only appends that succeed. Here every one was given up after 5 s. |

`TestDiagnosis_ARollbackThatWaitsForAStalledDiskDoesNotBlameSettlement` stalls a real voter's writes. Without the change, that gives the run's `awaits-settlement`, with the read barrier still answering.
