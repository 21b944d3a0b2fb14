# The promise check after de916af3

A model that wrote none of the product ran [the strict check](../meridian/strict/README.md) in parts, with new seeds. The machine was a shared AMD EPYC of 32 cores, busy with other tests.

**No run gave a wrong answer or a false notice, or lost data.** Ten promises were broken, all by lateness: P4, P9, P10, P20, P21, P23, P35, P38, P48 and P53. A rule that breaks counts against every promise in its name.
No commit after 06f89336 was checked. **This check missed two bugs** that the simulation found meanwhile: a false notice in seed 7107049, and a wrong `invalid` in seed 7108134. Their cures came after it.

## The runs

| Belay | First seed | Cores | Runs | Held |
|---|---|---|---|---|
| 3be3f0cd | 736895596 | 6 | `validators`, `settlement`, `five`, the four of `machines`, six storms, `probes` | 10 of 14 |
| 06f89336 | 769716192 | 12 | All 65 named scenes, six storms, four of `operations`, three of chaos, `probes`, `readme` | 70 of 80 |
| 06f89336 | 769716192 | 6 or 12 | `validators`, `isolation`, `peak-faults`, `machines-power-and-room` | 2 of 4 |
| 06f89336 | 769716192 | 6 | `validators`, with `announce_rewinds` and an archive | 1 of 1. One check was given up, and was not traced. |
| 06f89336 | as they failed | 6 or 12 | `machines-packets`, `machines-slow-disk` and `exposure`, once more on quieter cores | 3 of 3 |

`workloads/peak.yaml` then ran once at 06f89336, alone on 18 cores, with `--validator-cores 4`. It was valid, with no violation.
Check p99 was 35 ms, and 156 ms in the worst 10 s. That leaves out 24% of the checks; the wait's p99 was 1.04 s. The worst cascade took 1.19 s.

Each planted lie was caught, by `bin/strict plant`. Two earlier attempts did not finish: one ran out of time, and one panicked because its first record had no kill.

## Each failure

| Run | Broke | What the record shows |
|---|---|---|
| `conflict`, `conflict-young`, `conflict-missed-slot`, `restart-conflict`, `storm-736895599` | P20, P21, P23: up to 11.8 s | Listed as C-slow-settlement. The notice waits for settlement's next block. |
| `low-head-restart`, `low-head-node-restart`, `storm-736895598` | P4, P48: 20.6, 22.1 and 11.4 s | Listed as C-restart. The first two took 14.9 s at de916af3. A low head after a break now waits for the chain's next block. |
| `low-head-slow-receipts` | P4, P48: 11.9 s | Listed as C-slow-receipts. |
| `disks-retired-chain`, `many-notices` | P9, P35, P38: 25.4 and 24.6 s | Listed as E5. A burst of 4,000 blocks was still being read, on cores that were over 90% busy. |
| `peak-faults` | P10: check p99 109 ms, and 516 ms in the worst 10 s | Listed as E5. The simulator itself was 45 ms late at the p99. |
| `isolation` | P53: the sequencers' p99 was 52 ms in a flood | Listed as E5. The flood and the validators shared six cores. |
| `machines-slow-disk-736895596` | P53: 52 retries beside a slow validator | Two rebuilt blocks got retry for 2.25 s, where 2 s are allowed. They waited 1.25 s of that for their rollback's notice. The cores were starved: the simulator rebuilt 565 ms late at the p99. |
| `machines-packets-736895596` | An invalid run; P4, P20, P21, P23: 67 s | On starved cores Meridian's router overflowed, and lost 177,990 packets beyond the 60,425 asked for. There was no leader for a minute, until the loss ended. Whether Belay's reconnections kept the router full is not known. The second run's worst cascade took 2.3 s. |
| `exposure` | P9, P35, P38: null heads 21 s after a fault | The scene's mistake. It stops the chains while it asks for exposures, which took 24 s on starved cores, and 3 s on quiet ones. Belay rightly showed null heads from 8 s on, as the nodes were frozen. The scene was not changed. |

## Five new scenes

Every restore in the check gave `--voters-stopped`, and no run had a store or an earlier release. Only some chaos seeds announced. So no rule of this check examined those promises. These scenes now do, and held at 06f89336.

| Scene | Found |
|---|---|
| `takeover`, `takeover-frozen` | At 3be3f0cd the old voters last said valid, or opened a gate, within 0.1 s of the posting. With a frozen node it was 7.9 s. If the restore is given `--drill`, `takeover` fails, as it should. |
| `log-copy` | Nothing was lost. If the restore is given `--copy none`, the scene fails, as it should. |
| `upgrade` | de916af3's folders gave the same notices, and its backup was restored. |
| `announcements` | Each reply matched the notices, also through a restart of every voter. |

Two first drafts failed by their own mistakes. One announced a posted block that had a child, and demanded `posted` where `built-upon` is as true. It now announces a posted head.
The other recorded the old voters as absent while they ran, so the checker took them to be cut off.

## What no rule of this check examines

| Promise | Why not |
|---|---|
| The 300 ms for `unsent`, agents, derived chains, routes, and the clean restart with a voter dead | Not built |
| A real node; a damaged archive; vast receipts; a long backlog | No scene |
| The store delays a notice or a halt by at most 100 ms | `log-copy` hangs the store, but holds only the 10 s. |
| A later format stops a validator or a command; an upgrade of one validator at a time | No later release exists. |
| Recovery after over 200 s unread; `supervisor_syncStatus` after a restore; a restore that lacks a block's judgment and its sources' logs | No scene |
| Refusals that public load or an ignored `Retry-After` caused stop no clock | No scene |
| A slow validator adds at most 1 s more than a dead one; held checks keep the others' p99 under 50 ms | No rule makes either comparison. |

**Not run at 06f89336:** `settlement`, `five` and `machines-clocks`, which held at 3be3f0cd. **Not run at all here:** the upheavals.
