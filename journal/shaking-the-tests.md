# Shaking the tests

## The problem

CI refused four submissions in a row. Each time one test failed, another each time, on a commit that had just passed. Plain repeats find almost nothing: none of 1,026 runs of light stories failed, nor any of 600 runs of packages' tests.

## The method

*Shaking* builds a test with a hook before most statements, at which a goroutine may rest for 5 to 200 ms. It rests in the test's own files (`steps`), in all other code (`lines`), in `both`, or never (`none`). The four take turns.

To choose it, six races were put back at 12f1ce31, and each had 20 runs under each disturbance. These are the runs that failed.

| | none | 1 or 2 cores | SIGSTOP | `lines` | `steps` | `both` |
|---|---|---|---|---|---|---|
| Three rare races, of 60 | 0 | 1 | 2 | 7 | 10 | 10 |
| Two common ones, of 40 | 21 | 18 | 20 | 8 | 5 | 1 |

The sixth never showed. So pauses and few cores were dropped. `none` stays, as rests hide some races. A test needs about 40 runs.

At 12f1ce31 a model shook 846 light stories 5,356 times, and about 900 other tests 5,469 times. It found the first five races below, and none in Belay itself.

## What failed, and the cures

"Before" is at 12f1ce31 for the first five, and "after" is on the later code. [The list of replaced tests](tests-replaced.md#found-by-shaking) says why each is as strict.

| Test | Cause | Before | After |
|---|---|---|---|
| `TestTheAgentSurvivesItsCrashAtEachStep` | The agent now pauses its conductors side by side. Both calls passed the test's check, and took its counter past the step that it waited for. No other test of the agent counts so. | 40 of 350, with an agent that was changed to do that | 0 of 48 |
| `TestDiagnosis_AWayOutOfBurstsOfMisplacedBatches` | It ended its bursts at the first advice, and then waited for advice that ends with them. | 38 of 150 | 0 of 48 |
| `TestAccess_AReaderRefusesACredentialThatTheVotersHaveDropped` | It waited for the third voter to accept a credential that two had revoked. The later code had the cure already. | 11 of 80 | 0 of 48 |
| `TestRoute_ALevelThatWasSetAndReplacedIsNotCalledRefused` | It assumed that a second voter shows a change of which nobody has been told. The later code had the cure already. | 14 of 60 | 0 of 48 |
| `TestCrashWhileSavingACheckpoint` | The child served before all its handlers were there, so the one trigger got a 404. | 7 of 15 | 0 of 48 |
| `TestConcurrentChecksTravelTogetherAndGetTheirOwnAnswers` | It pauses the validator while it submits. After 100 ms of that, the validator rightly answers `overloaded`. A sequencer is never told so. The first guess, that a slow loop makes too many batches, was wrong. | 33 of 400 | 0 of 400 |
| `TestDerived_NodesThatHaveStoppedDerivingPostAndFinalizeNothing` | Chain A and settlement have block times, and stood still during the set-up. After one slow moment they were overdue for good. Moving only one of them was tried, each in turn, and was not enough. | 2 of 15 stalls | 0 of 15 |
| `TestTakeoverOutwaitsAClusterWhoseSettlementNodeHasFrozen` | The same, with settlement. A stall of 11 s did not show it, and one of 16 s did. | 7 of 27 stalls | 0 of 27 |

Rests are too short for the last two. So a scratch build slept for 11 or 16 s before one statement of the story in each run, or stopped one validator for as long just after its start.

## The other refusals

**`TestOPStack_SyncStatusDoesNotGoBackWhileANodeIsSlow`** had [two races of its own](steadier-tests.md#tests-that-failed-by-chance-after-the-agreed-settings), which were cured. It now also plays the one order that was still left to chance. None of 48 runs failed.

**The spoiled fingerprints** were [Belay's bug](bugs/a-repair-stopped-the-second-hashings.md). None of 48 runs failed, of either story.

**`TestRealNodes`** got HTTP 503 from the agent, "the node's head is newer than this call's token". Its forged block had just been replaced, and its late call would have brought that block back. So the refusal was right.
Would a stock caller be harmed? go-ethereum's client signs a token for each call, in whole seconds.

- A head that came through the agent is dated by its own call's token. So such a caller may undo it at once, in the same second. `TestAStockCallerMayUndoItsOwnHeadAtOnce` shows that.
- A call that keeps the head, or adds a block to it, is never refused.
- A head that came by another way, as after the agent's start or a rebuild, cannot be undone until a second after the first call that meets it. If the caller's clock is behind, it waits that much longer.
  The agent cannot tell that call from one that has waited at it since before the head, and passing such a call loses sound blocks. So the rule stays. It costs the caller a second and a repeat, and the manual now says so.

## The scenes

**Sleeps added up.** `settlement-flaps` has 80 in a row, and its notice came after its mark's 26 s: 3 runs of 4, with its driver paused for 110 ms at a time. All the scenes in `scenes.go` now sleep until due times, and the chains build at due times.
The cost is that a late step shortens the sleep after it. Where a step takes time of its own, or a notice is timed from it, the timetable counts from that step. An operator's scenes keep plain sleeps, as they wait for commands and keep no step with settlement.

After the change 21 scenes were played once, seven at a time on six cores. Nine kept every promise, and each of the twelve that are marked showed its bug within its mark's times. The closest was 0.77 s inside.

**`disks-retired-chain` fails first when cores are short,** because it needs the most. Its burst of 4,000 blocks must be read within the 20 s that are allowed for recovery, and costs about 35 core-seconds: 7 in each of four validators, and 5 in the node.
With the scene's other load that is three cores for 20 s, where any other scene takes one. And it comes in the first seconds, when all the scenes are starting.
A profile of a validator was flat: a quarter in system calls, a fifth in the scheduler, and a fifth in serving HTTP. So it is the price of about 2 ms for each small block, in requests to the node and to peers, and no one slow step.
On six cores the burst is read in 8 s. It is now played before the others, beside only `long-pause`.

## Signals

Every signal in the tests, Meridian and the audit goes through `os.Process`, which holds a handle of the process and sends nothing once it has been reaped. There was one exception.
`TestChangesOfMembersAndARollingRestartKeepEveryPromise` looked a validator up and signalled the number. Had it found none, it would have sent SIGTERM to 0, which is its whole process group. It now takes a handle.
Meridian could also confine the threads of a process that had ended, by its number. It now looks first.

Neither explains the entry point that ended in `TestChaos/4`. That has a group of its own, and a thread for life, so no death signal reaches it early. A signal from outside the tests is still the likely cause, and is not proved.

## Sweeps of the later code

| Tests | Runs | Failures |
|---|---|---|
| The agent's 196, 12 times each | 2,352 | 0 |
| The 299 of `cmd/belay` and of Meridian's packages, about 7 times each | 2,042 | 0 |
| `TestRealNodes` | 34 | 0 |
| 36 of the other 37 of `test/e2e`, about once each. The programs that they build get no rests. | 37 | 1 |
| The two stories with standing chains, and the new test of a stock caller, 40 times each | 120 | 0 |
| `TestUpgradeRestoresAReleasesBackupAndReadsItsArchive` | 17 | 0 |

These ran on six cores, without the race detector. Meridian's whole runs and the audit were not shaken.

The one failure was **`TestREADME`,** and the manual was wrong too. The demo's rollbacks go on while the test types its commands. If a chain posts a consumer before the notice comes, `belay init` rightly asks whether to void it, and nobody answered.
A slow notice makes that likelier, and the question then stays for over a minute. The page now says to type `yes`, and the test does. With the demo's validators paused across a rollback, the question came, and the test passed.

### The stories and the other packages

These ran on ten cores, without the race detector, at d86e8271. The cores did not allow 40 runs of each.

| Tests | Runs | Failures |
|---|---|---|
| The 231 light stories that need real processes, about 7 times each | 1,585 | 1 |
| The 749 stories on the fake clock, about 5 times each | 3,661 | 0 |
| The 1,259 tests of all other packages but the core's two, 9 or 10 times each | 11,972 | 6 |

One of those was `TestCrashWhileSavingACheckpoint`, above. No failure was Belay's.

| Test | Cause | Before | After |
|---|---|---|---|
| `TestRestore_ARecoveryThatWasOvertakenLosesNoLaterHalt` | The old voters heard no leader at the moment that the recovered one started. They had acknowledged nothing, so it rightly took their place. An earlier cure had waited for one agreed block, and a leader is a state that passes. Why they lost it for that moment was not traced: the load was 15 for each core. They now take a halt first. | 1 of 17 | 0 of 40 |
| `TestClosingHalfOfAConnectionGetsNobodyMoreSlots` | A request that had waited over 100 ms for a slot was rightly shed, and the test went on waiting for it. | 26 of 600 | 0 of 80 |
| `TestAnAuditOfOnePageDoesNotCountForTheWholeBlock` | The auditor rests a hundred times as long as it has worked. So an audit of 0.6 s outlasted the test's minute. | 2 of 10 | 0 of 120 |
| `TestRecoverComparesTheLogOfAVoterThatOnlyItsConfigurationNames` | A reader serves once it hears the leader, which may not yet hear it. Four other places made it a voter as early. | 1 of 10 | 0 of 80 |
| `TestALostValidatorIsLeftAndItsLoadShared` | It wants fair shares in the long run, and made one check for each try. Tries slow down to ten a second, so a minute could not make up for 300 uneven checks. | 1 of 10 | 0 of 40 |

`make shake` is the project's own command for this. It places its hooks by the syntax tree. It failed the old test of half-closed connections in 5 runs of 200.

### Under the race detector

That detector can crash on the fake clock, if several threads run. So the tests in each file that uses that clock were repeated under it, on crowded cores, about 9,000 times in all. None crashed, and two failed otherwise.

| Test | Cause | Before | After |
|---|---|---|---|
| `TestASlotGoesToTheWorkThatIsDueFirst` | **Meridian's own race.** A worker that yielded gave its slot away, and only then queued. Later work could pass it in between. It now does both under one lock. | 1 of 200 | 0 of 5,000 |
| `TestABadNodeCostsTheOthersNothing` | Belay skipped a node's 128 MB of blanks with one call for each. Under the detector that took over 3 s of the test's 5, on an idle core. It now skips all that have come at once, which takes half as long. | 1 of 3 on crowded cores | 0 of 2, and 0 of 40 without the detector |

## Fewer tests at once

At 12f1ce31 the stages in real time took a machine of 32 cores to a load of 52, and the scenes to over 400. With 16 scenes at once six failed, while the host took half of the cores' time. With 8 none did.

- Meridian's whole runs and the audit have a stage of their own. The packages, the light stories and the commands follow each other, beside only `test/e2e`.
- The three kinds of timed test follow each other. There is one scene for every four cores, and the two costliest come first, by themselves.
- Each timed test starts once its cores are half idle, and under a tenth of their time is stolen. One waits at a time, which also spreads their starts. After 5 minutes of such waits in all, none waits.

No test's limits, timing, workload or seed changed. Another model checked that. It found that counting the looks let the waits reach 350 s, so they now go by the clock.
It also found three tests of vast batches gone, as a new test had been given their file's name. They are back.

## A first whole run, with the new cures

It ran at e09d664b, on 16 cores. None of its failures was by chance.

| Test | Cause | Cure |
|---|---|---|
| `TestSimulation` | Any change draws other runs from the seeds, and seed 52 met `A8-stale-list`. | [The simulation names that issue.](tests-replaced.md#the-simulation-names-a-stale-list) |
| `TestTheExchangeCreditsOnlyWhatStands`, `TestTheWalkThroughABridge` | The guide's new relayer did not compile. | The guide is mended. |
| `TestConductorsBehindOneProxyAreToldApart` | Its proxy was a redirect, which no client follows now. | It passes calls on. |
| `TestMisuseIsExplained` | The cure for terminal escapes also escaped the command's own tabs. | Those are kept. |
| `TestTheReleaseHasItsREADMEAndNoDeadLinks` | Two files of the journal were not yet committed. | They are. |

The 54 stories that those cures added or changed were then shaken 20 times each, beside their authors' own runs. 15 of the 1,080 runs failed, all within three minutes in which Go's build cache had filled the disk and was being trimmed.
The index then rightly keeps its reserve, so a validator never becomes ready. **The tests need a few gigabytes free,** and each checkout that runs them adds about as much to that cache.

With all the cures, `real-peak.yaml --agents` was a valid run with no violation, once, on 16 cores. Checks' p99 was 10.7 ms, and the slowest of seven cascades took 18 ms.

## A second whole run

It ran at f01006b4, on all 32 cores, and was ended in its last stage to make room for the next.

| Test | Cause | Cure |
|---|---|---|
| `TestSettingsAreGotEditedAndAppliedAtAnyVoter` | Every time: a cure of a reader's `doctor` had stopped it testing settlement. | [That cure is undone.](bugs/a-drills-settings-won.md) |
| `TestOldHistoryIsCheckedFromARealStore` | **By chance,** 1 run of 12. It took an old check of over 30 ms for proof that the store was read. In every run most old checks take 2 ms, so only a few meet the store. In this one a sequencer's check took 70 ms, and no counted old one over 16. That the caches had been filled by checks that are not counted there is likely, and not proved. | It asks the validators' metrics whether a page was read from the store for a check. |

The commands' tests had kept the machine 90% idle for six minutes, so they now run beside the rest of their stage.

## Not cured

- `TestChangesOfMembersAndARollingRestartKeepEveryPromise` and `TestUpgradeRestoresAReleasesBackupAndReadsItsArchive` each failed once on starved cores. The first must offer 99% of its load in time, which is a limit, and stays. The cure is to run fewer tests at once.
- About 60 lines of other stories give a chain a block time. A stall of several block times may fail those that play in real time. They were not searched.
- `TestSlowCPULeavesANodeTheRestOfItsTime` has failed only at idle priority, and simulated seed 190 only with under a sixth of a core. Neither was changed.
