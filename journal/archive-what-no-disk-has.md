# Archive what no disk has

Three losses had one shape: the bucket worked, and could have held what was lost. They were [logs that no disk took](bugs/no-room-for-logs.md), [digests after `--copy none`](bugs/lost-digests.md), and [the transactions of a block that came after the backup](bugs/undone-hashes-lost.md).

## Logs that no disk takes

The index's writer hands each block that it could not write to a queue. So does memory, for one that it pushes out before a slow disk has taken it. If no peer's disk has the block either, one validator puts it in the bucket, and proposes its SHA-256.

| Option | Outcome |
|---|---|
| A block waits for a disk before it rises | Tried earlier. It saved no log, and stopped healthy chains. |
| Sign each single block with the takeover key | Tried earlier. A signature cannot be withdrawn, so a corrected misreading came back. |
| Archive a short segment, as a review proposed | Not built. It takes only final blocks, and memory holds 5 s of blocks at the target, where finality takes 15 minutes. |
| Archive every block singly, always | Not built. That is 60 writes and 60 records a second at the target, for a rare fault. |
| Only blocks that no disk has, each with an agreed digest | Chosen. It costs nothing until a disk fails, and one question to a peer for each block until all do. |

- **A check may name a final block by its number alone,** and a full disk keeps no marks of finality. So the core notes which single blocks become final, and a later record says so of one that already was.
- **The state would grow for as long as the disks were full,** since a segment was assembled in a file. It is now assembled in memory if need be, one at a time, and its single blocks are then deleted. That also ends a deadlock: a disk that other files had filled could archive nothing, and so evict nothing.
- **A correction may overtake the wrong reading's upload.** It takes that reading's place in the queue, and replaces its digest afterwards.

By calculation, with every disk full at the target that is 60 writes, 60 records and 20 MB a second, and about 100 bytes of state for each block that awaits its segment. A chain may have 32,768 such blocks.
A block that is read less than a second before every validator crashes is still lost, as it is from the disks. A clean stop goes on for 2 s.

## Digests that only the log's copy has

| Option | Outcome |
|---|---|
| `restore --copy none` reads the digests | Not built. That flag is also for a store that is down. |
| Refuse to confirm over any such object | Not enough. The operator could only give the logs up, or restore again. |
| The confirmation, which reads every copy anyway, makes notes of them | Chosen. The notes are offered as before. It refuses only for what they cannot bring back, and only if no node serves that chain. |

A note counts once parent links lead to its finalized head. If the chain finalized more after the backup, and then died, no link does. But the cluster that took the backup finalized all that the backup has, so its own copy counts up to the backup's head. It is known by its notice base.
A staging copy has the same secrets, and may have archived a fork, so any other copy must still show its links.

Notes alone proved too little: [a second loss took them](bugs/digests-only-in-notes.md). The confirmation now agrees on the digests of final blocks, single ones too, before it gives a copy up.

## Transactions

| Option | Outcome |
|---|---|
| Archive a block only once it falls | Not enough. In the marked test every disk is lost first. |
| One object for each validator's last half second | Not built. It would be 6 writes a second at any load, but a reader would need a listing or an index to find a block. |
| One object for each block, named by it | Chosen. It is 6 writes a second at peak, and at most 60 at the target: about $80 and $800 a month at Amazon's list price. The record's ration bounds it at 4 MB a second for each validator. |
| Agree on each object's digest | Not built. No verdict rests on the record, and a backup's transactions are believed with no more than that. An HMAC keeps the store itself from changing one. |

Nothing waits for any of this but the record of transfers, and a confirmation.
