# A run in which no notice came

One run of a light `faults.yaml` broke the promises cascade, nodes and recovery. From 138 s on, neither a rollback nor a reorganization got its notice in time. No answer was wrong.
The status said `awaits-settlement`, so the first suspects were the cheaper polls and the gate.

A replay of a voter's log pointed elsewhere. It holds the run's last 20 s.

- The reorganization's record was appended at 169 s, and made its notice. Its seals follow records that are dated 13 s later.
- Every proposer repeated its record each 5 s, which is the time that it gives an append.
- Applying all those records takes under half a second. There was no election, and the read barrier, which needs no disk, went on answering.

So records reached the leader at once, and were committed about 13 s late. A commit needs two voters' disks. All shared one, which was nearly full, with eight compilers writing to it.
A stalled disk is therefore the likely cause, but its latency was not recorded, so that is not proved. Two later runs kept every promise, one of them on a machine of its own.

**Left:** the status blamed settlement. It should say that appends are slow. A `node-faults.yaml` on starved cores broke in a like way, and its log was not kept.
