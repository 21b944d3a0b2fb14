# Catching up

**Problem.** At de916af3, a cluster that had been down for 60 s at peak took 20.1 s to catch up on 2 cores a validator. Nothing said how long it would take.

Catching up was given no cure of its own. It probably gains from quicker hashing and the retry budget. These are single rough runs on a busy machine with AVX-512, with no agents. Both were valid, with no violation.

| `outage-at-peak.yaml` | Blocks read | In | Times real time |
|---|---|---|---|
| Whole; validators and the simulator share 8 cores | 66 s | 6.4 s | 10 |
| Cut to an outage of 40 s; 2 cores a validator | 48 s | 6.5 s | 7 |

In the second the validators were at full CPU: 37% went on reading and hashing receipts, and 40% on checks, over half of that on deciding held ones again.

**The time left** is the largest of each chain's backlog, divided by what that chain gained a second in the last 10 s. Small chains finish first and leave their cores to the busiest, so the first estimates are too long.
In the first run it said 14, 58, 5 and 3 s, when 4, 3, 2 and 1 s were left.
