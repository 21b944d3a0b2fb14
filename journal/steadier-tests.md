# Steadier tests

## The problem

A run of `make test` failed in two tests that had just passed on the same machine. The run that passed had taken most packages' results from Go's cache, so it had been the lighter one.

| Test | Cause | Cure |
|---|---|---|
| `TestRestore_AClusterThatWasTakenOverIsNoRivalThoughItWroteLast` | A bug in Belay: the log's copy had a tail before it had a whole log. | [The whole log goes first.](log-copy.md#the-first-whole-log-goes-before-the-first-tail) |
| `TestAnOperatorFindsADeadChainAndAbandonsIt` | Its healthy nodes went unheard for over a second, so Belay rightly refused the abandon. Up to 32 tests of its package were each starting commands in a loop, beside 17 stories, the simulation and other packages. | The stages below. The test also repeats its command after that one refusal. |

## Stages

[Running everything side by side](quicker-tests.md) had saved ten minutes, and left no core free. Now the compilers, lint, the core, the simulation and the model run first.
Meridian's whole runs do not meet the stories or the commands' tests. Each of Meridian's nodes has a session of its own, and Linux's autogroups share a full machine by session, so those nodes would win.
A package runs 7 tests at once on 32 cores, and not 32.

This is one run at b082eee8, on 32 virtual cores, with Go's build cache empty. A simulation ran beside it at the lowest priority, and is not counted in the cores, which were sampled every 14 s.

| Stage | Minutes | Most cores busy |
|---|---|---|
| Computing | 7.4 | 32 |
| Packages, whole runs and the audit | 4.5 | 26 |
| Light stories, commands and `test/e2e` | 7.1 | 25 |
| Heavy stories | 3.2 | 25 |
| Timed tests | 12.6 | not sampled |

That is 35 minutes. Only a dead link in the journal failed. For four minutes of the first stage only `TestSimulation` ran, with one group of seeds after another. Its groups now run side by side. That gain was not timed.

## Repeats

Most of these ran under the race detector, on six cores of a crowded machine. "New" means added or changed since 7cdb8adc.

| Tests | Runs | Failures |
|---|---|---|
| Light stories in the files that use an archive, once each | 73 | 2 |
| New light stories, six times each | 312 | 1 |
| Five timed stories, four times each | 20 | 1 |
| `cmd/belay`: all once, and the new ones again | 157 | 1 |
| `test/e2e`: the same | 30 | 0 |
| Meridian's new whole run | 4 | 0 |
| New tests of `logindex` and `rpc` | 368 | 0 |
| Six stories and one test of the client that were added last | 53 | 0 |
| The agent's `filter`, `seal` and `obey`, as whole packages | 100, 50 and 6 | 0 |

Two more runs failed before their tests began, and are not counted: one had a stale build of the TypeScript client, and one lost Go's build cache.

Each of the five failures came while several threads waited for each core. So did the last three below, which were seen in other runs.

| Test | Cause | Change |
|---|---|---|
| `TestTransfer_AForgeryInALargeBlockIsNamedAfterItsNodeDropsIt` | Its node encodes 2,101 logs for each request, even one that has timed out, and never caught up. | It is `heavy`. |
| `TestArchive_NoFalseNoticeWhileTheArchiveIsDown`, `TestArchive_AValidatorThatIsStillCopyingIsNotMadeAVoter` | They got one core or less, and had not read their history in 60 s. | None |
| `TestAnOperatorManagesKeysOverHTTPS` | A command's connection timed out. | None |
| `TestDigest_ASlowStoreDelaysNoForgeryBeyondItsQueue` | Its block needs 16,000 pages. The notice took 13.5 s on shared cores, and 4.5 s with six nearly free. It is timed, and runs alone. | None |
| `TestAnAutomaticHaltIsMadeOnceThoughAValidatorDies` | It waited for ever for a notice. Its rollback was a bare low head, which is only a doubt after a stall. It left no log, so that cause is likely, and not proved. | Its rollback has a rival, as do two others'. The wait is bounded, and shows the log. |
| `TestChangesOfMembersAndARollingRestartKeepEveryPromise` | At a load average of 390 the simulator ran 454 ms late, and the nodes were unreachable for 40 s. It passed three repeats. | None |
| `TestSlowCPULeavesANodeTheRestOfItsTime` | At idle priority, its spinning process got no processor time in 2 s. | None |

Reading found one more risk. All clusters in `cmd/belay`'s tests shared one address and fixed ports, though their tests had begun to run in parallel. Each now has its own address.

No limit was widened. [What a stall can still fail](bugs/e-tests-that-failed-now-and-then.md#what-a-stall-can-still-fail) stands.

## Tests that failed by chance after the agreed settings

Two whole runs of CI in a row had each failed on a test that passed here. So the real-clock stories were played again and again beside other load, which makes a race several times likelier.

| Test | Cause | How often |
|---|---|---|
| `TestOPStack_SyncStatusDoesNotGoBackWhileANodeIsSlow` | The harness did not wait for the polls of a node with any fault. The chain's next block then came before the first poll, and was not seen as a move. | 1 in 150, and 16 in 400 under load |
| The same | It took two chains' blocks to be of the same second. | 4 in 300 under load |
| `TestUserFollowsATransactionUntilItIsUndone` | A real fault: a long version made the console 396 pixels wide on a phone. A worktree's build has a short version, so 12 runs there passed. | once |
| `TestDoctorTestsEveryNodeAndTheInbox` | Settlement added a block while `doctor` started. | once |
| `TestRoute_ALevelThatWasSetAndReplacedIsNotCalledRefused` | It replaced a level that nobody had yet been shown. | once |
| `TestASegmentMakesRoomOnlyIfItsObjectIsStillSound` | One round of eviction took nothing. Why was not traced. | once, and not in 120 more |

Three failures were not cured. `TestTakeoverThatSettlementDropsMustBePostedAgainBeforeAHaltIsAcknowledged` had no commit for 10 s, at a load average of 1,100. In `TestChaos/4` an entry point ended as if it had been sent a signal.
Simulated seed 190 takes 45 s of a core, and passed the five minutes for a hung seed on a starved machine.

## A third refusal, and a story with no slack

CI then failed once more, on a commit that it had just passed here.

| Test | Cause | Cure |
|---|---|---|
| `TestRealNodes` | Belay and the agent replaced its forged block within 50 ms, while the test's sequencer was still reading that block by `latest`. | It reads its block by hash, and accepts a refused forkchoice once the block is replaced. With 1.5 s of sleep after the block, the old test fails and the new one passes. |
| `TestDigest_ACircleThatOnlyTheLastPieceOfADigestClosesIsFound` | Under the race detector it took 46 to 50 s, and its one wait gives up at 60. It failed beside other load. | It runs in `make backlog`, without the detector, in 2.3 s. |
| The TypeScript client's `check.test.js` | A mocked `clearTimeout` let a real timer outlive its connection, about once in 45 runs under load. | See [the list of replaced tests](tests-replaced.md). |

Four more passes of `test/e2e` and one of `cmd/belay`, on eight crowded cores, had no failure. One of the light stories had five, at a load average of 400.
`TestDigest_ASlowStoreDelaysNoForgeryBeyondItsQueue` missed its 10 s once, by 1.3 s, at a load average near 100. It is unchanged.

A whole run at b4a707c2 then failed 34 tests by one data race, which a cure of that day had added: a goroutine read a peer's address from a slice that its caller went on to change. That cure had not been run under the race detector.
The first mend of it did not build in the simulation, which cannot rewrite a `go` statement that has arguments.
