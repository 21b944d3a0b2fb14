# The last checks

## After 87178bba

A model that wrote none of Belay ran these, on ten and later six virtual cores of an Intel Xeon, for 90 minutes. It followed the cures as they were merged, so **no suite ran whole at the last commit.**
**One simulated seed gave a wrong answer,** which is now listed. No run showed a loss or a false notice, and none on real processes a wrong answer.

Runs in real time had two to five cores of their own, with up to four runs at once. Each simulated seed had a process to itself, and all four that failed replayed exactly.

Each cell has the plays that passed, those that met only listed issues, and those that failed. Replays are counted too.

| Commit | Simulated seeds | New chaos seeds, with agents | Runs of `make promises` | Seeds of `make regressions` |
|---|---|---|---|---|
| e2d38471 | 1,975, 22, 1 | 20, 0, 4 | 26, 0, 2 | 8, 1, 0 |
| e211b9ac | 626, 9, 1 | 2, 0, 2 | 2, 0, 0 | 4, 0, 0 |
| b03ab242 | 563, 2, 0 | 3, 1, 0 | 3, 1, 1 | 2, 0, 0 |
| cc12c251 | 249, 2, 0 | 2, 0, 0 | 4, 2, 0 | 3, 0, 0 |
| 18f05b69 | 851, 10, 2 | 1, 0, 0 | 6, 1, 1 | 4, 0, 0 |
| Each one's first play | 4,264, 45, 4 | 23, 0, 6 | 38, 4, 4 | 20, 1, 0 |
| Played, of those wanted | 4,313 of 20,000 | 29 of 50 | 46 of 111 | 21 of 125 |

Of the simulated seeds, 2,286 had derived chains. The chaos seeds are from 91400000, and the promise runs from 914000001, with an upgrade from 12f1ce31.

| Check | Commit | Result |
|---|---|---|
| `make model` | e2d38471 | All 35 pass. |
| The core's mutants | e2d38471 | Tests noticed 150 of 151. The other no longer built, as its text had come to match another line. It was mended, and is noticed. To build sooner, 123 were tried without `stream_test.go`. |
| The guards | e2d38471 | Tests noticed all 106 of the 425 that were tried. One first failed to build, as files vanished from the build cache. None that needs a story was tried. |
| All 576 breakages, checked only for their types | 18f05b69 | Each compiles. Nine quote a text that is there twice, and break the first. |
| `make demo`, from a fresh clone, on two cores | e211b9ac | Its first notice came 30 s after the command, with a warm build cache. The README's check, rollback and notices gave what it shows. |

### The failures

| Run | What broke | Cause |
|---|---|---|
| Simulated 1000966605071 | **Cross-safe for a block that was no longer posted** | A derived chain left a safe block and returned unseen, and its only op-node then synced. That is what is left of [`unseen-return`](bugs/unseen-return.md). |
| Simulated 6398277 | **No notice 11 s after the last fault,** when the run ended | **No listed issue, and not traced to its cause.** Wrong clocks were set right, which released 45 s of backlog on links of 1.1 MB/s. The lead changed hands three times in 8 s. One voter's outward link was then full for 12 s, and records took seconds to commit. It was not tried at an earlier commit. |
| Simulated 1000946761573 | No notice after 28 s | `slow-derived-chain` twice, which the judge does not name. A posted branch returned only just after a source's next 12 s block. Its doomed block then needed another. The first wait was measured, and its cause is by reading. |
| Simulated 956639526 | No notice after 11 s | A chain with 12 s blocks left a block whose batch landed 0.1 s later. The status said `awaits-next-block`, and that was due 0.4 s after the run ended. It looks like `C13-further-batch`, and was not traced further. |
| Chaos 91400006 | 58 retries beside a spare node | [`early-freeze`](bugs/early-freeze.md), at a validator that first saw the head late. It is cured, and the seed passed at 18f05b69. |
| `five` | One such retry | `early-freeze`, beside a node that was catching up. It is cured, and the run held at 18f05b69. |
| Chaos 91400002, 91400019, 91400022, 91400024 | Notices took 10.2 to 17.5 s. The last also recovered late. | The cores were 82 to 95% busy, and the simulator 62 to 182 ms late at the p99. Most of those notices came during or just after a cap on every validator's CPU or link (E5). In replays three passed, and 91400022 met `settlement-overdue`. |
| Chaos 91400015, `machines-slow-disk` | One and two retries | The cores were 95 and 93% busy, and the simulator 182 and 33 ms late. Both passed at 67%. |
| `holders` | A burst of blocks took 30.6 s to be finalized. | E5, on cores that were 94% busy. It held at 55%. |
| `storm-914000006` | A low head's notice took 13.3 s. | By its timeline, `settlement-overdue`. Settlement's node was paused when the notice was due, and that came 70 ms after settlement's next block. The checker says `NOT TRACED`, as it never blames 2 s blocks. |
| `settlement`, `storm-914000005`, regression 1059 | Late notices | `settlement-overdue`, as their judges say |
| `features-914000001`, `-914000002` | Late notices | `childless-rival`, as the checker says |

