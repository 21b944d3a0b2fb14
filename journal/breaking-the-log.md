# Trying to break the barrier, restarts and the check stream

## Found

Each was shown with real engines in `internal/raftlog/protocol`, on a simulated clock and network. No disk went back in any.

| Fault | Result | Cure | Test |
|---|---|---|---|
| A voter is skipped just after it has begun a bootstrap. Later another restarts, and hears it first. | It joined that cluster of one, and an acknowledged halt was lost. | A voter joins no unfinished bootstrap below the term that it has promised. Such a bootstrap stops on hearing of the promise. | `TestSkipLosesNothingThoughTheSkippedVoterHadBegunABootstrap` |
| That voter is heard again while the second bootstrap is under way. | Both came to serve, one after the other, and applied entries were replaced. | The same. | `TestSkipLetsOnlyTheLaterOfTwoBootstrapsFinish` |
| Two of five voters are rejoining, so two others are a quorum. Those die and are skipped. | A halt that only they held was lost. | The bootstrap waits, and says why. | `TestSkipWaitsForVotersThatWereAQuorum` |
| A voter that has resumed is stopped again before it serves. | No service until the operator's word. | It gathers tickets again. | `TestCleanRestartMayBeRepeatedBeforeTheVoterServes` |

The first cure compared histories, and not terms. `TestSkipsInAStormLoseNothing` broke that at seed 54, which is the second row. The present cure passes over 320 seeds.

**Not cured.** The promise is on the disk. So a voter whose disk is emptied or put back after the skip can still join that cluster of one, while the third is out of reach.
The manual counts this in the operator's word. A voter that is stopped between showing its tickets and resuming has spent them, and waits as after a crash.
The Spin models have no skipped voter that still runs.

**Cured since.** No promise needs a voter to join an unfinished bootstrap while a third is out of reach, so it can wait. `spec/skipped_voter.pml` now has a skipped voter that runs, and loses a write without either cure.

| Fault | Cure | Cost | Test |
|---|---|---|---|
| An emptied or old disk joins the skipped voter's cluster of one. | A voter joins an unfinished bootstrap only from a wait in which it granted a claim, which no disk can fake. If too few are left who did, and all voters are heard or skipped, the bootstrap begins again. | If one voter dies and another crashes within a bootstrap's few milliseconds, it takes the operator's word. | `TestSkipLosesNothingThoughADiskThenGoesBack`, `TestABootstrapThatTooFewMayJoinBeginsAgain` |
| Its sibling: a voter stops cleanly with one witness, which is then skipped. Later a copy of the stopped disk resumes through that witness, and those two serve. | The bootstrap does not skip that witness. | If the last voter to run is lost for good, it takes `belay recover`. | `TestSkipWaitsForTheOnlyWitnessOfACleanStop` |

The second cannot be cured where the copy resumes. Those two voters see just what they would if the third were dead, and must then serve within 5 s.
For the first, a voter could also have joined once it heard every other. That was not built, as one cut link would keep it waiting.

## What held

Real validators took about 570,000 checks on the stream in two runs of 70 s, with three voters and with five. A quarter were forged, and a quarter gave `wait`.
The faults were pauses, clean restarts beside dead voters, a copy of a stopped disk, skips of paused voters that then woke, and full disks.
There were 261 halts and 32 rollbacks. None of the 277,000 checks sent after a halt's acknowledgement or a fall was valid, nor any forged one. The slowest clean restart took 1.1 s.

Of 13,972 frames with damaged bytes, each malformed one closed its connection, and no changed message was valid. After 100,000 held checks were abandoned, the heap was within 1 MB of where it began.
Reading the table of blocks and the held checks showed no answer older than its allowance.
