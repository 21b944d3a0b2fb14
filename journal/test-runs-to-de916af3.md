# The test runs up to de916af3

This is the record that [testing](../docs/internals/testing.md) held at release de916af3, whole. "Now", "open" and "known issue" mean as of that release.
The testing and the reading were done by language models that had not written the code.

## Results

All on virtual machines, whose processors differ by up to a factor of two.

### Chaos

| Commit | Seeds | Rounds | Runs | Result |
|---|---|---|---|---|
| 1ef66a8 | 470100-470113 | 1 | 14 | All valid, with no violation. |
| 50239a0 | 470000-470005 | 1 | 6 | All valid, with no violation. So were 460014, 460206, 460239 and 460264, and 1062 and 400114 with three rounds. |
| 4fa8931 | 460000-460299 | 1 | 300 | 269 valid with no violation. 28 had a retry up to 250 ms before a dead chain's replicas were frozen, and one a wrong answer. Both are mended. [Two are open](failures-at-baa0000.md#perhaps-the-judges). |
| 64d089e | 450000-450079 | 1 | 80 | All valid, with no violation. |
| 1e435af | 410000-410053 | 1 | 54 | All valid, with no violation. |
| 4268754 | 400100-400171 | 1 | 72 | All valid, with no violation. |
| 8e4051f | 400016-400064, with voids and forced abandons | 1 | 49 | 47 valid with no violation. Two were flagged, [by mistakes of the judge](bugs-found.md#in-the-simulator-and-the-judge), and pass when judged again. |
| Drafts of the gate | 400000-400015; 400100-400122 | 1; 3 | 16; 23 | The first all passed. Of the others, four were flagged by mistakes of the judge, and three were invalid. |
| d17622e | 200000-200305, with node faults | 1 | 306 | 303 valid with no violation. Three were flagged, [by mistakes of the judge](bugs-found.md#in-the-simulator-and-the-judge). |
| d17622e | 9500-9535 | 1 | 36 | All valid, with no violation. |
| 03d1ee0 | 5301-5510 | 1 | 210 | **All valid, with no violation** in 53.6 million tests of a promise. 59 had five voters, and 112 had readers. The longest gap in answers was 90 ms in the median run, and 2.1 s in the worst. The cascade clock reached 4.4 s of its 10. |
| 34745fd | 5001-5216 | 1 | 216 | One violation of Recovery ([seed 5202](bugs-found.md#in-belay-by-fault-runs)). No wrong answer. |
| Earlier ones | 1-96, 1001-2144 | 1 to 3 | about 690 | Found most of [the bugs](bugs-found.md#in-belay-by-fault-runs). One round found none in Belay; it took three. |

With three rounds about one run in fifty is invalid, because each new leader is harmed so soon that an event gives up waiting for one.
The regression seeds, at ab78b64, broke no promise in 58 runs, and two were invalid for that reason.

### The simulation of whole clusters

At fcb686e, seeds 0-4499: 273,566 simulated seconds and 4.6 million answers, at 97 to 144 simulated seconds for each second of a core, on a busy
shared machine. The rarest of 34 kinds of fault happened 626 times, and `make simulate` prints each count. That was the narrow world, which [has since been widened](simulation.md#the-world-was-too-narrow).
At d17622e, seeds 1000000-1099999 ran on 25 machines of 8 cores. **27 of the 100,000 broke a promise.** Their causes led to [the gate](gate.md).

These are all the campaigns in the wider world, on machines of 8 cores. Both Belay and the model of the truth were mended between them. About half of the first row's failures were the model's.

| Commit | First seed | Seeds | Broke a promise |
|---|---|---|---|
| 4268754 | 1000000 | 41,020 | 91 |
| A draft of 0891bd6 | 1200000 | 30,190 | 81. About 50 were one new defect, after a restore. |
| 1e435af | 1300000 | 36,860 | 19 |
| A draft of 3d0c379 | 1400000 | 28,020 | 14 |
| 98ff324 | 1500000 | Stopped for the next cure, and not counted | 1 by then |
| a4f0765 | 1700000 | 44,660 | 16 |
| 5d8db25 | 2000000 | 55,580 | 20 |
| 2c29bc1, with a narrower judge | 2200000 | 37,970 | 34 |
| c557235, with drafts of further cures | 2400000 | 40,740 | 10 |
| c0c3a22 | 3100000 | 88,990 | 21 |
| 64d089e | 3400000 | 91,730 | 15 |
| 7a9c128 | 3700000; 4100000 | 116,840; 63,420 | 18; 3 |
| 4fa8931 | 4500000 | 175,440 | 24. See [the open failures](failures-at-baa0000.md). |

One more campaign, between c557235 and c0c3a22, led to four cures, but its counts were lost.

#### With the strict judge

[The judge](bugs/e1-the-simulations-excuses.md) now allows only what the promises do. A run that shows the cause of an open bug is counted under its name, and is not clean. One run can meet several.
These ran on a busy machine, while the gate was being changed. They are on many commits, and only the last row is of the gate as it now is. Four more campaigns were stopped for a newer commit, and not counted. One of those, at f6bfc61, found a panic in a cure, which was mended at once.
From 09d659e on `belay recover` is drawn, and [every seed repeats](bugs/e-seeds-that-differ.md). None of the last 12,000 met the one case that is counted apart though the promises allow it: a batch that only a lost validator saw.

| Commit | First seed | Faults | Seeds | Clean | Open bugs | Other |
|---|---|---|---|---|---|---|
| ec86ea0, with no excuse | 6000000 | all | 5,930 | 5,911 | C-slow-settlement 12, B9 1 | 6 |
| dfd7c69 | 6100000 | all | 2,130 | 2,105 | A21 12, C-slow-settlement 5, C-restart 3, C13-further-batch 2 (both were C-restart), C-slow-chain 1 | 4 |
| dfd7c69 | 6200000; 6300000 | aimed | 1,180 | 1,164 | C-restart 9, C-slow-settlement 6, C13-further-batch 1, B9 1 | 1 |
| a41b795 | 6500000 | all | 1,320 | 1,309 | A21 6, C-slow-settlement 5 | 0 |
| a41b795; 6be54bb | 6600000 to 6900000 | aimed, or with `-restores` | 3,240 | 3,167 | A21 66, C-slow-settlement 4, C-restart 1 | 3 |
| 5f46442 | 7200000; 7300000 | aimed | 1,900 | 1,892 | C-slow-settlement 6 | 2 |
| a37e972 | 7500000; 7600000 | aimed; all | 2,250 | 2,232 | A21 9, C-slow-settlement 8, B9 1 | 0 |
| abbb3dc | 7700000; 7800000 | aimed; all | 2,480 | 2,469 | A21 4, C-slow-settlement 4, C-restart 3 | 0 |
| 930f195 | 7900000; 8000000 | all; with `-restores` | 2,870 | 2,827 | A21 36, C-slow-settlement 4, C-restart 1, C13-waits-in-a-row 1, B9 1 (wrongly: a right abandon) | 0 |
| de5ae0b, with the cure of B-just-posted-answer | 8100000 | all | 1,000 | 991 | C-slow-settlement 5, A21 2, C-restart 1, B9 1 (wrongly, as above) | 0 |
| 8992b90 | 8300000 | all | 1,920 | 1,907 | A21 11, C-slow-settlement 2 | 0 |
| 8992b90 | 8400000 | all | 570 | 557 | A21 9, C-slow-settlement 3, C-restart 1 | 0 |
| 400eac2 | 3000000 | all | 3,120 | 3,094 | A21 17, C-slow-settlement 7 | 2 |
| 09d659e | 3011000 | all | 3,010 | 2,987 | A21 14, C-slow-settlement 5, C-restart 3, B9 1 | 0 |
| f7e3d2b | 3020000 | all | 2,690 | 2,657 | A21 19, C-slow-settlement 9, C-restart 2, C-slow-chain 1, C13-waits-in-a-row 1, B9 1 | 2 |
| bd1fa49 | 3030000 | all | 2,490 | 2,464 | A21 18, C-slow-settlement 6, C-restart 1, B9 1 | 0 |
| 33bda59 | 3040000 | all | 690 | 682 | A21 4, C-slow-settlement 4 | 0 |
| 1b114a6 | 5000000 | all | 1,400 | 1,387 | C-slow-settlement 7, A21 5, B9 1 | 0 |
| 91bc0b2 | 5100000 | all | 900 | 892 | A21 6, C-slow-chain 1 | 1 |
| 2bb58cd | 5200000 | all | 2,000 | 1,984 | A21 10, C-slow-settlement 5 | 1 |
| 81b1296 | 6100000 | all | 3,000 | 2,973 | A21 20, C-slow-settlement 6, C-restart 1 | 0 |
| d3efcc7 | 6200000 | all | 4,000 | 3,955 | A21 27, C-slow-settlement 15, C-restart 1, B9 1 | 1 |
| 8efffbd4 | 9000000 | all | 3,000 | 2,982 | A21 11, C-slow-settlement 6 | 1 |
| 3b30b090 | 9100000 | all | 5,000 | 4,957 | A21 34, C-slow-settlement 7, B9 1, C-slow-chain 1 | 0 |

The other failures, and four from outside those campaigns:

| Seeds | Whose | Cause |
|---|---|---|
| 6101604 | Belay's: **a wrong answer** | [B-just-posted-answer](bugs/b-just-posted-answer.md) |
| 6002327, 6002616, 6003587, 6100133, 6100643, 6101073 | Belay's | [A slow restore](bugs/a-slow-restore.md). 6200584 broke the same rule, and was not read. |
| 6800562 | Belay's | [A dead chain that the backup lacked](bugs/a-skip-of-an-added-chain.md) |
| 6002767 | Belay's: late | A reader whose clock had stood still said that it had seen a low node higher, too recently. |
| 6600329 | Belay's: A21 | A dead chain had posted two blocks for one place, so its abandon was refused. |
| 7100197 at 5f46442 | Belay's: B9 | Its 8 s form, which the judge could not yet name. |
| 7 at 19f3e4f | Belay's: late, as C-long-return, since cured | A chain went back to 55 announced blocks that had never been agreed. They are read a record at a time, and each waits a second. With the real bound on a record that takes some 18,000 blocks. |
| 6001519, 6002863; 6600144 | The simulated world's | Small horizons made a restored cluster's backlog too long; the operator did not try again after a right refusal. |
| 7300219, 7300619 | The judge's | It timed a cascade before a restored cluster had read the chains. |
| 3001412 | Belay's: **a false notice** | [B-behind-its-rival](bugs/b-behind-its-rival.md) |
| 3020615 | Belay's: **a false notice** | [B-early-abandon](bugs/b-early-abandon.md) |
| 5100466 | Belay's: **a wrong answer** | [B-abandoned-twin](bugs/b-abandoned-twin.md) |
| 5201369 | Belay's: late, and **only partly traced** | Every voter restarted as a source rewound, announced that, and built nothing for 13 s. A consumer of blocks that were never agreed waited. It looks like C-idle-source, but the judge does not name it. |
| 6203034 | Belay's: late, for C-slow-chain, by its trace | A chain with 6 s blocks left some just as their batch was dropped. It rewound again before its sign of life, and built nothing for 17 s. |
| 9001799 | Belay's: stuck, and open | [C-dead-rival](bugs/c-dead-rival.md). The judge does not name it. |
| 3001259 | Belay's: **a wrong answer** | [B-unwatched-low-head](bugs/b-unwatched-low-head.md) |
| 3010085 at f6bfc61 | Belay's: **a wrong answer** | C16-lost-witness. The answer is now retry, and the notice is still late. |
| 3021692; 4000007 at 56ce10c | Belay's: late, and open as C-slow-chain | A block of a dropped batch waited for its slow chain's next block, and held up a later one. In the second, that wait followed a restore's wait for slow settlement. The judge names neither. |

Two older reports were not found again: an early abandon after stalled clocks, in 1,120 aimed seeds, and thawed replicas that made dropped blocks valid, in 1,400. Seed 502937, which showed the second, passes at six commits of its time.

`scripts/simulated-defects.sh` **has not been seen to pass whole.** It last ran to its end at 67cf5ea, with 200 seeds where it takes 2,000, in 51 minutes of a core:

| Defects | Found by |
|---|---|
| Thirteen | The simulation, in two seeds each. Twelve took at most 38 seeds. A match with a forgotten block, which had not been shown, took 180. |
| Eight | Not the simulation, but a test. [The journal](simulation.md#planted-defects) has them. It used to find four of these. |
| A halt is acknowledged unconfirmed; finality is not asked for again; a node that restarts behind shows a rollback | **Not found in 200 seeds,** and not searched for further. The first and the last were found at 30a6916 or de5ae0b. Some other test notices each. |

Those three have since been found, each by its own build of the simulation, but the script has not been run whole again.

| Defect | Why it was missed | Now |
|---|---|---|
| A halt is acknowledged unconfirmed | Too few halts among all faults, as it seems. The script now draws only halts for it. | 19 of 60 seeds, first 7 and 13 |
| A node that restarts behind shows a rollback | The script shortened a constant that has other uses, and so did not plant just that defect. It now removes the wait itself. | 5 of 30 seeds, first 17 and 20 |
| Finality is not asked for again | It needs more than 200 seeds. The script is unchanged. | Seeds 121 and 209, which the clean build passes |

### `faults.yaml`

At 488765e, three runs out of three were valid with no violation. Check p99 was 27, 21 and 27 ms, and the longest gap in answers
103, 126 and 93 ms. The longest cascade, 11.1 s, is that of a chain which no validator could reach meanwhile.

### On separate machines, at peak load

[`machines.yaml`](../workloads/machines.yaml) at 488765e: three validators of 4 or 8 cores, and two machines for the simulator, with
clocks set to within 15 ms. The judge was told only of the processes that died.

| Fault | Promises | Worst cascade | Check p99 | Longest gap |
|---|---|---|---|---|
| The leader loses power for 21 s; then all three at once, during a halt | kept | 47 ms | 18 ms | 28 ms |
| The leader's clock goes an hour ahead, back, an hour behind, and back | kept | 8 ms | 15 ms | 19 ms |
| The leader's disk is full for 55 s. It exits, and rejoins once there is room | kept | 11 ms | 20 ms | 34 ms |
| Every machine loses 5% of the packets that it sends | kept | 609 ms | 656 ms | 87 ms |
| The leader's disk does 20 operations a second, for 110 s (at 34745fd) | kept | 11 ms | 3,777 ms | 25 ms |
| The same disk, left slow through the recovery period | Recovery flagged | 23 ms | 217 ms | 90 ms |

The voter with the slow disk fell up to 46 s behind, and said retry. In the last run it was still behind at the end, as the fault was
not over. Most of the 3,777 ms is a stall of up to 6.7 s soon after the disk slowed, which is not yet understood. Under packet loss,
235 of 4.8 million checks were given up.

### The soak

![Six measures of one validator over an hour](charts/soak.svg)

At 058551a, with 2,000 messages and 2,000 checks a second, 118 rollbacks and 24 kills: valid, with no violation. The chart, from
`scripts/soak-chart.py`, is of the validator that was never restarted.

Goroutines and open files stay flat, and the index stays between 20 and 48 MB. Memory climbs for 20 minutes, while the index's
cache fills, and then by 9% in the other 40. etcd's folder reached 67 MB, which is what its five log files and their spare allow.
**Its database had not provably levelled off**: it was 5.3 MB, and slowing. The state keeps the last 4,096 notices, and an hour
gave under 200. It also keeps gone blocks until they are 2,048 below finality. `TestWhatIsFinalIsForgotten` goes past both bounds, in the core alone.

### The gate's model and the audit, since ec86ea0

The model [counts a history that meets an open bug by that bug's name](bugs/e1-the-other-judges.md), and never as clean. One history may meet several.

| Gate | Histories | Clean | Met open bugs | Failed |
|---|---|---|---|---|
| ec86ea0 | 2000-7499 | 5,204 | 283 | 13 |
| 1ef66a8 | 20000-22199, 30000-31999 | 3,986 | 203 | 11 |
| 8e62768 | 40000-40999 | 953 | 46 | 1 |
| 400eac2 | 100000-105999 | 5,709 | 284 | 7 |
| f6bfc61 | 106000-108499 | 2,379 | 115 | 6 |
| 8422e70 | 110000-112499 | 2,342 | 149 | 9 |
| f7e3d2b | 120000-122499 | 2,380 | 116 | 4 |
| bd1fa49 | 130000-132499 | 2,389 | 106 | 5 |
| 33bda59 | 140000-141499 | 1,420 | 75 | 5 |

In the second row, C-restart was met 89 times, C13-waits-in-a-row 64, C-slow-settlement 55, C-idle-source 23, C-slow-chain 16, C-settlement-hangs 9, C13-further-batch 4 and B9 twice.
Each failure of the first three rows was traced. Of those 25, one was a needless notice, since cured. The rest were late for a bug that is listed or cured, or were mistakes of the model. Two of those, 6047 and 6129, were only read, as the gate changed before they could be run again.

From 400eac2 on, 36 of 17,500 histories failed. So did 100962 and 100224, when the first thousand were run again at 74da869. Causes that no cure confirms were only read from the trace.

| Histories | Whose | Cause |
|---|---|---|
| 111806 | Belay's: **a false rollback** | [B-announced-while-posted](bugs/b-announced-while-posted.md) |
| 100168; 100962, 122317 | Belay's: a needless sending back | [B-held-record](bugs/b-held-record.md); [a second sending back](bugs/b-behind-its-rival.md#a-second-sending-back) |
| 101504; 120624 | Belay's: late, and cured | [A first loan](bugs/c-restart.md) showed no move; a first cure of the second sending back waited too long. |
| 100821, 104077, 106681, 107350, 110227, 112323 | Belay's: late, for C-slow-settlement, C-slow-chain or C13-further-batch | The model takes a node's return from an outage, or a head that lasted less than a poll, for a sign of life. So it does not name the bug. |
| 100224, 100427, 104748, 106437, 108143, 110004, 111166, 111426, 111668, 112108, 120758, 121613, 130115, 131653 | Belay's: late, for a listed bug | Several faults came together, and the model's test of each cause was too narrow to name one. |
| 103002, 107658, 108079, 110065, 131335, 131678 | The model's | It is stricter than the promises: it leaves out the lag of the chain's healthy nodes, or a low head's rise to a rival that too few nodes showed. It was not widened. |
| 130606, 140238, 140680, 141286, 141287, 141421 | Late, and **not traced** | |

`scripts/guards.sh` disabled 167 guards of the gate. Two went unnoticed, and now have tests.

| The full audit | Result |
|---|---|
| 50239a0, seed 9201, three voters | All 87 rules held. |
| 50239a0, seed 9202, five voters on four cores, where five are needed | Three failed. Two were in a flood. In the third, every validator trailed all chains by 1 to 2 s for 20 s after a fault, while a halt took 0.4 s to be agreed and checks stayed quick. That looks like a slow disk, which was shared, but it is not proven. Eight more plays of that scene passed. |
| 3fade3c, seed 9204, three voters | Six failed. Four were one false rollback, by an announcement that began at a posted block, which d207013 cured. Two were in floods, with 45 and 127 stalls: a rollback was told after 3.7 s, and a consumer of a block that no notice named after 10.5 s. Those were not traced further. |

### The core's model, the mutants and the model of the log, since 400eac2

These ran on three cores of a busy machine. The core's model was [widened meanwhile](bugs/e-the-cores-model-and-mutants.md), which also has each failure's cause.

| The core against its model | Histories | Result |
|---|---|---|
| 9f0baee | 160,000 | No disagreement. |
| 67cf5ea | 201,900 | **One,** by a mistake of the model. |
| 7442918 | 144,300 | **Two,** of one cause: an announcement that was built upon can wait for one more record. Nothing fell by it, and it has been cured since the last row. |
| bc5c8bc | 101,400 | **One,** by a mistake of the model. |
| Two trial merges of 14646bf and 9f6e63d with the cures of restores | 340,000 | No disagreement. In the second, the three properties held in 6,000, 6,000 and 2,400 histories. |
| bd1fa49 | 1,020,000 | **No disagreement.** |

| Run | Commit | Result |
|---|---|---|
| `make model` | 400eac2 | All 19 checks gave what they should. |
| `scripts/mutants.sh` | 400eac2 | **Two of 104 went unnoticed.** Both are noticed now, as are 11 new ones for doubts, narrowed announcements and lapses. Those that other cures have added since were not run here. |
| `scripts/guards.sh` | 400eac2 | **One of the first 209 went unnoticed,** and has a test now. The next did not compile, which ended the script. |
| The rest of its guards, and those that had been added | 959f354 | All 23 were noticed. Neither script has been run whole since. |

**Not run since 400eac2, for lack of cores:** the 200 new chaos seeds, `make regressions`, the full audit, `make audit-all` and `make floods`. The two late notices of the audit at 3fade3c are still not traced.

## The last check before baa0000

At 3a54911, on machines of 8 cores; only tests and documents have changed since. **It does not show that Belay is right:** the simulation last ran four small cures earlier, and [its failures are open](failures-at-baa0000.md).

| Run | Result |
|---|---|
| The core against its model | No disagreement in 1,008,000 histories. |
| The simulation, at 4fa8931 | **24 of 175,440 seeds broke a promise.** At 3a54911 it ran only the seeds of `make test`. |
| Chaos, seeds 470000-470127 | All 128 valid, with no violation. |
| The 31 chaos seeds that failed at 4fa8931 | 30 pass. **460239 fails again,** so `make regressions` will. |
| The audit, seeds 330-335, with three and five voters in turn | All 86 rules held in all six. At 4fa8931, one of eight had found a wrong answer. |
| `flood.yaml`, twice, on a quiet machine of 32 cores | Valid, with no violation. Halts took at most 14 ms, sequencers' p99 was at most 46 ms, and memory 676 MB. **One `/metrics` took 1.55 s.** |
| The other standard workloads, `make floods`, `make mutants` and `make model` | Not repeated at this commit. |

The rarest paths of that campaign were a fall reported after settlement took back its cause (once), a block reported invalid after its source returned (5 times), a posted block skipped with no
notice (8), and a rollback reported after its chain took it back (21). A backup was restored 22,861 times, the voters changed 42,717 times, and an abandoned chain returned 66,061 times.

### The check before

At a4f0765, on machines of 8 cores. The one later change to Belay keeps a proxy's clients from counting as addresses that have shown a key. **That check did not
pass.** Each workload had one machine for all its validators and the simulator.

| Run | Result |
|---|---|
| The core against its model, at 98ff324, since when it has not changed | No disagreement in 1,008,000 histories. The three properties passed too. An attempt just before had found a restored block that did not say what it waited for. |
| The gate against its model | 16 of 3,000 histories failed. |
| The simulation, from seed 1700000 | 16 of 44,660 seeds broke a promise. |
| Chaos with node faults, voids and forced abandons, seeds 430000-430125 | All 126 valid, with no violation. |
| The audit, seeds 121-128, with three and five voters in turn | All 82 rules held in five runs. Three broke one rule, on floods. |
| `smoke.yaml`, `cycles-and-settlement.yaml`, `fan-out.yaml` | Valid, with no violation. Check p99 2.5, 6.6 and 11 ms. |
| `peak.yaml` | Valid, with no violation. Check p99 135 ms. |
| `faults.yaml` | Valid, with no violation. Check p99 407 ms. |
| `node-faults.yaml` | Valid, with **three violations**. Check p99 64 ms. |
| `flood.yaml`, once, with the later change, on 32 cores | Valid, with **one violation**. Halts took at most 30 ms. |
| The timed attacks of `make floods`, but for the two that need an archive | All passed. Checks' p99 was at most 34 ms, and a halt took at most 114 ms. |

Check p99 leaves out checks whose answer had been definite for less than 1 s, or could not be reached. `peak.yaml` also ran in turn with aadf8e7, twice on each of two machines, at a draft of 3d0c379.
Its check p99 was **worse**: 166 and 135 ms against 83 and 104 on one, and 73 and 72 against 61 and 64 on the other.

Four earlier audits, at 4268754 and a draft of 0891bd6, broke the rule on floods three times. The audit's flood then starved its own nodes, which has been mended. Two at a draft of 3d0c379 passed.

## The promises, checked from outside

Testing models ran [the strict check](../meridian/strict/README.md) with new seeds: at 107ba43 on 10 cores, and last at 3b30b090 on 22, of a busy machine. Only documents have changed since. Earlier checks are in this file's history.

**Of the 69 promises, 31 are broken, 38 held, and none went unexamined.** The last check's runs broke 12, and the [known issues](../docs/guarantees/known-issues.md) break 19 more.
No run of either check gave a wrong verdict or a false notice, or lost data. A rule can test several promises, and a break counts against them all. "Held" means that some rule examined the promise, and not that every clause was tried.

| Belay | Played | Runs | Result |
|---|---|---|---|
| 107ba43 | `make promises SEED=9581300` | 79 | All gave a valid record, and each planted lie was caught. 61 held. One break was new, and [is cured](bugs/c-retry-5-ms-early.md). |
| 3b30b090 | `make promises SEED=9691300` | 81 | All gave a valid record, and each planted lie was caught. 62 held. |
| 3b30b090 | `disks-retired-chain` and `many-notices` again, on quieter cores | 2 | Both held. |

| Broken | By the runs at 3b30b090 | Known issues |
|---|---|---|
| P4, P48 a rollback in 10 s | `low-head-restart` and `low-head-node-restart`, 14.9 s; `low-head-slow-receipts`, 11.8 s | C-restart; C-slow-receipts |
| P20, P21, P23 other causes in 10 s | `conflict`, `conflict-young`, `conflict-missed-slot` and `restart-conflict`, up to 11.8 s; `storm-9691301`, 12.5 s. Each notice waited for settlement's next block. | C-slow-settlement |
| P59, P12 a notice's count | Nine of Meridian's runs. No count missed a cross-unsafe block. | D-lost-count |
| P10 check p99 | `peak-faults`, 669 ms, and 3.0 s in its worst 10 s. It was 317 ms at 107ba43. Other runs shared the machine, so whether Belay became slower is not known. | E5 |
| P45 no retry beside healthy nodes | `settlement-9691300`: retry for 2 s, after a partition of 28 s | C-returned-node, by inference |
| P9, P35, P38 recovery in 20 s | `disks-retired-chain`, 24.5 s, and `many-notices`, 27.1 s. Each reads a burst of 4,000 blocks, and the cores were starved. | E5 |

The promises that the known issues break were read from each issue's description. Each issue's test fails in `make test`, as its mark expects.

| Broken | Known issues |
|---|---|
| P8, P46 a false notice | B9 |
| P13, P30, P44 wrong answers from a disk or from memory | B-flip-timestamp |
| P14 lost data | A-doubtful-notice |
| P24, P25 a notice's moment, and a reappearing log | B13-held-notice, B13-restore |
| P18, P62 a gap in the notices | A20-bare-cursor |
| P41 a restore finalizes the same blocks | A21 |
| P51 abandons | C-frozen-return, C-dead-rival |
| P53 floods | D12-connections, D12-bodies |
| P65 old logs | C17 |

**Held:** P1, P3, P5, P6, P7, P15, P16, P17, P19, P22, P26, P27, P28, P29, P31, P32, P33, P36, P37, P39, P40, P42, P43, P47, P49, P52, P54, P55, P56, P57, P58, P60, P61, P63, P66, P67, P68, P69.
P33, P58, P63, P68 and P69 rest on one probe each. At 107ba43 an archive with 36 of 75 objects damaged gave no wrong answer, and the seven tests with real nodes passed.

**Not examined by the last check:** an archive (P44), a real node (P66), and vast receipts and a long backlog (P55). `make test` has stories of each.

**Not run at 3b30b090:** new chaos seeds beyond the check's three, `make regressions`, `peak.yaml` without faults, `make floods`, `audit-all`, `mutants` and `model`, and the upheavals. The simulation ran 5,000 new seeds, where 20,000 were planned.

### Upheavals

Their seeds at 0bf08f2 were 9460000 plus 601 to 605, 611, 613, 620 to 625, 640 to 674, and 800 to 833. The scene grew meanwhile, so most now draw another run. One run can be in two rows.
The first cases of each row were traced one by one, and the rest were matched to them by a script. The checker was not widened.

| Flagged | Runs | What the record shows |
|---|---|---|
| P8, where to rebuild | 11 | After a restore, a branch of the backup gave way to the settled head, which a notice then found invalid. The rule means to allow that, but not for a block that was already invalid when it was posted. |
| P4, P48 | 6 | A source dropped a block during a restore, and only the lost cluster had shown it. No notice names that block, but its consumers were told. |
| P8, P24 | 1 | A consumer was built after its log had reappeared, and before the notice. For that, "either is right". |
| P1 and more | 1 | A source built the same log again during a restore whose backup had neither block. The log is canonical, and nothing showed that it had gone: see B13-restore. The scene now avoids that. |
| P4, P59, P65 | 1 | `recover` dropped a notice that no client had read. The gate showed both rebuilds, but the scene's sequencers went on from `oldestNotice`, and never made them. They now look. |
| P6; P42 | 2; 1 | The scene's mistakes, since mended. It forged in a halt, and repeated a replacement that was already done. |

## The guides, followed to the letter

A model that wrote none of it typed the commands of the README, [operations](../docs/running/operations.md) and [integration](../docs/using/integration.md) at 19f3e4f, with real validators on the demo's chains. They moved the folders, issued keys, replaced a dead voter,
renewed the certificates with no restart, took a backup, and restored it twice, though it was from before the replacement. They also ran `recover` onto two new voters, added and revoked a reader, turned on TLS, added, abandoned and retired a chain,
voided a block, and ran the examples of the Go and TypeScript clients. Every procedure worked. Not tried: systemd, containers, the archive, the move from baa0000, `chains readmit`, and `examples/rebuild`.

| What broke | The cause | Reproduced by |
|---|---|---|
| With `$BELAY_CONFIG` set, a halt went to the demo's cluster. | [The demo's variables outranked it.](bugs/d-two-clusters.md) | `TestVariablesThatNameTwoClustersHaltNeither` |
| After `chains confirm`, and while a rollback waited, `status` said that honest nodes may have been broken into. | [They were compared with a log that was out of date.](bugs/d9-wrong-reports.md) | `TestDiagnosis_AClusterThatCatchesUpAfterARestoreDoesNotAccuseAChainsNodes`, `TestDiagnosis_ARollbackThatHasWaitedLongForSettlementAccusesNoNode` |

## Models that tried to break it

From 0bf08f2 on, testing models attacked the unchanged programs: one each the core, the clients and connectors, and the operator's tools. They found 19 bugs that the check above had not, among them false finality after a restore, false notices and lost logs.
Nine more testing models then each attacked a set of cures, and **every one of them found something:** 40 finds, of which about a third were caused by a cure. Most are mended. The rest are in [the known issues](../docs/guarantees/known-issues.md).
Each bug's file in the journal says who found it. So more bugs are likely, above all in restores, in a full log index, and around announcements.

From 107ba43 on, four more testing models took the same parts and the promises, and found 14 more bugs. Among them were lost logs, finalized blocks made invalid after a restore, and valid answers after a halt.
Seven more attacked the cures, and again **each found something:** 23 finds, of which about a third were caused by a cure. So the testing models never came up empty, and more bugs should be expected.
Nobody has attacked the cures of the last of those finds: the end of an announcement's wait beside frozen replicas, and `recover`'s use of noted addresses.

These leads were not followed:

- A validator with six hours of archived history once took 20 s to stop. Four of 36 damaged archive objects were not written again within 120 s.
- A forgery of a dead chain's final log, posted around a restore, twice stalled its chain until it was voided.
- By reading: a dead chain's only copies are not scrubbed, so silent damage could build up. `restore --yes` may void a finalized block if settlement's finalized tag lags.
- Meridian's runs failed four times with three of them on four cores, and passed alone. Starvation is likely, but not proven.

At 107ba43 62 of the 120 seeds of `make regressions` were played, and 48 passed at once. Twelve met stalls of the whole machine, and eleven of those passed when played again. One was invalid, as its test allows.
**Seeds 300011 and 100125 fail,** on a retry from a validator whose disk had been damaged, which is listed under C17. The strict checker also flagged five of those records, by what were read as its own mistakes:
a block that consumes its own log and returns, a flap of 50 ms, and a block that is both forged and on a cycle. It was not changed.

## On two cores

At 0bf08f2 `make test` passed whole in a fresh clone on two cores, in 85 minutes, with Go's module cache already full. It said that it left out the timed tests. It has not been run so since.
At 400eac2 `make demo` gave its first cascade there, and the README's check, `inject` and `notices` worked.

## The history

The journal has [the bugs that were found up to baa0000](bugs-found.md), and [a file for each later one](README.md).
It also lists [the tests that were replaced](tests-replaced.md), each with a second reader's verdict, and [the reviews of all changes to the tests](tests-reviewed.md).