Four chaos runs on four cores were too many. All of those that were put down to load had cores over 80% busy.

### Not run

- `make floods`, which needs 16 idle cores, and the target.
- Of `make promises`: the three runs at peak, so **nothing here shows P10,** and `isolation`, `stream`, its five chaos seeds and the planted lies. Nor 55 of the 58 scenes that `make scenes` plays.
- 15,687 simulated seeds, 21 chaos seeds, 104 seeds of `make regressions`, and 319 guards.
- `make model` and the mutants after e2d38471. `make test` from a fresh clone, and the demo with a cold cache.

## After 12f1ce31

A model that wrote none of Belay ran these, on 32 virtual cores of an AMD EPYC with AVX-512. **No run showed a wrong answer, a false notice or a loss.** Several showed late notices and needless retries.

### What is promised, and what checks it

[The frozen list](../meridian/strict/promises-checked.md) has the brief's promises and 93 numbered ones. The documents have since added these. *Stories* means that no program outside Belay's own tests judges it.

| Promise | Checked from outside by |
|---|---|
| A node that trails or freezes supports no answer, and one wrong clock of three costs nothing. | Meridian's judge, in `five`, `machines-clocks` and chaos; the simulation. Only the simulation and stories have slow clocks beside trailing nodes. |
| A derived block is posted and final only as `agree` rollup nodes show. | Meridian's judge and the simulation, both on stand-ins. No real op-node has been asked. |
| An old-enough message falls only with a deep rollback. | Meridian's `route-age`, in chaos; the simulation. The strict check has no rule for it. |
| A stream of blocks has no gap, and each undo has its notice. | Meridian's judge, in chaos; the simulation. It had not run at peak, so [the new recorder](experiments/agreed-recorder.py) follows streams too. |
| A rebuild's record has one order, and loses no acknowledged change. | Nothing did. The new recorder does. |
| Of two changes of the settings from one version, one is made. None that was acknowledged is lost. | Nothing did. The new recorder does. |
| No voter obeys a revoked secret. | `features-N`, once in a run. The new recorder asks throughout. |
| Agents finish a rebuild, with one sequencer. | `stock-N`, on stand-ins, and `make rebuild-faults` |
| A restore loses no notice that the archive had, and never lowers finalized. | `log-copy`, `restore…`, `takeover…` and `upheaval-N`, at a few hundred checks a second. **Nothing restores at peak.** |
| A log is invalid only after two hashings. | Every run checks that no real log is invalid. **Only stories have a processor that errs.** |
| A chain's key cannot lower an operator's route. Settings survive a restore. Tokens work once, and certificates renew. No last copy of a log is deleted. | **Stories** |

### The first pass, at afaefd5a

Runs in real time had 16 cores, which were up to 98% busy. Other work filled the rest.

