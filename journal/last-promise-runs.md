# The last runs of the promise check

`make promises` ran once at 05c7f1ba, from seed 250430962, and failed. **All 108 runs ended, and 90 held. None of the other 18 shows a wrong answer, a false notice or a loss.**
They broke P4, P9, P10, P20, P21, P23, P35, P38, P45, P48, P59, P60, P70 and P73. No run examines P91 to P93.

The check shared its cores with `make mutants`, and at first with the audit. A model traced the failures from their records and the code. No run was repeated.

## Each failure

The names are those of [the known issues](../docs/guarantees/known-issues.md), and of [the gate's](../docs/guarantees/known-issues.md).

| Run | What broke | Cause |
|---|---|---|
| `conflict`, `conflict-young`, `conflict-missed-slot`, `restart-conflict` | Notices took 11.4 to 12.2 s. | C-slow-settlement. These scenes are marked. |
| `low-head-restart`, `low-head-node-restart` | 22.5 and 23.9 s | C-restart, marked. `childless-rival` added 2 s. |
| `low-head-slow-receipts` | 11.8 s | C-slow-receipts, marked |
| `settlement-flaps`, `liar-feigns-backlog` | 22.5 and 23.0 s | `settlement-overdue`, marked |
| `settlement` | 13.6 s | `settlement-overdue`. Settlement's only node was paused for 11 s of that. |
| `storm-250430964` | 11.4 s | `childless-rival`, and then `settlement-overdue`. The second new block came after 8.1 s, while settlement's node was paused. The last 1.5 s ended with a block of both the chain and settlement. The record does not show which was awaited. |
| `exposure` | One notice took 10.8 s. Seven were not the one expected (P59, P60). | `childless-rival`, and a scene that is out of date. See below. |
| `five` | A forged log got retry three times, up to 62 ms before the replicas counted as frozen. | E5: [retries beside a spare node](bugs/retries-beside-a-spare-node.md) |
| `machines-clocks` | One validator answered 33 s after its restart. | `fast-clock`, but worse than its entry says. See below. |
| `disks-retired-chain` | A burst of 4,000 blocks took 28 s to be read. | E5, on busy cores. The scene itself made no block for 5.7 s, and then up to 0.6 s late. |
| `peak-faults` | Check p99 was 5.2 s. | E5: checks piled up while every voter was down, and took 5 s to clear. The simulator was late too. Earlier runs gave 73 ms to 1 s; whether Belay has become slower here is not known. |
| `peak-all-faults`, on the stream and in JSON | Check p99 was 76 and 491 ms. | E5, on busy cores. At the p99 the simulator sent checks 15 and 32 ms late, and rebuilt 530 and 890 ms late. |

So this check does not show that P10 holds.

## What is new

**`exposure` expects one notice where there are now two.** It rolls two blocks back, builds one, and stands still.
Since [the cure of `rewind-by-a-sibling`](bugs/rewind-by-a-sibling.md), the upper block falls after 6 s, and the lower once the chain builds again.
The scene compared the exposure with the first notice alone, and took the second for the ring's.
All four times, the two notices together have exactly the foretold blocks and lost messages. All three rings are right in the notice after.
The scene will fail until it is replaced. `make scenes` does not play it.

**`fast-clock` needs no reboot, and no clock that is ahead.** A leap of the wall clock forward makes settlement's heads look old, until two come at their pace (`ageOf`). Putting a slow clock right is such a leap.
With no restart, a leap of an hour left settlement in doubt at one validator for 17 s. Later, three changes of its clock and a restart did so for 57 s, by its log.
The other two answered within 0.6 s of their restart. The marked test shows only a start.

**Three of 101 checks of planted lies missed.**

- The lie about a ring is planted only in `exposure`, where that rule had already broken every time.
- The lie about a block that returns needs a notice in `return`. That scene now gives none, as its childless sibling lasts only 4 s. So it held without trying what it is for. Four other runs examined that rule, and it held.
- "Notices come 3 s sooner" broke no rule about doubts. It probably needs the notices of `return` too. So this check does not show that the strict rule about doubts can fail.
