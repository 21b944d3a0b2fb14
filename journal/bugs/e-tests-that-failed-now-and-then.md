# Tests that could fail by bad luck

[One story](e-lost-batch-in-a-story.md) failed in CI, so the others were searched, in four ways.

- **Stalls.** The stories and most packages ran under the race detector, while every few seconds all their processes were stopped, or every `fsync` and `rename` was held, for 1 to 2.5 s.
- **Gaps.** In a scratch build each change to a test's chain or endpoint first slept for 110 to 230 ms, which is longer than a poll. That shows a story that needs two of its steps to be one.
- **Repeats.** The core's properties draw new histories at each run, so they ran many times over.
- **Reading** the sleeps and deadlines.

## Belay was wrong

| Test | Cause | Cure |
|---|---|---|
| `TestARestoredClusterFinalizesWhatWasFinalized` | A restore counted a batch that had been ignored. | [A-ignored-batch](a-ignored-batch.md) |
| The same | A reorganization of settlement cost the blocks below a reprieved one their digests. | [A-silent-invalid](a-silent-invalid.md#what-random-histories-found-later) |
| `TestArchive_ANewDiskCopiesADeadChainsLogsThatAreNotYetFinal` | A new disk that had yet to hear a peer called itself ready. | [A23](a23-only-copies.md#a-new-disk-was-ready-before-it-had-heard-a-peer) |
| `TestNode_AnEndpointThatTurnsIntoAnotherChainIsSilent` | Only a node's first failure was logged. If a poll met the restart, "wrong chain" never was. | That is logged too. The story now always has a poll fail first. |

## Tests that were replaced

Only their staging changed. Every assertion and limit is as it was.

| Test | What could go wrong | Change |
|---|---|---|
| Every story, and the tests of `test/e2e`, of `meridian` across machines and of its sequencers | Each validator drew a loopback address at random. Two in one run of the stories could draw the same, about once in a hundred runs. | `test/loopback` claims the address. |
| The tests of `deploy` | Prometheus was given a port that had been free a moment ago. | The same. |
| `TestRestoreShowsNoLowerFinalizedHeadWhateverSettlementsNodeSaidFirst` | The frozen node's head was healed before its finalized tag. A poll in between saw a node that moved, and lied. | The tag is healed first. |
| `TestRollback_NoFalseNoticeIfABlockIsLeftJustAfterItsBatch`, `TestConflict_ADroppedRivalIsPublishedMuchLater`, `TestAbandon_AReorganizationSeemsToDropAnAbandonedChainsBatch`, `TestCascade_AConsumerFromJustBeforeARollbackWhileSettlementIsDead`, `TestAnnouncementComesJustAfterItsBatchWasDropped` | A node trailed until the story woke, 0.5 to 0.9 s later. If that overslept, the node was not healthy. | `LagFor` ends the same lag by the clock. |
| `TestLowHead_SettlementHangsAsALowHeadEnds` | It is expected to fail, and passed if the story woke about 100 ms late to hang the node. | `HoldFrom` begins the fault by the clock, at the same time. |
| `TestDiagnosis_ARestoredClusterDoesNotAccuseSettlementsNodes` | Just after a stall, the status rightly calls the nodes unreachable. | Its 4 s must pass with no stall. |
| `TestBatch_AHugeBatchOfJunkStopsNoChain`, `TestBatch_JunkThatExtendsItsChainStopsNoOther`, `TestSettlementBlocksTooLargeForOneRecordGoInSeveral` | They serve megabytes beside other stories. On a crowded machine their requests timed out and piled up, and starved those too. Alone they take 4 to 10 s. | They are `heavy`. |
| `TestMember_ADivergedReplicaFallsSilentAndTheOthersGoOn` | It failed every time, once a founding began with a record of its own: it took the first record for the network's. | Its checkpoint ends at the network's record, as it did before. |

The core's model changed in one line, with the second cure above.

## What a stall can still fail

These measure time, or rest on a premise that a stall breaks. No limit was widened for them.

- **The timed tests**, `make backlog attacks scenes`. Several notices of a low head are due in 10 s, and take 9.1 to 9.7 s.
- **The three whole runs of Meridian:** `TestSmoke`, `TestARunAcrossMachinesSurvivesTheLossOfOne` and `TestChangesOfMembersAndARollingRestartKeepEveryPromise`.
  A run is not valid unless 99% of its load was offered in time. The last offered 96.6% when it was stopped for a second or two in every nine.
- **`TestRollback_AChainReturnsToAnnouncedBlocksHoweverManyWereUnseen`** has 15 s for about 5 s of work. It failed once, on cores with twice their share of stories, and with 3 s of stalls.
- **`TestDigest_AValidatorThatFlipsBitsInvalidatesNoSoundBlock`** failed once, when everything stopped for 2.3 s just as the faulty validator asked its peers for a second reading.
  That was a bug in Belay, and [it is cured](b-one-reading.md).

## Memory that was taken before it was borrowed

`TestMemoryIsBoundedWhateverANodeSends` failed three times in ten on two cores, where it allows least. That was Belay's fault: the buffer for a receipt's logs grew first, and was paid for afterwards,
and its old copy was never counted. It now borrows for both before it grows. So a receipt that takes over a quarter to a half of the memory for replies now goes through the disk. That bound was not measured. The test is unchanged.

## `TestDrills/refusals`

It failed once on a busy machine: a start that was refused had made `log.counts`. The test killed its reader as soon as the voter listed it, and that can be before the reader has read the log and noted the latest notice.
A validator must read the log to learn that its network differs, so the refused start then finished that work. The test now lets the first start finish. Its assertions are the same.

## Three scenes of the strict check

At 183aef7b `make scenes` broke the recovery rule in three scenes. Two showed a head one block behind for a third of a second, at the same moment. `disks-retired-chain` took 44 s to read its burst, and had once taken 25.
The step ran one scene for each core. With only 20 on 32 cores the machine was three quarters busy, so 32 had oversubscribed it. Alone, the burst costs the same processor time as at 107ba43.
It now runs one scene for every two cores. No scene, limit or seed has changed. The step takes about two minutes longer.

`TestTakeover_AnOldVoterSaysNothingValidAsItsNodeCatchesUp` failed in its set-up 2 times in 20. It waited for one block to be settlement's agreed head, while it also added a block each second. It now takes that block or a descendant.

`TestDeclarationOfAnUnreadBlockWhoseLogReappearedInvalidatesNothing` failed once in five. It replaced a block as soon as its receipts were asked for, which can be before the block is agreed. It now waits for that.

`TestAccess_HaltsThatAreSentAtOnceKeepToTheCredentialsLimit` demanded exactly 128 halts, and once got 97 from a run that was longer than a change's time limit. It now goes on one at a time until a halt is refused, and demands exactly 128.

`TestRestore_ARecoveryThatWasOvertakenLosesNoLaterHalt` failed once: in both its cases a paused validator died with no word, just as the shell that had started the run ended. A signal from outside is the likely cause, and is not proved. It then passed 24 of 24.

`TestSettlementsNodesAnswerBrieflyInTurn` failed once in three whole runs, with a notice after 8 s. It forbade any notice until the third node was back. But the block was never posted, and two nodes had answered within a second of each other, so the notice was true. It now forbids only a valid check meanwhile, and demands the notice as before. Its twin, `TestSettlement_NodesThatAnswerInTurnInvalidateNoPostedBlock`, has the same faults and a posted block, and forbids any notice.