| Check | Result |
|---|---|
| `make promises`, from seed 811000001, without the scenes that CI plays, peak, chaos and the README | 34 of 44 runs held. The strict check judged 14.2 million valid answers, and 2.0 million invalid ones. |
| [Peak](experiments/peak-new-rules.yaml), with derived chains, ages, streams, trailing nodes and 28 events | Valid, with no violation. The slowest cascade took 9.4 s. **Check p99 was 1,721 ms,** and 46 ms where no block fell (E5). |
| `target-faults.yaml`, cut to 36 chains and 120,000 a second, with streams | Valid, with no violation. Check p99 was 28 ms. |
| The new recorder, beside those two | Nothing broke in 5,884 changes of a rebuild's record, 339 of the settings, 11,141 calls with a revoked or refused secret, and 1,429 events of streams. It caught its 13 planted lies each time. |
| `rolling-upgrade`, from the real 12f1ce31 | It held, with no second that lacked a valid answer. So did `upgrade`, once it could start. |
| `upheaval-81101` to `-81107`, on starved cores | Five held. |
| Chaos with agents, from seed 81100000 | 47 of 50 passed. |
| `make regressions` | **17 of the 30 seeds that were run failed.** The others were not run. |
| New simulated seeds | About 2,450, of the 20,000 that were wanted, and half of them derived. Five failed, and 26 met listed issues. They ran at idle priority. |
| `make model` | All 35 pass. |
| `make mutants` | Tests noticed all 79 guards whose names are new, and the 35 of the core's 151 that were tried. The other 344 guards were not tried. On starved cores a timed test may have failed for that reason alone. |

Each failure was traced from its timeline. The names are those of [the known issues](../docs/guarantees/known-issues.md).

