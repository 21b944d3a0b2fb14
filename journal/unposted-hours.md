# Hours of unposted blocks

The aim is 120 chains with 12 hours of unposted blocks, and then a rollback of all those hours on one. That is 2.6 million blocks, and if the chains consume from each other, all of them fall.

**That has not been run with real processes.** Its width and its depth were run apart, and the core alone at full size.

## With real processes

Meridian's `network.unposted` starts the chains that far behind. They have two messages a second each. Each row is one run, on virtual cores of an AMD EPYC.

| Chains | Unposted | The machine | The cascade | Judged |
|---|---|---|---|---|
| 120 | 10 minutes, as in `unposted.yaml` | 16 quiet cores | 21 ms; one notice; 8,001 blocks, the least possible | Valid, with no violation. A check's p99 was 15 ms, and a validator took 913 MB. |
| 6 | 2 hours | busy | 63 ms; one notice; 21,384 blocks | No violation. It was invalid, as a sequencer could then be behind for only 20 s. |
| 4 | 12 hours | busy | The runner printed the notice after 0.55 s; 86,370 blocks | Not judged |

The judge goes through every block that is not final at each event. It was stopped after four minutes on the last row. Quicker ancestry, which was 39% of the second row's time, did not change that, and was left out.

The chains built 21,600 blocks each in under 131 s on quiet cores. At the 0.23 ms that a block of 120 chains took the core, 2.6 million take ten minutes, before the rollback and again after it.

## The core alone

`go test ./internal/safety -run xxx -bench DeepRollback -longstall -timeout 1h`. Every block consumes from every chain. These are rough, from a machine with a load average of 100 to 400.

| Chains | Unposted | Heap | Until the notice | Until every chain's obeying is applied |
|---|---|---|---|---|
| 12 | 12 hours | 177 MB | 0.28 s | 0.8 s |
| 120 | 1 hour | 390 MB | 0.31 s | 1.2 s |
| 120 | 12 hours | 4.7 GB | 6.9 s | 24 s |

| Change | Gain |
|---|---|
| Fallen blocks go into a new map at one go, and not each by a copied path. | 1.9 s to 1.2 in the second row's last column. The table has this. |
| A notice reads each matched block once, where it made four look-ups. | Not measured. Those look-ups were most of the notice's time. |
| The gate does not try out the record of a chain that only obeys. | Not measured. It did so at every look. The reporter still tries it. |

Blocks have since been [packed to a third, and given a bound in bytes](core-costs.md#a-block-in-memory).

## What is left

- Validators try out an unannounced rollback twice before it is applied. At full size that may take its notice past 10 s.
- The log applies nothing else while it applies a chain's obeying, 0.15 s for each at full size.
- A chain with blocks of 200 ms has 216,000 in 12 hours. If it rolls them all back, it has room for only 46,000 new ones until it posts. That is C16-no-room.
