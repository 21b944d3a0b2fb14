# Trying to break the cures for stopped clocks, second hashings and skips

A model that wrote none of these cures played [its own stories](experiments/breaking-clocks-hashings-and-skips.patch), from d9eea475 to b7c2f1cb. The validators were real processes, and the nodes were mocks.
[A special build](experiments/stoppable-clocks.sh) let a story stop both of a validator's clocks. The load was light: at most some hundreds of checks a second. Most cases ran once on each version.

## What broke, and was mended

Each mend was checked with the case that had broken.

| The fault | What happened | Mended in |
|---|---|---|
| The marked node restarts from an old disk, on a sibling that its chain has left. Or it was always on the sibling, and two replicas go there. | A sound consumer fell after 6.1 to 6.6 s, in 5 runs of 5. The rule lacked two conditions of a low head. | 4398ac3d |
| A sole voter wakes with both clocks stopped, beside healthy nodes. | For about 130 ms it called a log valid that had been dropped 12 s before. | a08f31f4 |
| One voter misreads an old block that nobody else can read. It, or a voter that copies from it, is killed within a second. | The list of blocks that were hashed once trailed the index. Both sound voters then called the real log invalid, even when their own nodes served it. | 8cccee43 |
| The same, but one voter's list is deleted, cut short or cannot be written. | The same. | ab4ac043 |
| A snapshot of a voter goes on after a skip, while the store lists and takes no write. | The first machine found nothing later in the archive. It and the skipped voter said valid after a halt. | 37dc0778 |
| A voter's own writes fail, and then both its peers pause. | It took the store for down, and told a notice that the restore lacked. | 37dc0778 |
| A restored cluster moves to a new bucket. | A lost chain was added as a new one. | 37dc0778 |

Five of the seven have one shape: a missing record or reply was taken to say that nothing had happened.

## What is left

- With two or three voters of three suspended together, and settlement's node frozen, a posted block fell in 7 cases of 12. That is `slow-clocks`.
- A claim with just the timestamp that one validator misread is valid until a second has read the block. That is under `spoiled-fingerprint`.
- Anybody can post again the withdrawal that spared an earlier secret. A restore that is given that secret by mistake then takes it.
- [The three histories of a skip with no archive](bugs/second-crash.md) are sound. They show that two services conflict. To refuse a skip on a cluster with no archive would end that case, at the cost of a recovery.
- Two of the strict check's scenes failed at 37dc0778, with no wrong answer. `restarts` still demands that a voter which has crashed waits for the dead one.
  In `log-copy`, the first key that is issued while the store is paused times out after 5 s, just as the store comes to count as down. It did so at d9eea475 too.

## What held

| Rule | Cases |
|---|---|
| One voter's clocks stop | 54. A sole voter, one with a reader, the leader, a follower, beside a dead voter or a slow clock, and twice over. Each met a rival, an announcement, a low head, an abandon and a derived chain. 12f1ce31 undid the posted block in all 4 that it ran. |
| A record of a dropped batch | 49, with 1 to 2,100 later blocks of settlement, a stale node of three, and refused headers. Each block was finalized once it was posted again. |
| Replicas that go back | 22, with one voter and with three. |
| A faulty processor | A log that reappears in a spoiled block, a new block's timestamp, 5 misread block numbers, and 6 cases of a dead chain's block. Ten storms of 50 s had kills, empty disks and pauses, with no wrong answer. |
| One voter's writes fail | 15, of notices and halts. |
| A lost chain, a skip, a withdrawn secret | 11, 9 and 5. |
| The strict check | `takeover`, `holders`, `storm-2341` and `operations-2341`, at 37dc0778. |

## Not reached

Peak load, a cluster that is being upgraded, a store that refuses writes at random, and blocks that were archived with one hashing. The special build stops no timer, so a voter's timers are all due when it wakes.

## Wrong guesses

- The first runs with three voters proved little. Settlement had made two empty blocks with one timestamp during the set-up, so every notice waited for its next block, whatever the clocks said.
  A build that ignored its peers' clocks passed too, and that showed it. With the set-up mended, that build failed 6 cases of 7.
- A rival of a derived chain's block seemed to undo a posted block. But such a block is posted only once its nodes have derived it.
- The flip `log-hash` does not reach the backfill, so only a timestamp could be spoiled in an old block.
