# Clocks that are 2 s slow, and scenes that failed by chance

**The problem.** The contract lets most voters' clocks be 2 s slow beside nodes that trail. Notices allowed for only 1 s. [A review of the tests](reviewing-the-cures-tests.md) found that, and nothing tested the second between.

## The rule

A sign of life now needs a timestamp from 2 s after the suspicion. A head of settlement shows a block unposted only if its next block is not due until then. Both are one constant, `slowBeyondLag`. The waits on the monotonic clock are unchanged.

| Option | Result |
|---|---|
| Keep 1 s, and amend the contract | It leaves a wrong answer inside the premise. |
| 2 s | Chosen. `TestClocksThatAreTwoSecondsSlowHideNoBatch` and `TestClocksThatAreTwoSecondsSlowGiveNoOldSignOfLife` fail without it. |
| 2 s, but let a head whose successor is not due stand in for a sign of life | Not built. A reorganization within a slot would then send a chain back wrongly. |
| Learn the clocks' error from when blocks arrive | It cannot be done. A prompt node with a right clock, and one that trails by 2 s with a clock as slow, give the same replies. |

## What it costs

A forgery's refutation takes a second longer on average. A rollback waits only in the last 2 s of settlement's slot, where it was the last second.

A low head has used 8 s, so it is late if settlement's next timestamp is under 10 s after the fall, and that block reaches the nodes later than that. The share of such falls is the time from a timestamp to its block's arrival, divided by the slot. If blocks share timestamps, nearly all are late.

| Story, on the fake clock, over ten starting moments | 1 s | 2 s |
|---|---|---|
| A low head, with two blocks of settlement a second | 9.0 to 9.4 s | 9.1 to 10.1 s |
| The same, with one on each second | not run | 9.1 s |
| A forgery among nodes 400 ms away, where settlement has built out of turn | 6.2 to 9.7 s | 7.2 to 12.3 s |
| The same, with settlement in its slots | not run | 8.2 to 8.7 s |

That forgery pays the margin three times: for its source's sign of life, and for each of the two times that the nodes must concur. To read settlement as of the first time alone would save one. It was left, as the first replies may be those of liars in turn.

## The scenes

Scene `left-posted-12s` failed once in CI, at 12.05 s. Its chain left a posted block 1.8 s before settlement's next. Timestamps are rounded down, so that block was a sign of life only if the scene had begun in the first 0.8 of a second. One run in five waited for the block after.

The first guesses were the scenes of conflicts, and then `late-consumer-idle`, whose 12 s matched. The counts of events and notices in the report told them apart.

No sound rule ends that wait, and with 2 s it always comes. So the old case is the marked scene `left-posted-late-in-slot`, and `left-posted-12s` leaves 3 s before the block. Scenes, paced stories and the fake clock now begin at a fixed moment of the second, so each always takes the same course.

A notice's time moves in steps of a block. These are the scenes that pass in over 6 s, and how much later Belay could first see the cause before the next step made it late.

| Scene | Took | Margin |
|---|---|---|
| `control`, `late-consumer-idle`, `split-rollback`, `low-head-handover` | 8.9 to 9.1 s | 0.65 s |
| `left-posted-twice` | 8.8 s | It waits for a block that comes at 8.7 s, and has 5 s. |
| `slow-batch` | 8.0 s | 0.65 s |
| `outage-and-far-node` | 7.0 s | 3 s, as below |

`left-posted-12s` has 0.95 s. The margins are worked out from the slots, and not measured.

## A sign of life from before the batch was agreed

`outage-and-far-node` took 8.4 s. A trace showed the chain astray at 0 s, and the batch agreed only at 2.9 s, as a new connection to a node 700 ms away takes three round trips. The wait for settlement's sign of life began then, and so passed over the blocks of 2.6 and 4.6 s.

| Option | Result |
|---|---|
| Count the sign of life from when the chain was first seen astray, up to 3 s earlier | Chosen: 7.0 s, of which the sign of life now has 3 s to spare. The chain's own nodes are still asked a second after the batch is agreed. It also cured one marked test of `C-slow-settlement`. |
| Date the first concurrence by its last reply, so that a poll already under way counts as the second | Not built. It would save 0.7 s, but a third chain's nodes would then not be asked twice. |
| Send the first poll together with the request for the chain's ID | Not built. It would save 0.7 s, only after a start. |

The notice is true of the later of two moments: when the chain was first seen astray, and when the batch was posted. Settlement's block is from after both.