| Run | What broke | Cause |
|---|---|---|
| `settlement` | A notice took 11.1 s. | `settlement-overdue`. Its only node was paused until 70 ms before the notice. |
| `five`, chaos 81100007 | 26 and 4 retries beside a spare node | `early-freeze`. Those that the reports list came within 41 ms of the moment at which the head's timestamp was 8 s old. |
| 14 seeds of `make regressions` | 1 to 47 retries each, beside a spare node | `early-freeze`. A sequencer is dead, and the listed retries come within 0.2 s of that same moment. Meridian does not name the issue, so these seeds fail. Only two did so at f4a7ef0d, when it touched forged logs alone. |
| Its seeds 400103, 400105 and 400108 | Invalid: about 98% of the checks were offered in time. None had a violation. | Starvation. The simulator was 131 to 262 ms late at the p99. |
| `storm-811000001` | 11.4 s | C-slow-settlement. The notice came 145 ms after settlement's next block. |
| `storm-811000003`, `-811000005` | Forgeries took 11.1 and 13.7 s. | C13-waits-in-a-row, and then C-restart. Each source awaited a conflict's notice, and then every voter was killed. |
| `storm-811000004` | 11.2 s | C-restart. Every voter was killed during a low head. |
| `features-811000001`, `-811000002` | 11.5 and 12.3 s | `childless-rival`. The scene builds one rival, and stands still until 2 s after the first notice. This is by reading the scene, as the records were deleted too soon. |
| `exposure`, `upgrade` | The first read one of two notices. The second gave 12f1ce31 a flag that it lacks. | Both scenes were out of date. They were [replaced](tests-replaced.md#meridian), and then held. |
| Chaos 81100024 | A forgery took 10.5 s, and 120 checks got retry. | C-slow-settlement: settlement reorganized, and then had one healthy node of three until 0.9 s before the notice. The retries began as its frozen head became 8 s old (`early-freeze`). Meridian names neither. |
| Chaos 81100008 | Invalid: 96.7% of the messages were offered in time. | Probably starvation. The simulator was 44 ms late at the p99, and a replay that was 231 ms late offered 90.6%. |
| `upheaval-81102` | A notice named a sound block, and finalized was 1.6 to 1.9 s late. | The first is the checker's error. It dates a void at its notice's receipt, and the notice of a consumer came in the same instant. The second is starvation: a status took up to 1.2 s. |
| `upheaval-81104` | Two admin calls found no quorum. | Probably starvation. Its cores had about 240 runnable threads, and the lead was handed on six times in 32 s. A replay held. |
| Simulated 1000811100229, 1000811900275 | "Finalized for a block that is not final" | **The judge's error, which is not mended.** See below. |
| Simulated 811900196 | A block whose declaration a notice had overtaken still stood after 1.3 s. | Its chain had returned to a dropped block, and awaited a conflict's notice, with retry meanwhile. That is like C13-waits-in-a-row, which the judge does not name here. |
| Simulated 1000811101142 | **A chain had no notice after 22 s,** when the run ended. | **No listed issue was found.** After a reorganization, a derived chain derived an invalid block again. That block then waited for a log of a rolled-back block, whose height had a new one. So did its consumer. No answer was wrong. |
| Simulated 1000811101265 | A cross-unsafe head was 21 blocks behind, 22 s after the last fault. | **Not traced.** Its replay passed. It has a derived chain of 12 s blocks, as `slow-derived-chain` does. |

**The two finalized blocks.** A derived chain showed a rival of a safe block, for 0.75 and 0.15 s, and came back. No notice was due. The block was later in a second batch.
The judge's truth then counts only that batch. But the first was in a final block of settlement, the block was canonical, and by `finalizedBy` the simulated nodes call it finalized. So Belay was right.

**A starved simulation is not repeatable.** Three of those five seeds went otherwise when they were replayed. Seed 811900196 broke its rule at 19.3 s in the search, and at 31.4 s in each of five replays, for another block.
That starvation is the cause is a guess. Only the replays were traced.

### The second pass, at f3d51e30

It had the whole machine for 16 minutes. From its tenth minute the cores were 96 to 100% busy, as the check was given 31 of them, and the simulation ran beside it at idle priority.

| Check | Result |
|---|---|
| `target-faults.yaml`, alone: 120 chains and 400,000 a second | Valid, with no violation. Cascades took 184 ms at most. **Check p99 was 158 ms.** Only Meridian's judge read this record. |
| The new recorder, beside it | Nothing broke in 877 changes of a rebuild's record, 40 of the settings, 1,858 calls with a revoked or refused secret, and 351 events of streams. |
| All runs of `make promises`, from seed 812000001, with an upgrade from 12f1ce31 | **85 of 111 held.** It was stopped before it planted its lies and added up its counts. |
| Check p99 at peak, in those | 9 ms in `peak-all-faults`, 31 in JSON, and **268 in `peak-faults`** |
| New simulated seeds, at b4a707c2 | 1,260, of which 370 were derived. Two failed, and 16 met listed issues. The simulation did not build at f3d51e30, which differs by one line. |

| Run | What broke | Cause |
|---|---|---|
| The 12 scenes that `scenes_test.go` marks | Notices took 10.7 to 23.7 s. | As marked: C-slow-settlement, C-slow-receipts, C-restart and `settlement-overdue` |
| `settlement`, `storm-812000001` | 11.2 and 12.9 s | `settlement-overdue`. The storm's notice came 143 ms after settlement's first block since an outage. |
| `storm-812000004` | 11.9 s | C-restart, and `rewinds-and-dies`. Every voter was killed twice, and then the node. |
| `features-812000001`, `-812000002` | Late notices | `childless-rival`. The second run's record shows it, and the first's was not read. |
| `five`, chaos 1624000005 | 34 retries, and one | `early-freeze` |
| `peak-faults` | Check p99 | E5. It was 22 ms where no block fell. |
| `peak-all-faults`, in JSON | 75 checks were held for a second. | Those that are listed were sent together, and a batch is answered as a whole (E5). Which check held it was not traced. An agent was paused, and a replica dead. |
| `holders`, `disks-retired-chain` | A burst of blocks took over 20 s to be finalized, or read. | E5, on full cores. `holders` had held in the first pass. |
| `exposure` | No heads, 21 s after a restore | The scene's own doing, on full cores. It kept its chains still for 22 s, so their nodes counted as frozen. |
| `operations-812000002` | After a restore, two chains were told to rebuild on posted blocks that rest on a forgery. | [The checker's known false alarm](test-runs-to-de916af3.md#upheavals). The exact notice came 139 ms later. |
| Chaos 1624000006 | The strict check says that a notice named a sound block. | The checker's error. The block consumed from one that had just been falsely announced as `unsent`, and was published before that notice. Meridian's judge passed the run. |
| Simulated 1000812100191 | "Finalized for a block that is not final" | The same error of the judge. A source showed rivals for 2.1 and 3.6 s, got no notice, and came back. Its first batch was final. |
| Simulated 1000812100019 | A block whose declaration a notice had overtaken still stood. | **Not traced.** That rule is about time. |

### Not run

- About 16,300 of the 20,000 simulated seeds. None counts how often it reaches the newest rule, for announced blocks that were never agreed.
- Most of `make regressions` and `make mutants`. Those, the 50 chaos seeds and `make model` ran only at afaefd5a, before the last changes to the core and to the second hashing.
- The strict check's planted lies. The scene `return` still gives no notice, as CI plays it and it was left alone.
- `make audit-all`, `make rebuild-faults`, `make demo-stock`, `stock-peak.yaml`, and the demo from a fresh clone or on two cores. `make floods` [ran apart](bugs/old-checks-flood.md).

## Before 12f1ce31

They did not all run at one commit, and most shared their cores. After 05c7f1ba, only the agent, `--new-anchor` and a restore's transactions changed. db08c2af has the last change to the product.

| Check | Commit | Result |
|---|---|---|
| `make model` | c2a3d3c8 | All 30 pass. |
| `make mutants` | 05c7f1ba | It failed: tests noticed 151 of 151 in the core, and 379 of 384 guards. Four did not build, as the build cache was trimmed under them. "A rationed read fails at once" survived, for an untraced reason. All five were noticed when run again. |
| `make regressions` | f4a7ef0d | [Three seeds failed](bugs/retries-beside-a-spare-node.md), with no wrong answer. |
| `make promises` | 05c7f1ba | [90 of 108 runs held](last-promise-runs.md). |
| The audit's seed 2, with five voters | c2a3d3c8 | All 87 rules pass on 16 cores. On three it had failed 21. |
| New simulated seeds | bf741394 | 200 derived ones and 160 others gave no wrong answer. Three met listed bugs. |
| A rolling upgrade from 659892ff, under load | f90aceca | Ten runs had no violation, nor had one at f1951045. Seven missed the p99 of 50 ms, on three shared cores. |
| [The recorder](experiments/recorder.patch), run by a model that wrote none of Belay | 05c7f1ba, db08c2af | Nine storms judged 1,159,004 answers under 518 faults. See below. |

Not run: new chaos seeds, `make audit-all`, most of `make floods`, and `scripts/simulated-defects.sh`.

### The recorder

Its scenes found three bugs: [a block that is finalized too early](bugs/synced-then-posted.md), [a slow node that counts as current](bugs/a-slow-node-counts-as-current.md), and [an abandon that ends](bugs/a-stale-node-ends-an-abandon.md).

In the storms, one notice took 10.4 s, as `childless-rival` has it. A voter whose file listed a removed member cost 55 s without a quorum.

These were not traced:

- A chain left a posted block, and its replacement's logs got `no-such-log` for 1.7 s. The posted block's unposted source then rolled back, and the replacement became canonical. The 19 answers came before that rollback, so they may have been right when given. It was seen once.
- 162 retries that the judge calls needless, and nine cascades that were late during faults.

It examined about half of the promises, many only in part. It left out the agent, the clients, the archive, upgrades and speed.

### Changes to the judges

[Another page](mutants-after-the-cures.md) has the narrower excuses, and the scene `rolling-upgrade`. A second reader accepted those, and these:

- The operators of the scenes and the audit answer a confirmation that lists keys.
- The simulated operator always gives `--same-secret`, so the simulation does not try that refusal.
- The simulation's stand-in for credentials has a ledger, and its logs have a parity.

The gate's model also gives its logs a parity. It asserts the same as before.
