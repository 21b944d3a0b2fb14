# Tests that were replaced

Since d5541dd the promises have changed, and the agreed log has left etcd. These tests asserted what is no longer true, or tested code that is gone.
A separate model's review compared each with its replacement and with the promises. It made six stricter, which are marked *tightened*.

## Since de916af3

The contract changed, and so did the tests that demanded the old behaviour. [The review](tests-reviewed.md#the-changes-since-de916af3) has the verdicts, and the changes that had no record.

### The gate

| Old | New | The promise now |
|---|---|---|
| Eight tests of frozen nodes, such as `TestNode_AFrozenNodeKeepsNothingValid` | The same, with longer waits | A node is frozen after at least 8 s. |
| `TestALowerHeadIsARollbackThoughNobodySawItFall`, `TestALowHeadIsReportedAfterEveryValidatorHasRestarted` | `TestLowHead_ALowerHeadThatNobodySawFallIsOnlyADoubtUntilTheChainBuilds`, `TestALowHeadIsReportedOnlyIfEnoughNodesWereSeenToComeDown` | A low head after a break is only a doubt. |
| The restart or break in `TestNode_ARewindThatOnlyTheSequencersNodeShows…`, `TestWhoeverSawANodeShowAndLeave…`, `TestBlocksAboveALowHeadOfUnknownAge…`, `TestALowHeadCountsOnlyWhile…` and `TestARestartDoesNotCreditANode…` | No notice is demanded after it. | The same |
| `TestReplicasThatAnswerFirstAfterAnOutage…` | Retry lasts until the chain builds. | Retry, once the sequencer's node is unheard and no block has come for 8 s |
| `TestALateConsumerFallsThoughTheSourceNeverRebuilds`, `…ThoughItsSourceHasRewoundAndStopped`, `TestALateConsumerOfAnAnnouncedRewindFalls…` | `TestCascade_ALateConsumerFallsOnceTheSourceRebuilds`, `…HasRewoundAndStoppedFallsByAnAbandon`, `…WaitsUntilTheReplicasShowANewBlock`. In two more stories the source now builds. | A consumer from after the notice waits for its source to build. |
| The announced cases of `absent_test.go`; `TestABlockThatWasAnnouncedIsNotNewWhenAReplicaGetsIt` | `TestNoTimeRefutesAConsumerFromAfterTheNotice`, `TestAnAnnouncementRefutesAConsumerFromBeforeItsNotice…` | The same |
| `TestAConflictIsReportedThoughNodesThatAreHeardWithholdItsHeader`, `TestAConflictHidesNoRollbackThatALowHeadShows`, `TestNoConflictIsTakenOnTrustWhileARestoreCatchesUp` | `TestConflictIsReportedOnceANodeServesItsHeader`, `TestLowHeadUnderAMisnumberedBatchIsReported…`, `TestNoNoticeRestsOnAPostedBlockUntilItsHeaderIsServed`. Five more keep their names. | A conflict's clock starts once its header is served. |
| `TestAChainThatObeysMayShowTheSiblingForLonger` | `TestASiblingOfTheBlockToRebuildOnIsOnlyADoubtUntilItHasAChild`. In three stories and `wentBack`, the chain now builds or announces. `TestLowHeadOnAnOldBranch` is marked. | A return, or a sibling of `rebuildOn`, is only a doubt. |
| 15 stories and 9 tests of `verdict` in which a late or withdrawn announcement did nothing, or the nodes had to bear it out; `TestOnlyAConsumerThatCameBeforeAnAnnouncementFallsWithIt` | `TestAnnouncementCountsThoughItIsTakenBack`, `TestAnnouncementFellsNothingOnceItsLastBlockHasAChild`, `verdict/announcement_test.go`, `TestAConsumerThatCameBeforeAnAnnouncementsNoticeFallsWithIt` | An announcement binds, even if it is taken back. |
| Six scripts of announcements; `restores/held-announcement`; the core's `doubt_test.go` | Rewritten; `TestAfterARestoreAnAnnouncementWaits…`; the same, under rules 1 | The same |
| Every raw call of `belay_announceRewind` | It sends a number, and expects an outcome. | A call with no number is refused. |

### Abandons and the index

| Old | New | The promise now |
|---|---|---|
| `TestAbandon_NoBlockWaitsFor…`: an abandoned chain's old logs, its late batch, logs that every voter lacks, lost logs while a voter is down, a dripped second reading | `TestABlockWaitsFor…` and `TestAVoidEndsTheWaitFor…`. Each demands the wait, and then the rise or the advised void. | A block that needs an abandoned chain's posted logs waits for them, or for a void. |
| `TestAForgeryOfAnAbandonedChainFallsThoughOnlyOneValidatorIsServed`; two `TestDiagnosis_AWayOut…` | `…WaitsWhileOnlyOneValidatorIsServed`; the advice is now a void | The same |
| Four scripts of abandons, and the model's `waitingFor` | They fell a block that waits for an unposted one. | The same |
| Four tests of `ConfirmLost`, and the guards of that code | Deleted with it. `TestRestore_AnObjectWhoseDigestIsForgottenIsKeptAndItsConsumerWaits` | The same |
| `TestFinalMayPrecedeItsBlock`, `TestARefusedBlockIsLeftToTheArchiveOnlyOnceTheBucketHasListedIt` | The mark is first linked; `…OnlyOnceItHasItsReceipt` | [A stored fact must link to an agreed one.](only-copies.md) |

### The log, restores and formats

| Old | New | The promise now |
|---|---|---|
| Three `TestARecovery…` of notices that a voter had not seen agreed; `TestARecoveryIsGivenWhatAnotherSurvivorHadCounted` | `TestARecoveryKeepsJustTheSealedNotices`, `TestARecoveryGuessesNothingAboutALogFromBeforeSeals`, `TestNotice_ACountOfAnotherNoticeVouchesForNoRollback` | Durability, by [the seal](seal.md) |
| The marked tests of A20, A21 and B13-restore | Each passes with a store, and has a twin without one. | [Three limits](what-no-system-can-do.md) |
| The marked tests of B13-held-notice and D-lost-count | `TestANoticeThatWasHeldUpNamesANewerBlockOnlyIfBuiltOnOneThatItReplaces`, `TestNoticeCountsTheMessagesOfEveryBlockThatWasRead` | A notice's moment leaves out blocks built since. It counts the blocks that were read. |
| `TestRestore_MostVotersThatRecoverGaveUp…`; `TestSettlement_FinalizedHoldsAfterARestartAgainstANodeThatIsBehind`; every confirmation | A takeover is posted; a finalized log is retry while settlement is unread; it gives `votersStopped` | Voters that were given up say nothing valid. |
| `TestSyncStatusGoesByANoteThatComesLate`, and four guards | Deleted with those notes. `TestOPStack_SyncStatusDoesNotGoBackThoughNoNoteHasTheLostRetirement` passes. | It may say retry after a restore. |
| `TestYesVoidsNoBlockThatMayHaveBeenFinalized` | `--yes` voids nothing at all. | Only an operator's decree |
| 16 tests that read versions before de916af3; `TestAFolderOfAnEarlierVersionIsRefusedBeforeItIsTouched` | Deleted with that code; `TestUpgradeRefusesAFolderFromBeforeDe916af3Untouched` | Upgrades begin at de916af3. |
| `TestCheckpointFormatIsPinned`, and three `TestACheckpointWithout…IsRead` | `TestSavedLogsGiveWhatTheirReleaseGave` | The same |
| `TestAnotherKeyDiscardsTheFiles`, `TestAnEarlierVersionIsRefusedWhicheverEndCalls` | `TestAnotherKeyNeitherReadsNorDeletesTheFiles`, `TestPeersVersionsMustOverlapWhicheverEndCalls` | A later format changes nothing. |
| `TestDigest_AMisreadTimestampFellsNoSoundBlock` wanted an alarm. | It wants the consumer to rise. | A flipped bit spoils nothing that is for ever. |

### The judges

[Judging doubts](judging-doubts.md) says what each now allows and forbids. In Meridian's judge, the case for B13-held-notice became a pair, and in four pairs the late block is now the first, or the source builds.
The strict check lost the rule that a notice counts all its blocks, and demands an exact count of those that were read in scenes too. The audit's false announcement names only posted blocks.
The simulator may import Belay's Keccak, and its judge and the strict check may not. `TestAnInterruptedRunnerLeavesNothingBehind` expects one process fewer, as two nodes share one.

## Since baa0000

Each file `journal/bugs/…` names the tests that its cure replaced. These went with [the gate's timers](read-or-unreached.md).
A separate model's review compared each of them with its replacement and with the promises. What it made stricter is marked *tightened*.
[A last review](tests-reviewed.md#every-change-since-baa0000) made more of them stricter, and says why the rest cannot be. Three later changes to the core's model are [in their own file](bugs/e-the-cores-model-and-mutants.md#tests-that-were-replaced).

| Old | New | Why |
|---|---|---|
| Three tests, and the core's model, wanted no record of a declared link to a fallen or announced block. | They want it recorded [as unsure](bugs/d-false-declaration.md#tests-that-were-replaced). | They pinned D-false-declaration. |
| The gate's unit tests of the waits of 1 s, 5 s and a minute for settlement. | `internal/verdict/unposted_test.go`: a rollback waits for as long as settlement answers, and is reported once it is unreached. | They demanded the false notices B1 to B4. *Tightened:* a low head is timed again where only a peer hears settlement, and an abandon must wait its second. |
| Two gave a rollback 2 s beside a node of settlement that trails. | They give a rival 4.2 s. | Settlement must be unreached for 3 s. *Tightened:* a low head, which has no more, still gets 2 s. |
| A reorganization waited for a node that had more of it, and for a block that could not be read. | It is recorded in part, and no block falls until the rest is read. | The old tests were right: cross-safe falls for nothing. *Tightened:* it waits a second for its reads again, and the other test is back. It showed C-reorg-in-part, which [is cured](bugs/b-seen-batches.md). |
| A story that wants no notice waited a second, and four polls. | *Tightened:* it waits twice that. | A rollback that asks its chain late, and then settlement, now takes 2 s. Those stories had stopped looking by then. |
| A story wanted a rolled-back log invalid while the replicas still showed it. | It wants retry, and invalid once they have left it. | The chain may have gone back. The promises allow retry there. |
| Its other tests expected a rollback at once. | Those that are not about settlement give it as read already. | A rollback now waits a second for settlement. |
| The gate's model counted six kinds of gap, and let them pass. The core's model took an announcement in one record. | See [its file](read-or-unreached.md#tests-that-were-replaced). | *Tightened:* an announcement that was dropped for good excuses no refutation in the gate's model. |
| Four unit tests demanded a notice in time from a slow chain, with no sign of life. | The same, marked as open bugs. | Those notices could be false. |
| The core's properties failed if their histories had lacked some kind of event. | They first draw up to six times as many, and check those too. | The rarest kind came 1 to 7 times in a run, and once not at all. |
| Meridian gave an abandon 1 s to return. | It gives 2 s. | An abandon now waits a second for settlement, as a rollback does. No promise times the call. |

That review also checked [the four corrections of the judges](bugs/b14-seeds-put-down-to-the-judge.md), and that the core's model refuses an abandon from before a readmit. It changed none of those.

A further review read the changes below, and ran nothing. What it found to check less is marked *weaker*.

| Old | New | Why |
|---|---|---|
| The strict check's operator typed nothing. | It types yes to a void, but only if a notice told the chain to leave every block that is listed. | `restore` now asks. A question about any other block still fails the run. |
| `disks-retired-chain` killed the only node without waiting for its burst to be read. | It first waits up to 45 s more, until the burst is cross-unsafe. *Weaker* as to how fast 4,000 blocks are read. | Nobody can keep logs that nobody has read. What it demands of the disks is the same. |
| The core's model finalized before the confirmation, forgot links for any chain's loss, and kept a block above an unread one as read. | It does none of those, and must still agree exactly with the core. | The first two are stricter. The third copies the core's rule, so it is no second opinion on that. |
| Meridian's judge took the nodes' lag as a check was sent. | For a paused validator, [as it wakes](bugs/b14-chaos-460148.md). *Weaker,* and right. Its pair of histories covers only `invalid`, though a late `valid` gets the same lag. | "An answer is judged at some moment between its sending and its receipt." |
| The simulation restored no cluster that had a dead chain. | It does. A chain that waits for a dead one's logs is counted as A21. | At first that stopped the cascade's clock for every chain. *Tightened:* the others are timed. |
| `TestAHeaderCanBeAskedOfAllNodesAtOnce` | `TestBatch_OneNodesHeaderShowsThatABatchIsOffByOne`. It has harder nodes, but is *weaker* on time: it has only a story's usual wait. | The function is gone. |
| `TestDigest_ASlowStoreDelaysNoForgerysNotice` and `TestDigest_ABlockBeyondAFullQueueFallsWithItsSource` ran with the other stories. | They are unchanged, in `make attacks`. *Weaker:* they run without the race detector and the core's audits. | They are timed. With under 16 cores `make test` runs no timed test, so not these, nor the six attacks and eight scenes that are marked as open bugs. |
| `TestArchive_ReplacingDisksOneAtATimeKeepsARetiredChainsFinalLogs` had one batch of 10,000 blocks. | It has a hundred batches. | Only the story's beginning differs. |
| `TestAnOldBackupDoesNotHoldTheKeyThatARestoredClusterUses` wanted a new key after a restore. | `TestAPairOfLogsThatWasFoundWithTheKeyDoesNotCollideInTheBlockThatEmitsOne` | [A new key could lose the only copy of some logs](bugs/d12-key.md). |
| The core's model, and two scripts, forgot a backup's links and digests for good. | They [give the links back](bugs/b13-restore.md), and [the digests](bugs/a21-dead-chain-after-a-restore.md). | They pinned B13-restore and A21. |
| The core's model kept a block invalid through a restore, though it had had no notice. | It [reprieves that block](bugs/a-silent-invalid.md). | It pinned A-silent-invalid. |
| The core's model recorded a declared link to a block that is announced as dropped. | It leaves that link out, as the core does. | A few runs of `TestAgreesWithModel` drew one, and failed. |

A third review read each change to a judge since ec86ea0. *Weaker* means that it lets more pass than before. Unless the row says otherwise, the promises allow that.

| Change | Verdict |
|---|---|
| [The strict check](#in-the-strict-check): a consumer that nobody reported may outlive its source's return, and only a chain's own notice revives a rollback that it took back. | *Weaker,* and right. Each has twins that must fail. |
| Its rings, and the scene `restart-conflict`. | The first is stricter. The scene's settlement is slower than before, and its mark is the same. |
| A validator may end if its disk is filled. | Narrow: only while that lasts, if its last words name the cause, and if it starts again. It counts as a crash. |
| Meridian's judge lets a consumer stand if the batch that displaced its source goes within 10 s. | *Weaker,* and right. A late `valid` at any distance is still caught. Its three other changes are stricter. |
| `TestChaos` passes a run whose violations are all put down to open bugs. | Its settlement is quick, so that can only be B13-held-notice, which used to pass unseen. That test asks for no sign of a hold, nor that the cause is a rollback. *Tightened:* such a run must still examine each promise, and leave no process. |
| The audit lets halts' numbers leap. | *Weaker.* No promise forbids a gap there. It allows a leap for each start of any validator, though Belay leaps only after all have stopped. Its two changed allowances are stricter. |
| The simulation has no excuses, and names the bugs that a seed meets. | Stricter. Each test of a cause is narrow, but A21's has no end in time. Nothing bounds how many seeds may meet one, here or in the model, so a bug that grows commoner fails no test. |
| It lets a posted block fall, with settlement unreached, if all who read its batch are dead or cut off. | *Weaker,* and doubtful: it reads "has not seen" as "no longer knows". Such a seed is not counted as clean. |
| After a restore its cascade's clock starts when a status shows every finalized head, and more headers are read at once than in the rest of that seed. | Both are *weaker.* The first rests on Belay's word, but recovery's 20 s bound it. The second leaves a long backlog in small records untimed. |
| The gate's model names bugs in place of its gaps, and gives a low head the lag of settlement's healthy nodes. | The first is stricter. The second is *weaker,* by under 1 s. |
| Its clock stops while only a validator without a quorum hears settlement. | *Weaker* than the promises, and no bug was counted. *Tightened:* it is gone. |
| `TestAttackAnAnnouncementCountsOnceItsBatchIsDropped` | It demanded more than is promised. [Two tests replace it](bugs/b-fourth-attack.md#tests-that-were-replaced). |

A fourth review read the last changes, up to 4d09279. It did not run these tests.

| Change | Verdict |
|---|---|
| Four stories [reboot their validator](bugs/c-restart.md#tests-that-were-replaced), where they killed it. | As strict. They assert the same, of a validator that knows as little as it did before there was a note of moves. None of them now tries an abandon, or a return, after a restart that keeps its note. |
| The core's model [reprieves a block](bugs/a-silent-invalid.md). | It must still agree exactly, but it copies the core's rule, so it is no second opinion on that. The property of restores is one: nothing final may fall, and some history must have a reprieve. |
| It [spares a consumer while its source's final headers are unread](bugs/b13-restore.md#what-a-separate-models-review-found). | It copies the core here too. That keeps a finalized block from falling, and is *weaker* on Containment: a consumer in a final batch stays spared, even if those headers then prove sound. That is a narrower case of B13-restore, which the marked test does not show. |
| `finalizesWhatWasCrossSafe` leaves out a batch that stops at a reprieved block, those after it, and their consumers. | *Weaker* than the promises, by the open bug A-reprieve-waits. It changes nothing for a backup with no reprieve, and those blocks must still be finalized once the nodes return. Such histories are not counted, so no test fails if they grow commoner. |
| `TestOnlyAnOperatorCanVouchForWhatSettlementsNodesHaveDropped` wants a refusal where it wanted anchors. | Stricter. It keeps both its other refusals, and wants the same anchors once the operator vouches for more. |
| `TestAnnouncement_ABlockThatWasAnnouncedWhilePostedFallsAtItsFirstRival` and `TestAnnouncementCountsThoughItsBatchWasDroppedUnseen` | The first is *weaker* than the story that it replaces, and right: an announcement of posted blocks does nothing. It wants a fall, where that one took retry. The second has the old demand, from the acknowledgement on. So retry passes it, and it does not show that a notice comes. |

The second review also named what replaced each unit test that went with the gate's timers. The waits are now those of [the new rule](read-or-unreached.md).

| Old | New |
|---|---|
| `TestARollbackWaitsForSettlementsNewsButNotForEver`, `TestARollbackWaitsForSettlementsUnreadHeadersButNotForEver` | `TestARollbackWaitsForSettlementsNewsForAsLongAsItsNodesAnswer`. The wait has no end now, so its lateness is listed as C-slow-receipts. |
| `TestOnlyTheReadingOfTheNextSettlementBlockIsProgress`, `TestSettlementCountsAsBeingRecordedWhileAnyOfItsRecordsIsHeldUp` | None of their own. They tested what renewed that wait. |
| `TestARollbackWaitsForNewsThatSettlementsNodeShowedBeforeItDied`, `TestARollbackWaitsForNewsThatSettlementsNodeShowedBeforeItFroze`, `TestARollbackWaitsForABlockThatSettlementsNodeHadBeforeItCameBackBehind` | `TestARollbackIsReportedOnceSettlementHasBeenUnreachedForAWhile`, which has the three cases. It waits 3 s of an outage, and not 5 s. A batch that was read is waited for without end: `TestABlockWhoseBatchHasBeenSeenIsNotUnposted`. |
| `TestARollbackWaitsForSilentSettlementForASecondOfRunning` | `TestAPauseIsNoPartOfAnOutage` |
| `TestARollbackWaitsLongerForSettlementWhileAnotherVoterHearsIt`, `TestAnotherValidatorsBacklogIsWaitedForButNotPassedOn` | `TestARollbackWaitsForSettlementWhileAnotherValidatorReachesIt`, `TestAValidatorPassesOnThatAPeerReachesSettlement` |
| `TestADipWaitsOnlyASecondForASettlementThatAnotherVoterHears` | `TestALowHeadIsReportedInTimeThoughOnlyAPeerHearsSettlement` |
| `TestALiarsWalkIsNoBacklogWhileTheOthersConcur` | `TestABranchThatIsBeingReadCountsOnlyIfAnotherNodeMayHaveIt` |
| `TestAConflictIsDatedFromTheLastBlockThatItDisplaces` | `TestAConflictIsDatedFromWhenItWasSeenHoweverOldItsBlocksAre` |
| `TestAReorganizationWaitsAWhileForABlockThatCannotBeRead` | `TestAReorganizationWaitsAMomentForAllItsBlocksToBeRead`, `TestAReorganizationIsRecordedAsFarAsItCanBeRead` |
| `TestAnAnnouncementWaitsUntilSettlementsNodesConcurTwice` | `TestSettlementIsAskedASecondAfterTheBlocksWereDropped`, and for an abandon `TestAnAbandonWaitsUntilSettlementsNodesConcurTwice` |

## In the strict check

Each of the first three has small histories in [`truth_test.go`](../meridian/strict/truth_test.go): one that must pass, and near twins that must fail.

| Old | New | Why |
|---|---|---|
| If a notice named a block that its chain had gone back to within 10 s, all its consumers were invalid for ever. | One may stand, if no notice names it, and no status, check or report gave it or a dependent as cross-unsafe until both the return and the notice. | "A consumer already reported cross-unsafe still falls [...] For those in between, either is right", and "the judge follows the notices". |
| A block that was neither published nor posted was a way out of a ring, if it had the same log. | It is none. So the ring's notice is true, and the ring must not rise. | "A chain's canonical blocks are its settled ones, then what it has published on top of them." |
| A rollback that was taken back within 10 s counted after all, if any later notice named its block. | It counts only if that notice begins with its chain, and not if the block falls with a source. | "A rollback that the chain takes back within 10 s needs no notice; the judge follows the notices." |
| In `restart-conflict`, settlement's next block came 11.7 s after the voters were killed. | It comes 11.7 s after they answer again. | A restart of over 1.2 s used up the wait, and the marked scene then passed. The wait is never shorter than it was. |

## Because a conflicting batch is now a rollback, and one gate decides

| Old | New | Why |
|---|---|---|
| `TestAForgedRivalDisplacesNothing` | `TestBatch_AForgedBatchIsARollbackAndIsThenSkipped` | The batch displaces first. Both notices are exact, and the published block returns. |
| `TestConsumersThatDifferentValidatorsDigestFallInOneNotice` | None. | Refutations are [no longer gathered](stepping-in.md#late-consumers), and no promise counts notices. |
| The core's model let a block fall as unposted behind an unread batch, and kept every restored chain waiting for any one's backlog. | It demands that such a fall is refused, and that only the backlog's dependents wait. | An attack showed a false notice and a freeze. |
| The core's model refused a rollback after any revision. | It refuses one only if the branch has grown since, or settlement has been revised. | A chain hid a rollback by losing its top blocks one by one. |
| `TestBatch_APauseDoesNotUseUpTheWaitForAMisplacedBlocksHeader` held the header back, and let it through after the pause. | Its first request fails, and it demands the same. | It passed 2 times in 3 without its cure. |
| Four stories that serve megabytes ran beside all the others, and three timed out under the race detector. | They run alone, with the same limits. | Every story's chains share one process. |
| `TestCheck_AFlappingChainKeepsNoUnrelatedChainFromSealing` could replace a rival before it was agreed. | It waits for each. | A fall no longer adds the rival. |
| `TestIsolationFromHandshakes` attacked from the sequencer's own process. | The attackers have their own, 3,000 at a time too, and the sequencer subscribes at the flood's height. | Its checks waited 1.2 s for that process, and 30 ms without it. |
| `TestALargeBodyIsReadAside` sent a large body of checks. | `TestALargeBodyThatIsNotAllChecksIsReadAside` sends one that needs the slow parser. | Checks now give way as they are read, so they stay in the key's own slots. `TestIsolationFromKeysThatPulse` and `TestIsolationFromWhiteSpaceByManyKeys` time that. |
| `TestCheck_NothingIsVouchedForOnABlockThatWaitsForASourceBlockWhichHasCome` raced the validator's first poll. | It first waits until the chain is heard. | A waiting block of unknown age is retry. |
| `TestARivalThatForgesItsOwnLogDisplacesNothing`, `TestTwoRivalsThatForgeFromEachOthersHeightDisplaceNothing` | `TestBatch_BatchesThatNeedEachOtherOrWhatTheyDisplaceStopNoChain` | Four kinds, of which three once waited for ever. Each posted block must become invalid, and both chains finalize. |
| `TestAForgedBatchThatComesFirstDisplacesNothing` | `TestBatch_TwoForgedBatchesThatComeFirstAndNameEachOtherStopNoChain` | The chains are sent back without waiting for a judgment. |
| `TestWhatARivalWouldDisplaceIsRetryUntilItCanBeRead` | `TestConflict_ABatchIsARollbackWhetherOrNotItCanBeRead`, `TestConflict_ABatchThatNoNodeServesEndsWithAVoid` | The notice no longer waits for the receipts. |
| `TestAChainIsNotToldToRebuildOnAForgedBlockAboveItsRival` | `TestBatch_AChainThatWasToldToRebuildOnAForgedBlockIsToldAgain` | The first notice cannot know. The last is exact. |
| `TestAPublishedConsumerOfARivalStands` | `TestConflict_APublishedConsumerOfAConflictingBatchStands` | The batch no longer waits for a trial. |
| `TestRivalsThatConsumeFromEachOtherAreTriedTogether` | `TestConflict_BatchesThatConsumeFromEachOtherRiseTogether` | Each conflict has a notice of its own. |
| `TestARivalDisplacesNothingWhileSettlementIsUnheard` | `TestConflict_ABatchDisplacesNothingWhileSettlementIsUnheard` | A batch that is heard now displaces at once, so the published block comes after it. |
| `TestNotice_ACrashMidCascadeLosesAndRepeatsNoNotice` wanted a second notice, for the rival. | It wants none. | A fall no longer adds the rival, which is gone again before it is agreed. |
| `TestCheck_ABlockThatWaitsForASilentChainIsNotValid` published its block before the validator started, with an allowance of 2 s. | It publishes afterwards, and waits the promised 8 s. | A waiting block of unknown age is now retry. |
| `TestAChainIsNotFrozenWhileItAwaitsItsLaunch`, `TestAnUnfinalizedBlockFromTheFutureDoesNotVouchForANode` | `internal/verdict/frozen_test.go` | No timestamp is read. |
| `TestANodesWordOnFinalityDoesNotOutlastItsSilence` | `TestTwoLiarsThatTakeTurnsDecideNothing` | It holds with a clock that has stopped, too. |
| `TestAReadingFromBeforeTheLastChangeReportsNothing` | `TestAReadingFromBeforeTheLastRevisionReportsNothing` | An idle announcement is no revision. |
| The model of the rule let no node count once four block times had passed since its head changed. | It allows 1 s more. | A change is seen only at the next poll, and a retry before the node has frozen breaks **nodes**. The promise allows the second. |
| `TestTheRuleAgreesWithANaiveModel`, with one validator and no settlement | `TestTheGateAgreesWithItsModel` | It has the old checks, in a wider world. Nodes now trail by up to 0.96 s and are polled every 200 ms, so a new block has 2.2 s to be agreed, and not 2 s. Six kinds of breach, in which two worlds look alike, are counted and not failed: [the journal](nodes.md#how-it-is-checked) has them. |

## Because every conclusion is now proven twice, and two waits were widened

| Old | New | Why |
|---|---|---|
| `TestSequencerShownFallsWithItsBranch` | `TestWhatANodeHasShownFallsWithItsBranch` | The same, for any node. |
| `TestARollbackWaitsForSettlementsNewsButNotForEver` counted 5 s from when settlement's block could not be read. | It counts them from the rollback's next look. | Old news must not let a new rollback through at once. |
| The core's model refused a fall only for its own chain's growth, and a refutation for any revision. An abandoned chain lost unposted blocks at once. | It also refuses a fall or an announcement for a newer block, keeps a refutation while the block compared stays, and a conflict while its batch does, and waits for an abandoned chain's unread batches. | Each was a false notice, or a missed one. |
| The core's model took a posted block that it skipped for reported, if a notice had only rolled it back. | *Tightened:* a chain that goes back to it must be told. | That notice had not called it invalid. |
| `TestOneLyingSettlementNodeHoldsUpARollbackForASecondInAll` imitated a new block by a second node that showed the liar's for a moment. | The honest nodes show a real one, which is then agreed. The limit is the same. | A block that two nodes have shown is now waited for. |
| `TestAReorganizationIsNotRecordedOnlyAsFarAsANodeThatLagsHasIt` had a third node that was slow to answer. | It shows as little as the one that lags. | That is the harder case. |
| `TestARollbackWaitsForSettlementsNewsButNotForEver` had a low head wait those 5 s too. | It waits 1 s, and no longer. | A low head has used 8 s of the cascade's 10. |
| The core's model, and the script `chain-is-no-longer-astray`, took what a chain built while astray for reported. | Only what a notice named is. | The promise holds back only "blocks that a notice rolled back". |
| The gate's model gave a chain's next block 2.2 s to be agreed at all times. | Not while a conflict is agreed. | Those blocks are about to fall, and no promise asks for them. The conflict has its own clock. |
| It waited for settlement's next block only where the chain had published the posted one. | If settlement is slow, also where the chain never took it, but not for a displacement. | Both worlds look alike, and a false notice is for ever. |
| It timed a late consumer from a rewind that the nodes did not show, and never let it wait for a block. | It does so once that rollback is agreed. If the source has built past the message's time, its next block is awaited. | Such a rollback's clock starts at the first rival block, and is timed apart. The second is calling a log absent. |
| Its node that catches up slowly stood still for good once the chain left its branch. | It goes on, along the new branch. | With no block time that is a lie, told by every node. |
| `TestWhereSeveralNodesMustConcur…` had a low head. | It has none. | A second round made that notice late, and its nodes have concurred for 8 s. |
| It took blocks for returned under any new one. | That must be above the last that was announced. | So the promise says. |
| It let the consumer of a log that had reappeared fall only if `agree` frozen nodes were below that height (histories 9035 and 9367 at d05f1d2; 1818). | Also if one is below it, or the chain has announced the rewind, and the rest of the `agree` keep the dropped block. Or if the sequencer's node has been below it for 8 s, and no `agree` healthy ones show a new block. *Weaker.* | That is how a source looks that has rewound and built nothing, as replicas keep a dropped branch. Its late consumers must fall within 10 s. |
| It took settlement for too slow to wait for if its blocks were over 4 s apart, and a chain too. | Over 7 s. *Tightened* for settlement. A chain with 6 s blocks that stalls may now be late for a block that only a dropped batch had. | The gate now waits for a next block that is due within 7 s. |

## In the core

| Old | New | Why |
|---|---|---|
| `TestAReplayFinalizesWhatWasFinalized`. Since 1f045fa it skipped the histories that it failed, and e0e0c1d excused more. Neither change was listed here. | `TestARestoredClusterFinalizesWhatWasFinalized`, which sets no history aside, and also forbids showing a lower finalized head on the way. | The core no longer guesses which posted blocks fell: the operator voids them. Its histories lose their log several times, and go back to any backup whose notices the chains have obeyed. |
| `TestTheOrderOfNewsDecidesNothing` | `TestEveryFallTracesToATrueCause`, `TestHonestChainsFinalizeTheSameBlocksInAnyOrder` | A forged batch now displaces blocks unless it was found first, so for hostile chains the order does decide. |
| The model's trials, disputes and late batches, and the events that its histories had to hold of those. | Falls, orders to go back, misplaced blocks, voids, forced abandons, declarations and restores. Each kind of record must be held up, and be both taken and refused. | The rules changed. The model now also says exactly when a revision must rise. |
| The scripts `invalid-rival`, `invalid-batch-comes-first`, `invalid-block-on-a-sound-rival`, `circle-of-rivals`, `ring-of-rivals`, `rival-needs-what-it-displaces`, `rival-needs-a-disputed-block`, and the three others that tried a rival. | `forged-rival`, `rival-known-to-be-invalid`, `rivals-need-what-the-other-displaces`, and the rest under their old names. | The batch displaces first, and is judged afterwards. |
| `consumer-of-a-batch-that-counts-later` spared the consumer. `published-differs-from-posted` told the chain once the posted block was sound. | The consumer falls if it is judged first, and the chain is told at once. | No judgment waits for another. |
| `chain-flaps-to-a-skipped-block` skipped its block by a trial. | It does so by a void. | There are no trials. |
| The three scripts `replay-*` | The scripts in `restores/` | As for the property. |
| `late-consumer-of-an-abandoned-chain` held up a refutation. `slow-validator` held up a lower head. | They hold up a digest that waits, and a fall. | The core itself fells what waits for an abandoned chain. A head undoes nothing. |
| `vouching` held back a block that waits for a silent chain. | It holds back one that has waited long, for any chain. | The source block may have come and gone unseen, even on a chain that is heard. |
| `TestHeadsTogetherDoWhatTheyDoOneByOne` got two notices from rollbacks. | It gets them from returns to invalid blocks, and has a head that must be refused. | A head undoes nothing. |
| `TestRecordsOfVersion1GiveTheSameState` | `TestEdgesOfVersion1StillCloseACircle`, `TestAnOldRecordMeansWhatItDidOrIsKnownToBeOld` | Old heads and settlement records are no longer applied. Old checkpoints are still read, and version 2 has joined that test. |
| The restores' property ran 1,000 histories by default, each with one restore. | It runs 200, each with up to four losses of the log. | They are longer. The 200 take 8 s. |
| The model took an announcement whose last block had already fallen. | It ignores one, if the first is still on the branch. | The chain has built on that since. |
| The model kept a restored backup's digests, and finalized nothing before the confirmation. | It forgets them, so nothing can be finalized until then. | A backup's links are not facts. |
| `TestDamagedCheckpointIsRefused` flipped the lowest bit of the version. | It flips the highest, and tries every earlier version too. | Version 3 with its lowest bit flipped is version 2, which is refused in other words. |

## Because a promise changed

| Old | New | Why |
|---|---|---|
| A chain returns to a branch that it left, with no new block (stories, the core's scripts and model, the judge, the audit). | Its logs are retry until there is a new block on top, and valid after. | A replica that trails must not undo a rollback. |
| A lower head is a rollback at once; on settlement, a reorganization. | Most stories roll back by a rival block. `TestLowHead_ANodeThatStaysBelowItsOldHeadHasRolledBack` takes the 8 s. Settlement needs a rival. | A node that is behind shows no rollback. |
| A log is absent once its chain has reached its timestamp. Timestamps must rise. | The chain must have passed it. Timestamps must not fall. | Blocks may share a timestamp. |
| A batch displaces published blocks at once. | The same notice, once the posted blocks are digested. | An invalid batch displaces nothing. |
| A validator refuses to start if a node serves another chain (`TestAWrongChainIsRefused`, and one refusal of the drills). | `TestAWrongChainIsNamedAndStopsNoOther`; `TestARefusedStartLeavesNoFiles` | No chain may keep a validator from starting. |
| `init` and `chains add` anchor each chain at its last finalized batch (three tests of `cmd/belay`). | The same tests, of anchors at one earlier time, in longer histories. | Anchors must be consistent. |
| A restored cluster works out by itself which posted blocks had fallen (`TestRestore_AReplayFromABackupFinalizesTheSameBlocks`, the drills). | The same seven histories. The restore must list just the block that fell, and after the confirmation no lower finalized head may be shown. | The operator voids, and Belay does not guess. |
| A cluster that moves from etcd still serves its old notices. | Their blocks are still invalid, and the rebuild is still owed. | A restore forgets the notices, so that no cursor meets a gap. |
| A spare node serves blocks, but never the head. | `TestNode_OneFaultyNodeOfThreeChangesNothing` | All nodes now count. |
| Any notice makes a sequencer check again. | Only one that touches its sources does. | One chain must not stall another. |
| The index expires by a chain's highest block. | By its finalized one. | One block from the future wiped it. |
| Readers halt, change members and save checkpoints. | Voters do, and a reader is refused. | A reader is no longer an admin. |
| Every answer is true at some moment of its call (the audit). | It may trail by the nodes' lag, in the scenes that make them trail or freeze, and until an abandoned chain's return is heard. | [The fine print](../audit/README.md#what-is-promised-and-how-it-is-checked) of **nodes**. |
| A page of notices holds all that there are, up to 64 (the audit). | It holds at least one, and the client asks again. | Large notices end a page early. The API always said "up to 64". |

## In the judge

| Rule | Change | Why |
|---|---|---|
| The cascade's clock | Looser: it runs only while `agree` nodes are healthy, and starts at the announcement or first rival if the sequencer's node shows nothing. Stricter: a block that Belay has read needs only its sequencer in reach. | That is what reaching a chain now means. |
| No late valid; true levels; invalid only if false | Looser: an answer may trail by the nodes' recorded lag. That is zero with one honest node. Frozen nodes get four block times and 2 s. | The promises allow that lag. |
| Only fallen blocks are replaced; the rebuild point | Looser: the 8 s exception and an abandon count, and an abandoned chain need not rebuild. Stricter: a rollback that was taken back is noticed at most once, within 10 s. | These are new ways to fall. |
| Never valid after a notice | It ends once `agree` nodes show a new block on top. *Tightened:* it must be the same block. | Replicas can show one after the chain has left it. |
| No retry for a node that can be spared (new, then narrowed) | It stood aside for 1 s before any loss of a chain's nodes. *Tightened:* only before a freeze. | A validator dates a head in whole seconds, so it may see a freeze early. It cannot foresee a death. |
| No retry for a node that can be spared (later) | Narrower: a node that is frozen, but not behind, no longer counts as the faulty one. | It only stands still because its chain did. Slow answers are now judged by `speed_kept`. |
| Fall reported; never valid after a notice | Looser: an invalid block that a notice only rolled back may return, until a notice finds it invalid. | Belay has 10 s to find a forgery. |
| Invalid only if false | Looser: a block that its chain has gone back to may be invalid, if its rival is settled. | It is not canonical. |
| Chain told | A block that a notice replaces is timed from that notice's own cause, if it has one, and not from an older excuse. Stricter: an excuse that lasts 10 s is judged even if the block falls later. | The older excuse was over, and needed no notice. |
| "An invalid batch overrules nothing", and three more stories of disputes; `disputed-log-not-valid` | Replaced by `conflictPairs`. A forged batch may displace or be skipped, as the notices say. Stricter: a conflict's clock does not wait for the posted blocks' sources; no check that rests on it is valid after 10 s, at any distance; and it excuses no other chain's retry. | A conflicting batch is now a rollback at once. |
| The cascade's clock (later) | Looser: a forgery's is longer by a source's block time over 4 s; it, or a conflict's, waits for settlement's next block where a chain has left a posted one; and a batch's waits for the notice of an invalid one ahead. Settlement's lag is now as recorded, not as configured. | The promises now name these waits. |
| Only fallen blocks are replaced (later) | Stricter: a notice must be true of one moment. Looser: the 10 s for a rollback that was taken back are by the cascade's clock; a posted block counts as unposted while settlement is out of reach, or has dropped its batch; and a void is a fall. | The promises now say so. |
| No retry for a node that can be spared (last) | Stricter: it no longer stands aside for the second before a freeze. Looser: a log that is absent from its chain's newest, unposted block may be retry. | Belay dates nothing by timestamps, and waits for a sign of life. |
| The rebuild point; fall reported (last) | Looser: a rebuild on a posted block is put right by a notice for its invalid ancestor too. An invalid block that was only rolled back may return by a batch, until a notice finds it out. | The judge skips a batch's invalid blocks at once, and Belay has 10 s. |
| No rebuild for an abandon | Narrower: it leaves out a block whose rival is settled. | That chain is told because of the batch. |
| Abandon only if silent | Stricter: `abandon_after` counts only time in which settlement was heard, with 1 s of slack and not 2. Looser: an abandon may be forced. | The promises now say so. |
| The cascade's clock (last) | Looser, twice. Sending a chain back waits for slow settlement's next block even if the chain never had the posted block, but built its rival afterwards. A late consumer's clock is longer by a block time over 4 s, if a rival has the log's place. "One that never had the posted block is told with no such wait" is replaced by two stories. | No validator can tell whether a chain ever had that block, so "left" is read as "is off". And that log is called absent from an unposted block. |
| No retry for another chain's flapping (new, then narrowed) | It covers chains that never consume from that one, and not the older blocks of those that do. | The promise speaks of chains. |

The audit's rules have the same allowance for lag, but only in scenes that make nodes trail or freeze. Its rule on retries leaves out the 2 s after a
reorganization of settlement, which is a cause of its own.

## In the audit, and later changes

A second review checked these. Each old check asked for more than is promised, but three allowances are wider than they need be.

| Rule | Change | Verdict |
|---|---|---|
| True levels; never invalid | An answer may trail by 1 s where nodes trail, and by four block times where most are frozen. | *Too wide:* those nodes trail by 0.5 s, and the allowance covers every chain. |
| Never invalid; never valid after a notice | An abandoned chain's unposted logs may be invalid. After its return, those that consumed what fell may be valid until it is told. | Right, but *too wide:* the first lasts until the scene is calm, not until the return is heard. |
| No retry for a spare node, a flood or another chain | `not-indexed` is excused for a log published up to 15 s after that validator's restart, or before it. | *Too wide:* the excuse never ends, though one fetch should mend it. |
| A log of a block to come is retry | It leaves out logs that were published and rolled back. | Right. Those may be invalid, and another rule covers canonical ones. |
| Halts are linearizable | Equal reads take effect in order, as the search had timed out. | As strict: it can only reject more. |
| A flood was turned away | A hang-up or `overloaded` counts, as well as HTTP 503. | Weaker evidence that the flood bit. No promise rests on it. |
| `TestStalledBodiesHoldOnlyWhatTheySent` | Exact bytes became a bound of 3 MiB, for 100 KiB sent, as buffers are reused. | Looser. It still fails if an announced 4 MiB is set aside. |
| Honest checks in a flood of forged ones | 20 right answers, not 100. | A smaller sample. None may be wrong, as before. |
| The core's model of vouching | It also withholds a block that waits for a source block which has come. | Stricter. |
| The judge's shortcuts for many chains | It looks faults up by node, and skips chains that have not changed. | No rule changed. |

## In the audit, since aadf8e7

The three allowances above are narrowed, and a page has its bound again. [The audit's README](../audit/README.md#allowances) defines each allowance.

| Rule or scene | Change | Why |
|---|---|---|
| True levels; never invalid | Stricter: the lag is measured for each chain, from the heads that its nodes showed. Looser: that holds in every scene, so also while a chain's only node is behind. | It is what **nodes** says. |
| Never invalid, for an abandoned chain | Stricter: until that validator hears it return. The truth now knows of the abandon itself, where the chain used to feign a rollback. | The abandon is a standing rule. |
| No retry for a spare node, a flood or another chain | Stricter: `not-indexed` is excused for 2 s from the first such answer about that block. | One fetch mends it. |
| A page of notices | Stricter: with a key it holds all that there are, up to 64. | Only the public may get fewer. |
| The cascade's clock | Stricter: an unreached chain stops it only for what depends on that chain, and stops that overlap count once. | It stopped for every chain. |
| A forged rival displaces nothing; a chain is never sent to an invalid block | Looser: either may happen until a notice has called that batch invalid. Stricter: not afterwards; a batch that cannot be read must be reported; all of a notice is true of one moment. The chain posts nothing else in those two scenes. | A conflicting batch is now a rollback at once. |
| A block that a notice replaced is not live, or valid | Looser, twice. A block that is built on replaced ones is judged by whether those had returned. A block may return by a dropped batch that settlement's trailing nodes go on to show. | Seed 31. It blamed an old notice for a block that no notice had undone yet; and no validator can know of the drop. |
| Halts are linearizable | Looser: one order may give a second halt, if its first was lifted before it was acknowledged. The two may not be in force together. | Seed 34. A halt is acknowledged only if it is then in force. |
| A batch of 20,000 blocks that do not exist | Stricter: it must roll the published blocks back. | The truth used to ignore it. |
| Recovery, beside an abandoned chain | Stricter: that chain's heads are compared too, unless they are null. | They were left out. |
| A flood was turned away | Stricter: by every validator, and junk does not count. The senders double until then, and the rollbacks wait for it. They run in processes of their own. | Seeds 22 and 34. |
| Calls with fixed answers | Stricter: one that is declined is asked again. | It was dropped, with no word. |
| The full audit | It plays each scene once. `-duration` still draws more. | The scenes now fill the 8 minutes that it used to be drawn out to. |
| Where validators and floods run | On three quarters of the cores. The audit's nodes and links keep the rest. | Seeds 125, 127 and 128. The floods are the same, and the validators have less to meet them with. |
| A flood delays no rollback's notice | Looser: a block that no validator ever reported needs no notice of its own. Stricter: then every chain that consumed from it must be told within the 2 s. | No notice can name a block that was never read, and none is promised. |
| What counts as a stall | Looser: also 150 ms in which the audit's world is locked, and so none of its nodes answers. | Seed 209, short. It took 380 ms to make one chain's junk, and a retry for another chain was blamed on that junk. |
| A flood causes no retry for a sequencer | Stricter: a validator's stall is an excuse only if the audit was late too. | The flood may have caused the stall. |
| Cross-unsafe blocks have their support | Stricter: not one that consumed a log after its notice, or whose source has yet to be published. | Any block that had fallen, unless forged or circular, was let pass. |
| Never valid for an unposted log that is not heard, or not shown | Stricter: a block whose batch was dropped is unposted. | One batch used to exempt it for ever. |

## In the simulation, since aadf8e7

[Its journal](simulation.md#the-model-of-the-truth) lists the readings of the promises that are the model's own.

| Rule | Change | Why |
|---|---|---|
| A faulty spare node allowed 1.5 s of trailing. | *Tightened:* only the lag of the healthy nodes. | The promises give no more. |
| Settlement did not reorganize after a rival was posted, and a run ended if a notice trailed a reorganization. | *Tightened:* both are judged. | The model can now follow blocks that return. |
| A notice had to replace only fallen blocks. | *Tightened:* all of it must be true of one recent moment. Heads in a status are judged too. | The promise is new. |
| A forged rival displaced nothing. | It may, and the judge follows the notices. | A conflicting batch is now a rollback. |
| A cascade had 10 s. | It has longer where a slow source's next block, or settlement's, must be awaited, and its clock waits for a block that cannot be read. | The promises now say so. |
| Any exit of a reader was a violation. | Not once every disk has lost an entry that it applied, as after a restore. | It must then restart. |
| Recovery demanded the exact cross-safe and finalized heads. | Each may be 2 s old, as the unsafe ones could. | Settlement may now make a block faster than its nodes pass one on. |
| An answer could trail the truth, but only all sources' by one amount (seed 1714100 at a4f0765; 2002671 and 2090879 at 5d8db25). | A log may be invalid if its chain has dropped it or is abandoned, and its batch is newer than the lag of settlement's nodes. | "An answer or a notice may trail the truth by the lag of `agree` healthy nodes", and each source has its own. A check does not wait for them. |
| A head was wrong if a notice had undone it before the question, and another before the reply came (2031269, 2090863 and 2150843 at 5d8db25). | Not if the block had returned in between. | "An answer is judged at some moment between its sending and its receipt." |
| A source that was off its settled branch counted as having passed a forged message's timestamp (seed 1733736). | For a forgery above the settled head, the clock waits until the source is back. | Such a message "is wrong once the source's confirmed head has passed the message's timestamp". The block may yet come. |
| A source whose sequencer had rewound counted as reached for every purpose, though all its nodes were frozen (seed 1704274; 2230172, 2290609 and 2310149 at 2c29bc1). | Only for consumers that its own rewind doomed. | Frozen nodes are not heard. The exception says that "*its* 10 s run", of that rollback. |
| The cascade's clock had to run unbroken, with no fault of any validator, and only for a chain's lowest doomed block. | *Tightened:* its stretches add up, for each doomed block, while a connected majority works. A validator that is stopped again within 15 s of its start does not count for its last 5 s. | The promises stop it only without a quorum, and allow that long for rejoining. |
| A notice's age was by a clock that needed every chain. | *Tightened:* only the chains concerned. | The same. |
| A return began the whole chain's clock again. | *Tightened:* only that of the blocks that are published again, or built on those that return. | The promises give no more. |
| A rollback that was taken back stood until its notice. | *Tightened:* only until its blocks are posted. It may fell no consumer that came after a new block on top of them. | That is when blocks return. |
| A reorganization had a moment without the batches that it posted again. | *Tightened:* it has none. | No node ever shows that moment. |
| A chain that was astray from below its finalized head had to be told of its first such block by name (nine seeds at 2c29bc1, such as 2251006). | An order to rebuild on the settled head covers the blocks whose rivals are final. | "It is told to go back." Those blocks were never canonical, and the order is exact. |
| Settlement counted as seen whole once it had been reachable for one tick (2250930). | While it is not reached, a block whose batches no node has served to any validator is not seen. | "While Belay cannot reach settlement, a block whose batch it has not seen counts as unposted." |
| Settlement's next block was awaited only if the chain had published the posted block that it was off (2073588 at 5d8db25). | Where settlement is slow, also if it never had, but not for a batch's rollback of blocks that Belay had reported. | "Where a chain's nodes have left a posted block". Without the wait, a false notice cannot be avoided. |
| A late consumer of a log that a notice had undone never waited for its source's next block (2142521 at 5d8db25). | It does, if a rival that was not cross-safe has replaced the log's block, or the nodes still show that block though it is invalid (2412067): they may have frozen, and the chain obeyed. | The log may have reappeared, so this is "calling a log absent from an unposted block". |
| A sequencer's node "had shown" a head if any validator had ever read it (2082629 at 5d8db25). | Not if all of those stopped before any had reported the block. **This is a limit of Belay, and of any design.** | Its dip is then the same as "a node that is behind", which must cause no notice. |
| A stalled clock stopped the wall clock too. | It still does, except where a witness gives the age of a move. | The promises speak of the monotonic clock. If both stop in every witness, a frozen node can still pass for heard. |
| A forged batch that the chain did not show was not judged. | *Tightened:* within its clock it must be reported, or else have been skipped, and the chain's own blocks must then rise. | Two such batches could wait for each other unseen. |
| The clock ran for an unread consumer whose own nodes were frozen, if its chain was in a dip. | It stops. | A dip keeps the clock running only for the blocks that it drops. |
| A void outlived a restore of an earlier backup. | Not if its chain has yet to show another block at that height. | Nothing then records it. |
| A request to a node that a cut swallowed hung until it timed out. | One for a header is sent again after 200 ms. | The real client does that. |
| Timestamps counted as in order once the sequencer had dropped a backdated block (2491466). | Not while `agree` nodes still show it. | "Timestamps never fall along a chain" is what Belay asks of it. |
| An announcement, or a dip, made a rollback true of moments before it. | *Tightened:* only from when it began. | That hid an announcement which undoes a posted block. |
| Nodes that all restarted behind could trail by four block times. | By as much as they were behind. | "The lag of any that are heard". |
| A forgery that names a block far above its source's head was timed while that source was off its settled branch. | Not until it is back. Nor is a consumer of a block there that it has dropped, and no notice has named. | Its confirmed head has not passed the message's timestamp. |
| A low head had 10 s, whoever watched it. | After a restart, 10 s of one validator's life. **This is a limit of Belay, and of any design.** | The node may have risen and fallen meanwhile, and then a notice is forbidden. |
| All that a conflict's notice names had to be older than the batch's end. | Not what was built since on consumers that it rightly fells. | As for a rollback that is taken back. |
| A chain could post rivals far ahead of its time, and a validator's state could be spoiled while it rejoined. | At most one block ahead; and only once it has rejoined. | Such a chain makes no block until long after the storm. Such a state is never compared. |
| A cross-safe answer, or head, could trail frozen nodes by four block times from their last move. | By 1 s more, as in the gate's model. `TestASlowLinkDoesNotPutOffTheFreezeOfANode` went with it. | A move is seen only at the next poll. Dating it from the poll before met this rule, but gave retry while the nodes were still healthy, in 28 of 300 chaos seeds. The promise allows a valid answer 2 s more. A second reader narrowed this from all answers and notices. |
| A process that took 100,000 steps in 50 ms was spinning (new). | It must keep that pace for 500 ms. | A backlog that woke hundreds of waiters did so for 10 ms. |
| A node that restarted *n* blocks behind could trail by *n* + 1 block times throughout (3231055 and 3281304 at c0c3a22). | By the time since the head that it shows was its chain's, as measured from the question on. That is more if the chain stands still meanwhile, and less as the node catches up. | "The lag of any that are heard". |
| A dip's 8 s ran from the node's last move (3545486 at 64d089e). | For each block, from when the node went below it, if it has only fallen since. | "Stays for 8 s, without rising, below a head that it had shown". |
| An answer of invalid could trail settlement only as the nodes without a fault do (3406010 at 64d089e). | Also as a faulty one does that answered this validator during the check, if that is by 1 s at most. | Such a node is *healthy*: it is honest and heard, and "has shown every block published over 1 s ago". |
| Made-up announcements that were sent during a pause all reached the validator as it woke (3101642 at c0c3a22: 700 at once, which counted as a spin). | They meet the front door's ration of 50 a second for each chain, by the validator's clock. | The real listener refuses the rest. The simulation had kept to the ration only in sending them. |
| A fault of the sequencer's node hid a move to the settled head, as it hides a rewind (3220762 at c0c3a22). | Only a rewind. | The judge took a canonical block for a dropped one, and demanded a notice of it. |
| A low head that was timed afresh after a restart lost that time at the instant of the first rival block (3183928 at c0c3a22). | Its clock then starts at that block, if the restart came before it. The 10 s of one validator's life still hold. | The limit above. Belay reported it 80 ms after the rival. |
| A posted block counted as skipped only once its clock had run out (3102962 at c0c3a22). | Also once a notice has its chain rebuild on the block before it in the same batch, if it is doomed. | "The judge follows the notices." The simulated sequencer did not obey that notice, and the judge timed a forgery whose source was off its settled branch. |
| The consumer of a block that a doomed batch displaces was timed as if it had no source (5000395, in a run of 740 seeds). | Its clock has that source's conditions and waits, as for any other. | Refuting it by the posted block waited for slow settlement, as allowed. The judge took it to have been skipped. |
| Settlement counted as too slow for a sign of life if its blocks took over 4 s. | *Tightened:* over 7 s, here and in Meridian's judge. | A wait of 7 s fits in a cascade. |
| Slow settlement, frozen on a dropped batch, could displace blocks only if no validator had seen the chain show the posted one (3143049 at c0c3a22, had settlement been slower). | Also if all that had seen it stopped before any reported it. **This is a limit of Belay, and of any design.** | The replies are then those of a conflict, which has 10 s. |
| A rollback that was taken back, and then posted, could name no block newer than the batch (3152536 at c0c3a22). | It may name those built on a consumer that it rightly fells. *This is a reading, and not the letter of "one moment".* | "Invalid is for ever, for that hash and all built on it." A conflict that is taken back is judged so too. |
| A block known only from a dropped batch could not be rolled back if its chain had followed that batch (9101444 at c0c3a22, in an aimed run). | It may, while the chain is slow and its nodes are frozen on a rival. **This is a limit of Belay, and of any design.** | The replies are those of a chain that never followed the batch, which must be reported in 10 s. |
| The consumer of a log that had reappeared could fall behind nodes that froze during a rewind (5002110, in an aimed run). | Also behind nodes that froze on a rival, below the log's height. | The same limit: they show a source that has rewound, and not built that block again. |
| A node's head counted as having moved if it changed while the node was down, and changed back (3533431 at 64d089e). | Not for `abandon_after`. | Nobody can see that. It came back on the head that it had had for 9 s, and so was frozen. |
| The notice that an abandoned chain had lost its batch could name no block newer than the batch's return (3436295 at 64d089e). | It may name those built on a consumer that it rightly fells. *The same reading as for a rollback that is taken back.* | Its record was held up for 4.5 s. |
| A posted block that no node serves stopped its consumers' clock only if it was in its right place (3710368 and 3752990 at 7a9c128). | Also if it is misplaced, Belay never had it, and no node has served its header since the batch. | Only the header can tell the two apart. "A message that names a posted block starts its clock once that block can be read." |
| Voiding a misplaced hash made its real block invalid, though that was finalized (5030206, in an aimed run). | Only the place in the batch. | Voiding is of "one block that is not finalized". |
| A batch counted as seen for good once any validator had read it (3700051 at 7a9c128). | Not if all of those stopped before a status showed its block. | "While Belay cannot reach settlement, a block whose batch it has not seen counts as unposted." |
| While settlement was not reached, Belay had to have seen it as it once was (3852327 and 3732396 at 7a9c128). | It may also have seen a new branch only up to a block that it has not read. | The same words. *It is a reading that a batch which a reorganization posts again is a new one.* |
| Nodes that were frozen on blocks announced as dropped did not count as hiding a log that had reappeared (3730598 at 7a9c128). | They do. | The same limit as for nodes that freeze during a rewind: replicas show just that until the chain builds again. |

## Because slots replaced prices

| Old | New | Why |
|---|---|---|
| A sequencer connects though strangers have spent their time. | Though probes have, from two addresses that hold all their slots. *Weaker.* | A first read is now charged, so it does wait for other new connections. The first replacement left a slot free, and passed with probes among the strangers. |
| Replies that are never read stay within the memory limit, in ten samples. | The same limit, in ten samples during which the validator did no work. | A collection counts new garbage as live. It failed once, by 1 MiB, on a busy machine. |
| `TestSpareSlotsAreFewAndGoToLanesThatHoldNone`; a lane that was idle had saved nothing up; all of a key's work was held to one set of slots. | `TestKeysThatFloodTogetherKeepNoOtherKeyWaiting`, with 32 keys and not 3. An idle lane has a bounded head start. Work other than checks has slots apart. | There is now one spare slot, and not several. |
| A check is shed after 500 ms. A flood fails `/readyz`. | Gone. `/readyz` holds under every attack. | Requests wait, and load is no reason to be unready. |
| The governor yields; lanes share by price; a node's bytes are tallied. | Lanes share by time. | That code is gone. |

## Because the code changed, or the test was wrong

| Old | New | Why |
|---|---|---|
| The diagnosis's tests of a dead chain and of a stall made a head stand still, and a stall showed at the 12th survey. | They give the held blocks, and it shows at the 11th. The dead chain's dependents must also be named at the first. | The diagnosis now times the block that waits. |
| The simulated operator answered the advice of a forced abandon with a plain one. | It runs a command only as it is written. | Stricter: the diagnosis must advise the plain abandon of a dead chain. |
| `TestAVoterThatWasRemovedAndAddedAgainIsWaitedFor` | `TestAVoterThatWasRemovedCannotBeAddedAgain`, and `TestAVoterWhoseRemovalWasLostIsWaitedFor` for the same wait. | A removed name cannot vote again. |
| The audit shrank its cluster to one voter and grew it again, to get a disk from when that one was alone. | It founds the cluster with one voter, and grows it under load. That voter later returns on the same terms. It no longer removes a voter. | The same. |
| Five scripts in `restores/` showed a backup's blocks at their old levels just after the restore. | They show them at local-unsafe. | A restore forgets their digests. No level is served at that point. |
| The simulated operator only repeated the removal of a voter. | If the refusal names a former voter that it has stopped, it removes that one first. The change must still be made in the same time. | Belay cannot tell that member from a reader that is cut off, and would be stranded. Seed 74 showed it. |
| The agreed log's simulation drew the loss of every disk with a weight of 1. | 2 | Once its premises were narrowed, no reader outlived the log in its first 14 seeds, which it demands. |
| The digester's tests gave a failure's cost as a number, asked a peer for a reading by a path, and listed a block's sources in a slice. | They let the time pass, send the question as a body, and use a map. The assertions are the same. | [Digesting was simplified](simpler-digesting.md). |
| `TestSettlement_CatchingUpWithSettlementRollsBackNothingPosted` had 200 blocks, 40 ms away. | It has 255, whose receipts take 450 ms. | Blocks are now read 16 at a time, so the old gap no longer outlasted the 5 s that it tests. |
| In `TestAnnouncement_AStreamOfAnnouncementsHidesNoDeeperRollback`, every announcement ended at the old head. | Each ends at a block that Belay has never seen. | Stricter. Since faf613c all but the first did nothing, so there was no stream. |
| Tests of etcd's pages, quota, elections and ports, and of an operator's own etcd. | None. | That code is gone. |
| Tests of voters that return with old or empty disks, and crashes at etcd's steps. | `internal/raftlog/protocol`'s scenarios and simulation, and crashes at the new store's steps. | The rule is the same, on another engine. |
| The read barrier's model, on a copy of its code: 300 seeds. | The same test on the real code: 120 seeds, with the same least number of answers. | The copy could not fail with the original. |
| In the read barrier's tests, a restarted voter recovered its mark by a linearizable read. | It is admitted at the log's end instead, and so is one that left the log. The assertions are the same, and 40 more seeds have bootstraps. | The read is gone. |
| In the simulation of the agreed log, a seed had wrong disks or changes of voters. | Half have both, and a lone voter may grow. A third also lose every voter's disk under a reader, which may then exit. All run the read barrier, and time each election. Each seed draws other faults than before. | Two lost halts lay outside the old one. |
| `TestNoChangeToAnObjectGivesAWrongAnswer` flips each byte of a table and a page, and swaps pages. | The same for a table and a leaf with its Merkle path. The unchanged bytes must be accepted. | Objects have a new format. |
| A flood of forged old checks starves neither entry points nor sequencers, each in a lane of their own. | It starves neither of two keys. | Keys now share a lane, by turns. |
| Five stories of silence set the allowances to 2 s or an hour. | They use the real ones. Where something must still be valid, the silence is played again if the allowance ran out first; what must be retry is demanded every time. | The settings are gone. |
| The watcher's tests of a view. | `internal/verdict`'s tests and model. | The rule moved. |
| The entry points' six tests of retries. | `client/hold_test.go`. | They now use `wait`. No test bounds the load of their retries in a long outage. |
| Overload gives retry, and spares the operator. | `internal/rpc/flood_test.go`, which halts under every attack. | The limits were replaced. |
| Each forged check in a flood is refuted, or told `overloaded`. | Or the whole batch is refused. *Tightened:* not some of it. | Large requests are shed unread. |
| `withholds` and `keeps` wait 700 ms. | They wait 1 s, and then for four polls of each node. `withholds` needs a real answer. | A slow or dead validator passed. |
| `belay notices --follow` prints notice 1. | It had lost the number. *Tightened:* that is back. | A notice now has a time after its number. |
| The slow disk's test (new) compared two sampled maxima, and failed by 0.02 ms. | It uses a computed bound: four messages and a healthy write. | Samples differ by chance. |
| The test of power loss (new) failed when a voter stopped on a disk error. | That one error is allowed. No write may be lost, as before. | The disk dies a moment before the process. |
| The rewind by way of a sibling, on real geth (new), judges only rewinds that it timed under 50 ms. | It needs five of them. *Tightened:* each must give exactly one notice. | A rival that stands for longer is a rollback. |
| The whole-cluster simulation (new) excused a rollback of blocks that Belay knew only from a batch, once settlement had dropped it and while the chain's nodes trailed. | *Tightened:* that is a violation. Belay was mended, and 4,500 seeds at fcb686e do not fail this way. | The chain never rolled those blocks back, and their consumers fall for ever. |
