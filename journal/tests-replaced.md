# Tests that were replaced

Since d5541dd the promises have changed, and the agreed log has left etcd. These tests asserted what is no longer true, or tested code that is gone.
A separate model's review compared each with its replacement and with the promises. It made six stricter, which are marked *tightened*.

## Since 12f1ce31

A right answer now outranks time and service, so tests that demanded what a cure gives up were replaced. Changes that allow more are in bold.

### Posted ties, safe heads, last copies and kept transactions

A second model checked each row but the last: [the gate's](breaking-safe-heads-and-errors.md), [the stores'](breaking-last-copies-and-restores.md) and [the clients'](breaking-kept-transactions-and-cursors.md).
**It found that the simulation's judge can now excuse more than a posted tie.** In the quarter of the tangles' seeds that have small horizons, it asks for no later batch. During a tie, and for 10 s after, it excuses any late notice on either chain. A narrower judge failed seed 600011.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestBatch_AForgeryRefutesNoConsumerOfALaterBatch` (one case marked) | The same, unmarked | It demands the same. |
| The simulation let no tie of posted blocks last | It counts one under `posted-tie` (listed_tie.go), and its operator voids one block as advised | **The judge is wider,** in the seeds that draw tangles: while two posted blocks are unjudged, each names a sibling of the other, and that sibling is posted with the log, is not served, or the horizons are small (then also if it names a block far ahead). Seeds 600011 and 600087 need the void. Belay used to guess there. |
| `TestASafeHeadFromBeforeAMissedPollVouchesForNothing`, and the marked `TestASafeHeadFromBeforeAnyGapVouchesForNothing` | The second, unmarked | It has the gaps of both, and a shorter one. The first was seen to fail without its rule, which is now deleted. |
| `TestDerived_ASafeHeadFromBeforeASignOfLifeRaisesNothing/cross-safe` demanded cross-safe of a block that was no longer safe, while its op-node hung | The same name | The same faults. **It demands "not vouched for" meanwhile,** which still rules out finalized, and cross-safe once the node says so. |
| Nine tests of internal/verdict let settlement be read 1 s after a consumer: `TestARefutationWaitsUntilNoHealthyNodeCanTrail`, `TestAnAnnouncedBlockRefutesNothing`, `TestAnUndatedChainsNodeBearsOutNoRefutationUntilItIsAskedLate`, `TestAReplyIsEvidenceOnlyWhileItsNodeIsHeard` (by its helper `refutes`), `TestTwoLiarsThatTakeTurnsRefuteNothing`, `TestWhereSeveralNodesMustConcurARefutationWaitsUntilTheyDoSoTwice`, `TestReplicasThatKeepAnInvalidBlockRefuteNothingOnceTheSequencerHasRebuilt`, `TestAForgeryIsRefutedThoughSettlementIsNeverAllRecorded`, `TestABlockThatCameAfterItsConsumerRefutesOnlyOnceSettlementIsReadAsOfThen` | The same names | **Settlement is read 1.35 s later,** as the cure demands, and the first pins that. Their demands of the chain's nodes are the same. A probe showed that no other refusal in the package rests on the new wait alone. |
| `TestAKeyIsIssuedHoweverManyHaveBeenRevoked` (marked) | The same, unmarked | The same full ring and the same demand. One old key is now in force, and must stay so. |
| `TestABlockThatAPeersDiskHasTakenIsNotArchivedSingly`, whose validators had no list of voters | The same, and the peer is a voter | The demand is the same. A reader's disk no longer counts, which `TestArchive_AReadersDiskKeepsNoBlockOutOfTheArchive` demands. |
| `TestStreamOfBlocksAgreesWithModel` matched an undo to its notice by height | The same, *tightened* | It goes by ancestry, and also tries cursors that have yet to reach the level. |
| The rig of `internal/agent/young` | Its node also serves blocks, and a count at a block's hash | No demand changed. |
| `TestTheSenderGetsThePoolsRefusalOfWhatIsNotKept`, "Belay has no word" | The same | Belay now gives no reply. Its reply had raced with a bound of zero, which failed 1 of 40 shaken runs. The demand is the same. |
| TypeScript, "a check that waits is held by a validator, and by another if that one stops", which had moved to a WebSocket | *Tightened* by "with no WebSocket, a check is held by another validator if the first stops" | Nothing had been left to test that move over HTTP. |
| The mutant "A declaration is acknowledged unrecorded" did not build | The same name | It drops the same test of each link. `TestScripts` notices it. No second model has checked this row. |

Another model read every change to the tests of the agent, the clients and end to end between 62735a4c and 87178bba. It found only that gap in TypeScript's.

### Freezes, ties and late nodes

[A second model](breaking-ties-and-fading.md#the-tests-that-were-changed) checked this table.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestNode_AForgeryIsInvalidUntilItsNodeHasFrozen` (marked) demanded invalid 0.2 s before the freeze | `TestNode_NoCheckGetsRetryUntilItsNodeHasFrozen` | The same held poll, and an older timestamp. It asks of a forged, a real and a dependent log. **With no further block it demands retry no sooner than the freeze, and not invalid,** which [no system could give](bugs/early-freeze.md). With one, it demands the answers. |
| `TestAForgeryGetsNoRetryUntilItsNodeHasFrozen` (marked) | The same name | The same polls. **It demands a wait where it demanded invalid,** and retry exactly at the freeze. |
| `TestBatch_ALeftBlockThatNamesALaterOneOfItsLeftConsumerFalls` (marked) | The same name, unmarked | The same blocks and demand, once with the batches read first and once with the rivals. Its 10 s begin when both can be read. |
| `TestCheckOfAForgeryIsQuickJustAfterASpareNodeDies` (marked): 500 ms, on real processes | The same name, unmarked: 100 ms, on the fake clock | The same fault, also for settlement's node, either replica and a key's checks. **It no longer counts the time that work takes.** It failed at 1.0002 s without the cure. |
| `TestBatchesWithOneSlowCheckEachKeepNoOtherFromLeaving` | `TestBatchesWithSlowChecksKeepNoOtherFromLeaving` | Its case is the first of three. |
| The strict rule "P8 a chain is told to rebuild in the right place" | **Widened** by `provedInvalidLater` | A conflict's notice may name an invalid block of a batch, if no earlier notice names it and a later one does within 10 s. The promises say so ("even if the posted blocks later prove invalid"). `TestAChainMayBeSentToAnInvalidBlockOfABatchOnlyUntilThatIsFound` has four cases that still break it. |
| `TestAtPeakASlowLinkCausesNoRetryAfterARollback` (marked) | The same, unmarked | Nothing else changed. |

### Skips, takeovers and certificates

[A second model](breaking-operations-and-floods.md) checked this table, and the floods' tests below. It found one more loss of strictness: nothing now tests a bound on a new connection's kernel buffers.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestMember_WithNoArchiveASnapshotIsNotRevivedBesideAVoterThatAFirewallShowsAsDead` (marked) | The same, unmarked | The same faults. It demands the refusal of the skip, no halt meanwhile, and a halt at all three afterwards. |
| `TestMember_WithNoArchiveAVoterThatWentOnFromASnapshotIsNotRevivedOnItsFirstMachine` | The same | Only the refusal's words differ. |
| Stories that skipped with no archive: those of `disk_displaced_test.go`, `disk_unagreed_tail_test.go` and `withTheLastCopyStopped`, `TestDisk_AReturningVoterLogsEveryLostActAndRevokesItsKeysAgain`, `TestAccess_ACredentialThatWasRevokedSkipsNoVoter`, `TestMember_AVoterThatWentOnInAnotherFolderIsNotRevivedOnItsFirst`; `TestAfterACrashBesideADeadVoterStatusNamesTheWayOut`; the strict scene `restarts` | The same, with an archive | The faults and demands are the same. Where a halt must be lost, the store takes no more of the log. The command's test no longer tries a skip with no archive. |
| The two stories of `skipSettlementAfterATakeover`, `TestDisk_AVoterThatCaughtUpFromAnOldDiskRecoversItsNotices` and `TestRestore_AConfirmationListsWhatAFormerVoterHolds` | The same, and they post the takeover that is now asked for | The demands are the same. **The first two no longer have an heir that posts none of its own.** A second model found that the takeover let the third find its rollback afresh. *Tightened:* it now demands the recovered notice before anything is judged. |
| `TestAVoidIsAdvisedThoughMostChainsEachHaveALostBlock` (marked) | The same, unmarked, with `Denied` in place of the words "block not found"; and a story with real refusals | The demand is the same. |
| `TestARefusalOfACertificateIsNotTakenForSilence`, "theirs have expired" | The same | A validator now keeps its good certificate, so the test first makes that one unfit. |
| `TestSettingsAreGotEditedAndAppliedAtAnyVoter` demanded that a reader's `doctor` leave an agreed chain out | The same | It demands that the agreed node is tested, with no secret shown. |
| `skipSettlementAfterATakeover` and `yieldsTo` added a block of settlement at every look while they waited. | They add one each second. | The demands are the same. [It could outrun a slow validator.](bugs/a-story-outran-its-validator.md) A second model found it as strict. |
| `withNoRoomAnywhere` looked for "some validator's disk" | "some voter's disk" | Only the words. |

### Floods, long queues and the agent's pool

- `TestTheKernelHoldsNoMoreForAConnectionThanIsCounted`, marked D12-bodies, demanded buffers of 64 kB, which make large requests a thousand times slower. `TestTheKernelHoldsNoMoreForAClientThanIsCounted` demands that what the kernel holds is counted, and that a client is reset down to its share while others are not. It allows a burst until the next count.
- `TestIsolationOfNodesFromChecksWhoeverAsks` measured the backfill's unevenness (-54 to 45 requests, against a limit of 40). Its blocks have now really expired, it waits for the history, and it also demands some reads. Its limits are unchanged.
- `TestBatchesThatStayBehindAreRefusedUnlessTheyAreASequencers` has about twice the connections, so that its queue has no break for the second that a refusal now takes. Its assertions are unchanged.
- `TestOnlyLateBlocksOfSeveralChainsTakeAllOfATightLink` calls `lateFetches.takeAllOf`, which took the place of `isStrained`. Its demands are the same.
- Unchanged, but to be read: `TestAHaltPassesABacklogOfRecords` allows no election on links that are all narrow. A leader now resigns there once a minute, though not within 10 s of a start, and the test ends within those. With 8 s it failed.
- `internal/agent/young`: the rig's node now answers `eth_getTransactionCount`, and `consuming` gives each source block its own sender. Two transactions of one test had shared a nonce by accident. The order test waits for the lines to be empty, as they now end just after the room is freed. No demand was dropped.
- `TestABlocksWorthOfStuckMessagesKeepsNoOtherTransactionOut` keeps its three cases and gains three. It, `TestAnAgentOnTheEngineAPIOfPlainGeth` and `TestAnAgentGivesGethATransactionOnceItsMessageIsOldEnough` now share their set-up.
- `TestAForkchoiceLapsesAtANodeThatKnowsNoExpiry`: its node also answers a batch.
- TypeScript, "a check that waits is held by a validator, and by another if that one stops": it demanded a hold of 500 ms. It now demands that the check moves before its long hold has ended. The 500 ms are demanded by "with no WebSocket, a check is held over HTTP".

### Overload and speed

[A second model](breaking-saved-logs-and-keys.md) checked this table and the next. Two tests give up what their cures give up: finality with no disk, and a held check's wake on a timer.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestTheNodesAreAskedBesideOnlyAFewLateAgentsAtOnce` called `awaitTurnBesideAgent`. | It makes the same demands of `besideAgent.ask`, with the same waits. | That an agent which has failed needs no turn is now in `TestAGuardHoldsBackOnlyTheRaceOfALateAttempt`. |
| `TestManyHeldChecksWaitLongerOnlyForAChainWhoseDigestingIsBehind` | `TestManyChecksThatLackTheirLogsAreWokenOnlyOnceThoseMayBeAbsent` | The rule that a chain's lag bounds a held check's pause is deleted. With many held, a check is woken within 500 ms of a change that can make its log absent, and by the backstop; with few, after 500 ms. |
| `TestAReadThatRanOutOfTimeGetsLonger`, `TestANewChecksAnswerWaitsForNoCallbackOfACrowdThatWasHeld`, and the model's `linksTo` | They follow new signatures. | The demands are the same. |
| `TestWhatWasReadAheadServesOnlyAHeaderWithItsRoot`, `TestAgreesWithPackageMessage`, `TestDiagnosis_ARollbackThatWaitsForAStalledDiskDoesNotBlameSettlement` and `api/compact`'s round trips | The same names | *Tightened:* they also demand a draft's checksums, batches of up to 49 logs, an unready validator, and a buffer that is full of old bytes. |
| 17 planted defects, and one line of `scripts/guards.sh` | They quote the new text of the same lines. | Four were run again, and were caught. |
| The simulation's receipts had their own stand-in for a reply. | They use the product's transfers. In a world with no index files, a block always counts as saved. | Old seeds' faults and judges are unchanged, but each plays differently. |
| The simulation's messages and requests took only a delay, and a request stalled after 5 s. | They cross connections on links. A message is dropped behind 256 unsent ones, and arriving bytes reset the 5 s. | *Checked later, by reading:* with no narrow link a connection delivers at once, so nothing queues, is dropped or resets the timer. Old seeds keep their faults, delays and judges, but one more case in a select changes their draws. **Seeds 6,000,000 to 6,899,999 now have narrow links.** There such a drop excuses the quorum for a moment, even on a link with no fault. The product's queue holds 64 MiB. |
| The core's audit of invariants unpacked each block. | It reads packed blocks as they are. | It asks the same. |

### Logs that no disk takes, timestamps, and skips

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestArchive_WithNoneNoFinalizedLogIsOnlyInMemory` (marked), which demanded `valid finalized` with no room | The same name | The same faults. It demands that the block is not finalized, through a restart with the nodes gone. Once room and nodes are back it must be finalized in 10 s, and outlast those faults again. |
| `TestDisk_LogsThatNobodyHasCostNoLevelAndInvalidateNoBlock` demanded finality with no room | The same name | The same faults. **It demands cross-safe until the chain is abandoned,** and finality within 10 s of that. The rest is unchanged. |
| `TestCheck_AClaimWithTheTimestampThatWasMisreadIsNotValid` (marked) | The same name | The same flip and pauses. It now asks all three voters, and demands invalid afterwards. It no longer waits for the faulty voter's history to be filled. |
| The three stories of `copiesABlockThatWasHashedOnce`, with the flip `second-timestamp` | The same, with `fetched-log-hash` | That timestamp no longer reaches the index, so a log's hash is spoiled in the same block. The demands are the same. **The faulty voter now errs only when it fills its index.** |
| `TestDigest_TimestampThatIsMisreadInTheOldestIndexedBlockInvalidatesNothing`, with `second-timestamp` | The same, with `indexed-timestamp` | The same bit flips in the index's record, after the new check. The demands are the same. |
| `TestAccess_AnOverheardRequestBringsBackNoRevokedKey` (marked) | The same, unmarked | It also demands that the client can issue and revoke one name twice in a row. |
| `TestMember_WithNoArchiveAVoterThatWentOnFromASnapshotIsNotRevivedOnItsFirstMachine` (marked) | The same name; and `TestMember_WithNoArchiveASnapshotIsNotRevivedBesideAVoterThatAFirewallShowsAsDead` (marked) | The first has the same faults, and demands the refusal of the skip, no halt meanwhile, and a halt at all three afterwards. The second is the old test, with a link that refuses connections. |
| `TestMember_AVoterThatWentOnInAnotherFolderIsNotRevivedOnItsFirst` | The same, with a link that refuses connections | With no archive the skip needs that. The demand is the same. |

### Snapshots after a restore, and a reader's credential

With no archive, [a list that could be a restored cluster's is waited for](bugs/snapshots-after-a-restore.md). Six tests demanded a start from such lists.
*Checked:* as it says, but for the row on a reader that is still copying, and the last sentence of the next.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestMember_AStaleListOfVotersStopsAStartOnlyIfTheMemoryFilesAreLost` | The same, with an archive; and `TestMember_WithNoArchiveARemovalNeedsAnEditOfTheListsAndNoRestart` | The faults and assertions are the same. **With no archive the start now waits for an edit.** The new story demands the warning, the advice, and service after the edit. |
| `TestAConfigurationThatStillListsADeadFormerVoterDelaysABootstrapButLittle` | The same, with the newcomer's file as a token gives it; and `TestAReaderThatWasMadeAVoterWaitsForADeadFormerVoterUntilItsOwnListIsEdited` | The second has the old set-up. **It demands a wait,** and service once one file is edited. |
| `TestMember_ADeadVoterIsShutOutThoughItsReplacementFailsHalfway` and `TestMember_AReplacementCannotBeFinishedWithoutShuttingOutTheDeadVoter` | The same, as they were at 12f1ce31 | The assertions are the same. **Their operator edits the files again.** |
| `TestMember_AReplacementCannotBeFinishedWithoutShuttingOutTheDeadVoter`, which asked once after the restart | It asks again while the reader is refused as unheard or still copying | It failed once in 20 runs, at a load of over 300, on that passing refusal. Any success, or another refusal, still fails it. *Checked:* as strict. |
| `TestRestoreWaitsForVotersThatHaveRemovedItsOwnAndTakesEffectOnceTheirLogsAreMoved` | The same faults | The two voters used to go on serving. Now none may say valid, they must name the way out, and the restore must then take effect. `TestRestore_AVoterBesideThoseThatServeWithoutItSaysWhatEndsItsWait` has the old demands, with an archive and clean stops. |
| `TestAnEmptyDiskFindsTheClusterThoughEveryVoterOfItsFileHasGone` | The same, with the third voter listing itself too at the last start | The assertions are the same. |
| `TestAReadersCredentialStaysRevokedOnceTheVotersAreReplaced`, gone with the ledger of revocations | `TestAccess_AReadersCredentialStaysRevokedOnceTheVotersAreReplaced` | Both assertions, on whole validators: the revoked credential is refused, and the reader's own works. It adds an applied removal, a reader that was wiped, and a restart. |
| `TestSettings_ALoneVoterKeepsNoSkipOfACredentialThatOthersKnowRevoked` | The same, with a second case | Stricter. |

### A quick restart onto a lower head

[A cut connection is now a sign of a restart](bugs/quick-restart-was-a-rollback.md) over HTTP too. Another model found the change sound, and asked that the blocks below the low head stay valid, which the story now demands.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestLowHead_ANodeThatStaysBelowItsOldHeadHasRolledBack`, whose node restarted as it came down | The same with no restart; and `TestLowHead_AQuickRestartOntoALowerHeadIsOnlyADoubt` | The first has the same assertions. The second has the restart. **It demands retry and no notice,** and then the old assertions within 10 s of a rival's child, or both blocks valid again if the node gets its block back. |

### A cursor just above the head

[Such a cursor may be sound](bugs/a-cursor-ahead-of-belays-nodes.md). Another model found the change as strict.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| In `TestStream_ABadCursorGetsAClearError`, a wrong cursor one block above the head | It is 300 above. `TestStream_ACursorJustAboveTheNodesWaitsForThem` has the old one. | **That gets retry until the chain has its height,** and must then get the same error. |

### The manual's folders

`TestTheListOfPromisesIsFrozen` has a new checksum for the table of changes, since the list moved beside `meridian/strict` and one link's target changed with it.
With that target put back, the old checksum matches. The checksum of the promises themselves is unchanged.
*Checked:* that link is the only difference.

### The tests' chains

All are in one commit, "Give the tests' chains real timestamps, block times and marked sequencers". None is deleted.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| Every story and command's test: timestamps of 2023, no block time, no marked sequencer, chains that stand still | The same, on live chains (`chaintest/live.go`, `harness_live_test.go`) | The faults and assertions are the same. Sources and settlement now build during a wait against a notice, so one could come. `told`, `owes`, `standing` and `undid` name blocks without counting the empty ones. |
| A story's rival had no child | It gets one at once, unless the story pauses its chain | A childless rival is only a doubt. The stories of siblings pause the chain, and demand what they did. |
| About 100 stories and 15 commands' tests | With `Pause`, `KeepFilling`, `seesMove`, `countSeconds`, `longAgo` or `End` | These only say when a chain builds, and how it is dated. |
| Waits for settlement's head to be one block | `hasRead`, `hasFinalized` | They accept only that block or a descendant, as settlement goes on. |
| `TestSettlement_ABlockIsReadWithinARateLimit`, `..._ASlowReplyIsNoOutageOfSettlement`, `..._AProbeOfADistantNodeIsNoOutage`, `TestSettlementIsTooFarAwayToBeRecorded`: settlement made one block | It makes one every 4 or 6 s | The same delays and limits, with more to read. |
| `TestNode_OneLiarFlickersBesideADeadNode`: the liar showed a made-up block and the true head in turn | It shows that block and its parent, while settlement goes on | The old true head never moved, so it is the same two heads. |
| `TestRestore_NoAbandonChoosesBetweenRivalsThatARestoreMissed` and three of `TestTakeover...` | Their restores have no block time for settlement, as before, but say so | With one, a restore refuses the node that these stories hold back. |
| `TestDigest_AFaultyValidatorThatAloneHearsTheChainsInvalidatesOnlyAForgery`: the forgery's first message was of an unbuilt block of A | Of B | A must build for the second message to be refuted. The first still proves nothing. |
| `TestDiagnosis...Unbuilt...` (two): the message was dated 40,000 s after the genesis | 3,000 s, and its source is paused | The source still never reaches it. |
| `TestDerived_ARestoredChainShowsItsHeadsInTime/alive` was marked | It is unmarked | It passes now that its chain has a block time. `restored-derived-chain` keeps the case of a dead chain. |
| `TestAChainThatConsumesDuringAHaltShowsInTheMetrics`, `TestStatusNamesAChainThatIgnoresAHalt`: blocks dated 5 s ahead | They wait until that time | The same timestamps, relative to the halt. |

### The fake clock, and the audit

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| About 640 stories on real processes, in real time | The same stories on a fake clock, in one process with a network in memory | No assertion, limit or step changed, and a stopped validator must still leave no goroutine. Work takes no time there and no connection fills, so stories that time work or fill sockets stay on real processes, as do kills and pauses. They lose real parallelism (one Go processor) and the socket code of `admit`. [Planted defects](fake-clock.md#planted-defects). |
| The audit's world: timestamps from 2023 at 2.5 times the clock, a fresh second for each ring and late consumer, and a frozen world with a block on settlement and 901 every 4.8 s | The time of day, so seven blocks in ten share a timestamp. A frozen world has empty blocks on settlement every 0.9 s, and on every rollup every 4.8 s. The burst's timestamps run ahead on its own chain only. | The same scenes and faults. Chains 902 and 904 stay unmarked and without a block time. |
| The audit: a low head on unmarked chain 904 gets its notice in 10 s | The same scene, with the clock stopped until the first rival; and a new one on 903, a marked single node, with the old demand | Only a marked sequencer's low head counts. No check may be valid after 10 s in either. |
| The audit: a low head's notice is due in 10 s; a rebuilt log is owed valid after 2 s; a flood's notice is due in 2 s | Each may also wait for settlement's first block dated 1.3 s after the proof (in a flood 2.3 s), and then 1 s (in a flood 0.3 s) | **Not as strict**, by up to 2.2 s: it is the known issue settlement-overdue, as the audit's settlement has blocks that share a timestamp. No rule of safety changed. |

### The gate

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| verdict: about 60 tests in which one rival proved a rollback | The same tests, with a child on the rival | Each withholds the same evidence. `TestARewindByWayOfASibling…` demand the doubt meanwhile. |
| verdict: scenes with no block time, or timestamps that were no time of day, needed no sign of life | The rig gives those readings every sign of life (`alive`), and the chain's node is marked | The product has no such case. `current_test.go` and `signs_of_life_test.go` withhold those signs. |
| `TestOnlyTheFirstSiblingAfterAGapIsADoubt` | `TestARewindByWayOfASiblingSparesATargetWhoseChildNoNodeShowed`, `TestSettlementIsReadWhileARivalWaitsForItsChild` | It demanded a wrong answer. The new ones demand the doubt, and the notice at the child. |
| `TestALowHeadIsReportedOnlyIfEnoughNodesWereSeenToComeDown`; the case "two unmarked nodes stay low" | `TestALowHeadOfUnmarkedNodesIsOnlyADoubt`; that case now refutes nothing | The same fault. Retry meanwhile, and the notice at the rival's child. |
| `TestAFastClockCostsAWaitOnlyUntilItsOffsetIsKnown`, `TestAFastClockKeepsNoValidatorFromRecoveringInTime` (marked) | quorumclock's tests, and `TestAFastClockBesideADeadVoterStopsNoAnswer` (marked) | A learnt offset is what let a trailing node pass. One fast clock of three now costs nothing. |
| `TestAClockThatStoodStillShowsNothingUnposted`, `…StoodStillUnseen…` (marked), `TestABlockThatIsFirstSeenAfterBothClocksStoodStillIsNotYoung` | `clock_test.go` | The rival shows no lost time, as in the marked one. It is played with a peer and with none. |
| `TestAForgeryIsRefutedInTimeThoughItsSourcesSequencerCatchesUp`: the control, 30 s behind at the chain's pace | `TestANodeThatTrailsRefutesOnlyOnceItHasABlockFromAfterTheConsumer` | The control demanded a wrong answer. The marked case stays. |
| The gate's model: a node that trailed counted as a liar, so most never did | Any number may trail or climb. An unmarked low head and a childless rival excuse no notice. | Stricter on wrong answers. **Wider on time:** it knows `childless-rival` (at most 1 history in 12), and `settlement-overdue` may be 1 in 6, not 8. A sign of life must be a new block. Sources with blocks over 4 s always have a block time. |
| The simulation: wrong clocks lasted for ever | An operator sets them during the storm, but for one that is outvoted. The cascade's clock stops while the voters' clock may be wrong. | A wrong wall clock may cost a retry or a wait. Wrong answers are judged throughout. **This is wider on time.** |
| The simulation: a tenth of all sources had no block time, and their frozen nodes were liars | Only those with blocks up to 4 s have none, and any number may freeze. Two new faults: nodes trail steadily, or import slowly. | Stricter. An unmarked low head excuses no notice. **Wider on time:** `childless-rival` covers any rival, and `sole-voter` is listed. |
| `TestConflict_ARestartWhileAChainIsOffItsPostedBlock`: a sole voter, and a batch out of settlement's turn | Three voters, all killed together, and the batch in its slot. The same deadline. | The same fault. A sole voter's extra wait is the listed `sole-voter` (A8). |
| `TestSettlement_TheWaitForSettlementEnds/it keeps replacing its newest block`: a notice within 10 s while it flaps | It flaps for 15 s. Nothing is valid meanwhile, and the notice comes within 10 s of the end. | It passed only because settlement had no block time (G4). **Wider on time:** this is the listed `settlement-overdue`. |
| `TestSettlementIsQuickAndTooFarAway`: a sole voter | Three voters, all 1.2 s from settlement, which has a `block_time` of 12 s. The same deadline. | The same fault. With one voter or 1 s it is late, which `settlement-overdue` now says. |

### Two hashings

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestDigest_TimestampThatIsMisreadInTheOldestIndexedBlockInvalidatesNothing` began by demanding invalid for a real log. | It forbids that, and the node serves the oldest block's receipts only once. | The spoiled timestamp is still in the index, and the story still fails without the second reading of the header. |
| `TestIsolation_AChainsForgeriesHaveARationOfItsSourcesReadings` counted the receipts of all of A's blocks. | It counts those of the block that is forged, as its message says, and wants some. | The limit is the same. A's 70 new blocks are now read twice each, which no forger causes. |
| `TestRollbackDoesNotWaitForReceipts` took any held request for that of the new block. | It first waits until that block needs its receipts. | The request could be the second hashing of an older block. |
| `TestAHashThatFlipsBeforeItIsPackedIsNotShared` tested the parity. | `TestABlockWhoseSumIsRefusedIsNotShared`, and `TestCheck_ASpoiledFingerprintMakesNoRealLogInvalid` as it was | The same flip changes the block's sum, which a second hashing must give. |
| `TestSimulation` played 40 seeds with index files, and wanted 35 clean. | It plays those and 20 more, and wants 55 clean. | No more may meet a listed bug. Each path must still come ten times, but in more seeds: a spare copy made room 7 times in the 40, against 26 before, and 58 times in the next 20, against 89. |
| The stories' flip `both-hashes` spoiled a hash and its parity. | `log-hash` | With no parity, the two are the same fault. |

### Derived chains

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestWithOnlyTagsABlockIsCreditedOnceItsNodeCallsItFinalized`, `TestTagsThatLeapToAnOldBlockPostIt`, `TestTagsThatKeepLeapingPostTheirBlocks`, `TestAnExecutionNodeGivesItsSafeTag` | `TestDerived_TagsPostNothingAndTheStatusSaysWhatWould`, `TestAnExecutionNodeGivesNoSafeHead` | They demanded that tags post. Now none may, the status must say why, and the block must be finalized once a rollup node is given. |
| The rest of `verdict/synced_test.go`, `TestASafeHeadThatWasOnlyAssumedPostsNothingUntilItMoves`, `TestASafeHeadThatIsFinalizedAheadOfSettlementIsOnlyAssumed`, `TestDerived_ASyncThatNoValidatorSawPostsNothing`, `TestDerived_AResetAfterAnUnseenSyncPostsNothing`, `TestDerived_TheStatusSaysWhatEndsTheWaitAfterAnUnseenLeap` | `TestDerived_ASyncPostsNothing`, `TestDerived_NoBlockIsPostedAboveOneThatItsNodeOnlySyncedTo`, `TestDerived_BlocksThatBecameFinalUnwatchedAreFinalizedAtOnce`, `TestACreditStopsBelowTheFirstBlockThatItsNodeHasNoRecordOf` | The same syncs, watched or not, with finality past the block. A block derived on top now posts nothing either. |
| The cases with only tags of four restore stories, of `TestDerived_ASafeBlockIsCrossSafeInTime`, and `TestDerived_ChainsWithOnlyTagsShowNoLowerFinalizedHeadAfterARestore` | Their twins with a rollup node, which were there | Tags post nothing, so the set-up cannot be reached. |
| Other stories and e2e tests whose chain had only tags | The same, with a rollup node | The same faults and demands. `ABlockWhoseBatchIsGoneIsNeverFinalized` and `NodesThatHaveStoppedDeriving` now have a stalled node that names settlement's head. |
| `TestABlockIsCreditedOnlyOnceItsNodeHasReadSettlementsHead`, `TestADeadSequencersBlocksAreFinalizedOnlyByANodeThatGoesOnDeriving` | `…HasReachedItsBatch`; the same, by `finalized_l2` | The same steps. The node's sign is now that it finalizes the block. |
| `TestDerived_ASafeHeadFromBeforeASignOfLifeRaisesNothing/cross-safe` | The same, and its frozen node's `finalized_l2` stands still too | The mock now gives that field. |
| Four restore stories, `TestDerived_AnAnnouncementWaitsForTheSafeHead` and `TestALowHeadInvalidatesNoBlock…`, on a settlement that stood still | Settlement builds on | They took `current_l1` for read. The unit tests now demand the wait, and then the outcome. |
| The simulation: a third of derived chains had only tags | All have rollup nodes, and a new fault syncs them | The allowance for tags and the excuse `late-credit` are gone. `trailing-rollup-node` and `announced-safe-block` excuse one more block of settlement, also with no lag: **that is wider.** |
| The simulation: a derived chain built a rival of a sound block that had become final while it idled | It goes back to that block (`idledUntilFinal`) | No rollup can leave a final block, and the judge blamed Belay for it. **This narrows the world.** |
| `TestRestore_ALostChainComesBackOnlyAsItWas`, with a derived chain | The same with a chain that is not derived, and `TestRestore_ALostDerivedChainComesBackWithItsNodesActivation` | A derived chain's activation is now its nodes'. It must still come back derived, and another activation than theirs is refused. |

### Storage

All but the last two rows are of `internal/logindex`. Most demanded that the budget, or a full disk, delete or refuse a segment that no archive or voter had.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestBudgetDropsTheOldestOfAnyChain` | `TestTheBudgetEvictsTheOldestArchivedSegmentOfAnyChain` | The same blocks and budget, and the same segments go, once they are archived. |
| `TestABlockThatMayFallMakesRoomOnlyIfItsChainTakesMoreThanItsShare`, `TestAFallenBlockMakesRoomOnlyIfItsChainTakesMoreThanItsShare`, `TestADeadChainsSegmentsAreNoPartOfWhatTheOthersShare`, `TestDeadChainsLeaveHalfOfTheBudgetToTheOthers`, `TestOnlyAFullFileSystemRefusesOrRemovesABlockThatMayFall`, `TestAChainThatPassesForDeadTakesNoMoreThanOneBudget`, `TestFilesAboveTheBudgetShrinkOnlyAsBlocksAreWritten`, `TestTheBudgetRefusesNoBlockWhileTheFilesAreBeingListed`, `TestTheOnlyCopyOfADeadChainMakesRoomForNothing`, `TestAStoppedChainsLastBlocksOutlastABusyChainsWhereThereIsAnArchive`, `TestOtherFilesPushNoLastCopyOffTheDisk`, `TestADeadChainsLastSegmentIsTakenAfterTheOthers`, `TestSecondCopiesMakeRoomBeforeTheOldestWhileAVoterIsBeingReplaced` | `TestNeitherTheBudgetNorAFullDiskDeletesALastCopy`, `TestTheBudgetEvictsOldSpareCopiesAndNothingElse` | Each said which unarchived blocks outlast which others. Now all of them must stay: live, dead, fallen and unfinalized. The bound on one chain that passes for dead is given up. |
| `TestWhatTheArchiveLacksMakesNoRoomForWhatItHas` | `TestALowDiskLeavesToTheArchiveWhatThatHas` | The archived block is still refused, and the other stays. |
| `TestADeadChainsArchivedSegmentMakesRoomThoughTheBucketCannotBeListed`, `TestAFullFileSystemTakesANewBlockThoughTheBucketCannotBeListed`, `TestADeadChainsArchivedSegmentCountsInFullTowardsTheBudget`, `TestAFullFileSystemKeepsADeadChainsSegmentWhileItsObjectCannotBeRead` | `TestAFullFileSystemKeepsASegmentWhileItsObjectCannotBeRead` | With no listing the segment goes once its object is read, and not before. That now holds for live chains too. |
| `TestADeadChainsSegmentMakesRoomOnlyIfItsObjectIsStillSound` | `TestASegmentMakesRoomOnlyIfItsObjectIsStillSound` | The same, and for a live chain too. |
| `TestSpareCopiesMakeRoomBeforeOlderSegmentsUnlessTheirChainIsDead`, `TestACopyDoesNotMakeRoomAsSpareWhileNoHolderHasTheSegment` | `spare_test.go` | Real holders, which also list copies that are damaged, cut short or gone. |
| `TestBackfillStopsAtTheBudget` | `TestTheBudgetEndsNoBackfillOfBlocksThatNoArchiveHas` | The same set-up, and every block must be on the disk. |
| `TestADiskThatStaysTooSmallDoesNotCountAsHoldingItsShare` | `TestANewDiskThatIsTooSmallIsNeitherReadyNorDoneNorHoldsItsShare` | The same small file system. It must now also be neither ready nor `done`. A budget no longer makes a disk too small. |
| `TestAnIndexLacksAFallenBlockThatHasMadeRoom`, marked for `C-unread-source` | `TestAFallenBlockOutlastsTheBudget` | The same test, with no mark. |
| `TestARefusedBlockIsLeftToTheArchiveOnlyOnceItHasItsReceipt`, `TestAChainThatPassesForDeadKeepsNoValidatorUnready`, `TestABlockThatTheDiskRefusedDoesNotCountAsCopied` | the same names | A full file system refuses the block, where the budget did. In the last, room comes by a deletion, not by a node's return. The assertions are the same. |
| `TestAChainFromTheFuturePushesNoOtherOffTheDisk`, `TestAnIndexThatFillsItsFileSystemLeavesTheArchiverRoom`, and others in `room_test.go`, `share_test.go` and `readback_test.go` | the same names | They run a round of eviction, as the writer no longer evicts. The first has its segments archived. |
| `TestTheAgreedDigestProvesBlocksThatNoParentLinkReaches`, `TestAnObjectThatLacksTheBackfillsNextBlockCountsAsDamaged`, `TestTheLastSoundCopyDoesNotMakeRoomOnTheStrengthOfADamagedObject` | the same names | They stopped the backfill by the budget, which no longer ends it while the archive is incomplete. They now give it nothing to walk. |
| `TestWhatExceedsTheBudgetLeavesRoomForTheArchiver` | the same name | **Weaker:** new blocks may now take half of the archiver's reserve. The archiver assembles in memory if that is too little. |
| `TestEachSegmentHasTwoHoldersAndANewVoterTakesOnlyItsShare` | the same name | It no longer asks whether the fourth voter held a segment before it was a voter. A reader holds none. |
| `TestRestore_AnObjectWhoseDigestIsForgottenIsKeptAndItsConsumerWaits` | the same name | It demanded that a digest stay lost which the log's copy has. That copy is now deleted too, and the assertions are the same. |
| `TestRestore_ADeadChainsArchivedLogsOutlastARestoreFromBeforeTheyWereArchived`, `TestArchive_ANoteOfDigestsServesThoughItsChainFinalizedMoreThanTheBackupHas` | the same names | They delete the log's copy, or they would now pass without their notes. |

### Restores

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestTakeover_StopsAnHeirThatWasGivenAFalseSameSecret` (marked) | `TestTakeover_NoneIsOfferedThatTheHeirOfABackupWithNoKeyWouldIgnore` | The flag is gone. Same backup and secrets; it demands the refusal, that the later backup then offers no takeover, and that the heir stops at one from its own. |
| `TestTakeover_StopsAnHeirThatHadOnlyTheWithdrawnSecret`, `…ThatSkippedTheWithdrawalOfItsSecret` (marked) | `TestTakeover_NoRestoreBringsBackAWithdrawnSecret`, `TestTakeover_ARestoreFromBeforeASecretWasReplacedHeedsTheNewOne` | Same faults. They demand the refusal, follow its advice, and then make the same demand, that the heir stops. |
| `TestTakeover…FromBeforeARestoreThatSkippedSettlementIsHarmless` (two, one marked) | `…ThatTriedToSkipSettlementIsHarmless` | The skip is refused, and the restore without it must serve as before. |
| `TestTakeover_AnAdminSecretThatWasRotatedStopsNoCluster` (marked) | the same name | The former operator's restore is refused, so there is no takeover to post. It also demands the warning, and that a takeover works once the voter has a secret. |
| `TestTakeover_NoHaltIsAcknowledgedOnOneThatAReplacedSecretSigned` | the same name | The restore with the withdrawn secret is refused. With a new one it must still offer no takeover and acknowledge no halt. |
| `TestUpgradeRestoresAReleasesBackup…`, `TestUpgradeRecoversFrom…`, for de916af3 | the same names | They post a withdrawal in place of `--same-secret`. That finalizes settlement, so the top block must be finalized, where it was cross-safe. |
| Stories' validators, Meridian's, and simulated seeds that take backups had no takeover secret but the admin secret | Each has one | Stories about another secret change `takeover.hex` in place of `jwt.hex`. Saved releases are installed with only what they saved. |
| `TestAnAnchorThatIsTooLowInTheFileInvalidatesNoFinalizedBlock` (marked) | `TestAnAnchorThatIsTooLowInTheFileUndoesNoFinalizedBlock` | Same fault. It demands the refusal, and with the note back the same outcome. |
| `TestANewAnchorIsRefusedThoughSettlementsNodeIsBehindToo` (marked), eight more `TestANewAnchor…`, `TestADerivedChainsNewAnchorWaits…` | `TestALostChainIsRefusedThoughEveryNodeIsBehind`, `TestARestoredClusterTakesANewChain…` | The flag and its reading are deleted. Every chain with no note is refused. |
| The last step of `TestYesVoidsNoBlockThatMayHaveBeenFinalized` | `TestYesVoidsNoBlockOfALostChainThatMayHaveBeenFinalized` | The same demand, of a chain that has a note. |
| Three `TestOPStack_SyncStatusDoesNotGoBack…`, `TestRestoreAddsAChainThatItIsToldToSkip`, `TestRestore_AValidatorWhoseFileNamesAChain…` | the same names | The chain is now really added before the restore, so that it has a note. In `…AddedAfterALostRetirement` it comes back before the confirmation, as it is refused after. The demands are the same. |
| The simulation's operator relied on the configuration for a lost chain | It also copies another validator's note, if the restoring one has none | That is the documented step. No judge changed. |
| `TestRestoreHasANoticeThatWasToldOverASecondAgoThoughTheStoreIsSlow` (marked) | `TestRestoreHasANoticeThatWasToldThoughTheStoreIsSlow`; `…WasToldWhileTheStoreWasDown` (marked, no-archive) | The old one's store answered no write, and it never read the notice. That fault stays, marked. The new one has writes of 3 s, reads the notice at a voter and at a reader, and kills at once. |
| `TestANoticeWaitsOnlyAMomentForAStoreThatHangs` | `TestRestore_ANoticeWaitsForOnlyOneWrite`, `TestRestore_AValidatorTellsAndStopsThoughItsArchiveHangs` | The 100 ms is what the cure gives up. They bound the wait by one write, and demand the notice from a store that hangs. |
| `TestRestore_OnlyAConfirmationWaitsForAnArchiveThatIsDown`, `…AValidatorStartsTellsAndStopsThoughItsArchiveHangs`, `TestDoctorAndStatusSayWhenTheArchiveFails` | `…OnlyAStartAndAConfirmationWait…`, `…AValidatorTellsAndStops…`, the same name | Same faults. The start must wait and say so, and go on once the store is back. The other demands are unchanged. |
| `TestDisk_AClusterHaltsWhenTheStoreShowsALoss…`, `TestDisk_NoticesLeapOnceTheStoreShowsALoss` | the same names | No start passes a dead store now, so the operator takes `archive` out for one start. The demands are unchanged. |

### Rebuilds

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestTheChainStartsAgainWhileBelayIsDown`, `TestAStartThatFailsIsTriedAgainWhileBelayIsDown` | `TestTheChainWaitsWhileBelayIsDown`, `TestAStartThatFailsIsTriedAgain` | A rebuild needs a quorum. The first has the same fault, and demands no call meanwhile and the right end afterwards. |
| `TestALostCallStartsNoBatcherThatAnOperatorStopped` | `TestABatcherIsStartedIfItsFirstStopGotNoReply`, `TestALostCallStartsNoBatcherWhoseStatusSaidThatItWasStopped` | **It gives up a promise:** op-batcher is started after a lost reply, even if an operator had stopped it. In return `TestTheAgentSurvivesItsCrashAtEachStep` needs no operator at any step. A batcher with a status keeps the old promise. |
| `TestTheConductorsMayReplaceASequencerThatDiesWhileItIsStopped`, `TestTheConductorsAreResumedThoughTheSequencerComesBackStopped`, `TestTheStatusSaysHowToStartASequencerThatHasStoppedAgain` | `TestAnotherSequencerFinishesForOneThatDiesWhileItIsStopped`, `TestARebuildOutlastsARestartOfTheRollupNode` | They waited out five minutes, or for an operator. These demand a running sequencer. If the dead one's conductor lives, the lead must be passed on. |
| `TestTheAgentStartsNoSequencerOnceTheConductorsHaveBeenResumed` | `TestConductorsThatRestartInMidRebuildArePausedAgain` | The same fault. The chain must go on. |
| `TestTheLeadStaysWithASequencerThatAnOperatorHasStarted`, `TestASequencerThatHasHeardItsSuccessorStaysStopped` | `TestARebuildOutlastsAnElectionOfTheConductors`, `TestANewLeaderWaitsForTheLastOnesBlocks`, `TestANewLeaderLooksAgainBeforeItSeals`, `TestAnOperatorMovesTheSequencerByTheRecord`, `TestAMoveWaitsForTheLastSequencerAndItsBlocks` | No agent takes the lead back, and an operator moves by the record. Each demands exactly one sequencer. |
| `TestNoSequencerStartsBesideOneWhoseBlocksNobodyHasSeen` (marked) | the same name | It demanded that the first stay stopped beside a second that had no part in the rebuild. Now the second has an agent, may not seal, and is stopped. A second sequencer with no agent is outside the set-up. |
| `TestASequencerThatWasOvertakenStaysStopped`, `…WhileBelayIsDown` | the first name, with both cases | The batcher now stays stopped too, until the node has those blocks. |
| `TestConductorsThatWerePausedInMidHandoverAreResumed`, `TestANeedlessPauseEndsThoughTheRollupNodeIsDown`, `TestNoPauseEndsUnderAnotherAgentsRebuild` | `TestConductorsThatWerePausedInMidHandoverGetTheChainBack`, `TestAPauseThatComesLateIsUndone` | The same handover. The new leader must finish the rebuild, and the conductors must resume. |
| `TestOneNodesOtherBlockDoesNotMakeAReplicaGiveUp`, `TestAStandbyStartsTheBatcherIfItMustImportTheReplacement` | none | No agent reads other nodes' blocks from the status. The batcher starts with the sequencer, whatever a standby can build. |
| `TestABatcherThatNeverHadTheBlockGoesOn` | `TestTheBlockIsWithheldUntilItIsReplaced` | `unsent` is gone. The withholding is checked as before. So `TestABlockThatWasSentStays…` lost its case of an earlier rebuild with no `obey.batcher`. |
| `TestANodeThatStaysPutIsFoundOutAndADryRunEndsTheStop` | `…AndACancelEndsTheStop` | The same, by the record. |
| `TestADeadConductorSpoilsNoLaterPauseOrRebuild`, with two conductors | with three, and no restart of the agent | The record closes once most have resumed. It also demands that the dead one is resumed. |
| `TestAReplicaKeepsABlockWhoseBatchIsOnItsWay`, the `TestAStandby…` tests, `TestASavedOrderIsFinishedOnlyIfItStillHolds` | the same names | A standby may now rebuild its own node once the wait is over. Belay's scripted block is the one that the node imports. |
| e2e: agents with only `obey`; the taps that matched `engine_newPayload` anywhere | agents with `engine.listen`; taps that match the method | Such a file is refused now. The faults and demands are the same. `engine_exchangeCapabilities` names those methods in its parameters. |
| `meridian/strict`'s stock node had made-up headers | real ones | The agent checks a header's hash. |

### Agents' words, halts and settings

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestABlockThatTheBatcherGotElsewhereIsNotCalledUnsent` (marked); the stories, and the tests of `verdict`, `agentlink` and `holdback`, of an agent's word and its saved height; their planted defects; the simulation's agents and their two faults | `TestRollback_NoAgentsWordUndoesABlockThatTheBatcherGotElsewhere` | The word is gone. The new story has an agent that still gives it, and demands retry and then the right outcome. The simulation's agents did nothing else. |
| `TestTheProxyOpensWhenNoBlockLasts` | `TestTheStatusSaysWhenNoBlockLasts` | It demanded a lapse of the hold. The same flapping now releases nothing, and the batcher goes on once a block lasts. |
| `TestStockRollups`: one batcher is never stopped | Both are stopped once | No agent knows that its batcher never had a block. |
| `TestAPoolThatCannotHearItsAgentObeysAHalt`, `TestTheFailsafeOutlastsRepliesThatAreLost` (marked) | `TestAPoolGetsMessagesOnlyWhileItsBlocksPassThroughTheAgent` | On go-ethereum, a pool that hears nothing seals no message after a halt, and one that has only the filter gets none. |
| `TestNoImpostorOrdersARebuildOverPlainHTTP` (marked), `…OverHTTPS` | `TestTheAgentRefusesABadFile`, `TestAnAgentBelievesOnlyItsOwnAuthoritysValidators`, `TestInitWritesNoAgentThatWouldTakeOrdersOverPlainHTTP` | Plain HTTP off loopback is refused, and another authority is not believed. |
| The saved clusters' stories | The same, without `data/log/origin` | 12f1ce31 would take the unpacked folders for copies. |
| `TestWhichClocksMayClearANewFailsafe`; a fresh `false` over HTTP in `TestOPStackClientIsServed`, `TestHalt_AFailsafeThatWasSetAgain…`, the transcript and the audit | The same calls demand the refusal, and then lift the halt by its number. | No token's time counts any more. The marked test of `late-failsafe-call` passes unchanged. |
| `TestAccess_EachActIsRecorded…`: one voter lists the credential | Two do | One that most voters lack is refused. |
| `test/e2e`: settlement moved only when told, with old timestamps, and a childless rival gave a notice | Settlement builds each second, sequencers are marked, and each rival gets a child. The set-up waits until every node is read, and not for a clean status. | The notices and levels demanded are the same. `TestRealNodeRewindsByWayOfASibling` now judges every round, however long its sibling stood. |

### Meridian

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| Meridian's judge held a notice against the falls of an abandon that came up to a second after it | A notice is judged without any later abandon's falls | `no-rebuild-for-an-abandon` still binds every later notice. It is also stricter: such a fall excused a false notice just before it. Both have a pair of stories in `judge/chaos_test.go`. |
| The judge let no block come back on a chain that was abandoned at any later time | Only from the abandon's notice on | Before then the promise's own rule for blocks that come back applies. A pair of stories tests it. |
| Meridian drew each plain log's address, users and data anew | They follow from the log's index, but for the last 8 bytes | Every payload and every transaction's hash is still distinct (`TestNoTwoLogsHaveTheSamePayload`, `TestEveryTransactionIsListedByAHashOfItsOwn`), and sizes are the same. Narrower in one way: the same users appear in every block. Belay does not look at users. |
| The judge knew a log by a tag of its origin and payload hash | By 4 bytes of the log's data. A forged message's tag changes only if its bytes did. | `TestChecksHaveTheWorkloadsMix` now also demands that the judge would call a message true exactly if its claim is. Each run's go-ethereum rebuild compares every sampled log's tag and claim. |
| Scene `conflict-followed` posted the rival 300 ms after settlement's last block | It posts it in settlement's own slot | The old one broke the premise of a least gap. Settlement's next block is still about 12 s away. It passes under the old and the new rules, in 1.1 s. |
| Scene `members` took two of three disks about 25 ms after a halt | A second after | The halt was sometimes only on those two, and Belay was right to refuse. The same faults follow. |
| Scene `exposure` rolled back, built one rival and stood still | The rival gets a child at once | It demands the same exact notice. With no child the blocks fall in two notices, and it read only the first. **It no longer shows `childless-rival`,** which `features-N` still does. *Checked:* as it says. |
| Scene `upgrade` gave the earlier release's `init` the flag `--no-archive` | Only if that `init` has it | No release has the flag, so the scene could not start. Its faults and demands are the same. *Checked:* as it says. |

### After the second reading

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| The simulation told a derived chain to drop any posted block that might wait for a dead chain | Not one that was reported cross-safe, and that its nodes call finalized | ****This narrows the world.**** No rollup leaves a finalized block. Seed 4821000000231 did, and the judge blamed Belay. |
| `TestAfterACrashBesideADeadVoterStatusNamesTheWayOut`, and the marked story of `second-crash`: a process is killed | Its note in memory goes too, as in a reboot | A plain crash now needs no operator, which a new story demands. The reboot has the old demands. |
| The 200 usual seeds had to show ten times a chain that shows a dropped branch, and builds nothing | 20 further seeds with only that fault must | The 200 gave 6 and 9 once notices waited for a child. They still draw the fault, and must do so ten times. No second model has read this change. |
| Scene `control` posted in a block of settlement that came out of turn, and its low head came 1.3 s after a block | It posts in a slot, and the low head comes 0.5 s after a block. `low-head-out-of-turn` has the old case. | **The old case is now a marked late notice.** It took 10.74 s whenever that block shared a timestamp, which is `settlement-overdue`. The new scene always shares one. |
| `TestAConductorThatMissedThePauseIsNoSignOfAResume` | `TestAConductorThatMissedThePauseHoldsUpNoStart` | Only the name changed. |
| `TestAVoterThatCrashesBesideADeadOneIsServedAgain` (marked) | `TestAVoterThatRebootsBesideADeadOneIsServedAgain` (marked), `TestAProcessThatCrashesBesideDeadVotersIsServedAgain` | The first has the same body. The second demands service after a crash with no reboot. |
| The cases with meaningless timestamps of `TestNode_AFrozenOneInvalidatesNoConsumerOfARebuiltLog` and `TestTakeover_AnOldVoterSaysNothingValidAsItsNodeCatchesUp` (marked) | The first unmarked; `TestTakeover_NothingIsValidWhileSettlementsTimestampsAreMeaningless` | They demand retry, and the right answer once timestamps are true. The second posts no takeover, as nothing is valid even without one. |
| Stories' rollups had no block time | They have one of an hour. So has settlement in three stories (`settlesRarely`). | As before, their nodes never freeze. Nor are they ever stale, so only stories with their own block time test that rule. |
| The gate's model: a reorganization was due in 10 s | It may wait for a sign of life, if a validator started within a second of it | **Wider on time.** |
| The simulation: no excuse for a sole voter | `sole-voter` also excuses a cluster of any size while its voters change | **Wider on time,** by one block of settlement. |
| The simulation's new faults of trailing | None begins while two machines' clocks, or with a sole voter any one, are over 1 s slow | **Narrower than the premise of 2 s.** Setting a clock also corrects earlier readings, and every simulated crash is a reboot. |
| The simulation: a false declaration drew two chains, perhaps the same | It draws two distinct ones | Two draws in five made no fault. |
| The simulation's rollup nodes named a block's first batch, if its second was in settlement's head | They name the second | The first no longer counted, so every node lied. |
| `meridian/strict`'s stock node called its posted block finalized | It has no finalized block | **Narrower.** `TestANodeThatHasFinalizedABlockGetsNoZeroHash` has a node with one. |

### Slow clocks, and the phase of timed tests

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| Scenes of `meridian/strict`, paced stories and the fake clock began at any fraction of a second | At a fixed one | **This narrows the world,** as timestamps are whole seconds. The phases that are late have marked tests of their own. |
| Scene `left-posted-12s` left its block 1.8 s before settlement's next, and failed one run in five | It leaves 3 s before. `left-posted-late-in-slot` has the old case. | **The old case is now a marked late notice,** `settlement-overdue`. It must still give no wrong answer, and a notice within 15 s. |
| Scene `conflict-followed` lost its block out of turn | `conflict-followed-out-of-turn` (marked) has it again | It is the old scene. |
| Scene `control` had its low head 0.5 s after a block of settlement | 1.3 s after, as at 12f1ce31 | Its batch still comes in a slot. |
| Scene `members` slept for a second after its halt | It waits until the third voter shows the halt | It no longer depends on the machine's speed. |
| Meridian gave each call of `admin_abandonChain` 2 s | 4 s | No promise times that call. With 2 s for slow clocks it takes up to 2 s and the lag of a node, so in chaos seed 100003 every try was cut short. |
| The floods of `make floods` had two blocks of settlement a second, which shared timestamps | One on each second. The limit of 2 s for a notice is the same. | **This narrows the world.** With 2 s for slow clocks, a notice took 2.0 to 2.2 s with no attack. That is `settlement-overdue`. |
| `TestLowHeadOnAnotherBranch`, `TestLowHead_AHeadSinksInManySteps` and `TestForgeryAmongDistantNodes` had blocks of settlement that shared timestamps | Settlement keeps its slots. The faults and the 10 s are the same. | **This narrows the world.** With 2 s for slow clocks they took 9.1 to 10.1 s, and 7.2 to 12.3 s, by phase. That is `settlement-overdue`, and `low-head-out-of-turn` is its marked test. |
| `TestSettlementIsQuickAndTooFarAway` had only a false `block_time` of 12 s | A marked case has the true 500 ms, with nodes 1.8 s away | It adds the late notice. At 1.2 s that was late in 10 runs of 20, which no mark can hold. |
| The gate's scripted tests rounded timestamps up | They add a second too, except in the tests of stale heads | They withhold only the evidence that each names, as before. Two new tests have the 2 s. The model keeps its seeds, and has a quarter as many more with slow clocks. |
| The audit's allowance for `settlement-overdue` wanted a block dated 1 s after the rollback | 2 s | **Wider on time,** by what the cure costs. No rule that forbids valid or invalid reads it. |
| The audit stopped every cascade's clock from an unmarked low head to its rival | It only starts that rollback's clock at the rival | Stricter. |
| The simulation began no trailing fault beside clocks over 1 s slow | Over 2 s | Stricter. |
| Meridian dated settlement's anchor at its launch, often 7 s before a first slot of 12 s | A whole slot before, at least | The premise is that settlement keeps its gap. The short one made half of all unannounced rollbacks wait for the next block, and broke `no-retry-for-a-spare-node` 5,000 times in `node-faults.yaml`. Scenes keep the blocks out of turn. |
| Meridian counted the 2 s of `no-retry-for-a-spare-node` from a rival's publication | From its child, unless a notice or an announcement came first | **Wider on time only.** Such a rival is only a doubt until then, whatever its nodes do. A pair of stories has both sides of the 2 s. |
| The simulation demanded that every settled block of a retired, dead chain be cross-safe | Not one that Belay never reported at any level | **Wider.** In two seeds the nodes died before Belay had read those posted blocks, and the operator then retired the chain. No rule that forbids a level changed. |
| The gate's model excused a late notice as `childless-rival` only if the chain's head was a sibling of the block itself | Also if the head is a sibling of an ancestor, while the sequencer's node is faulty | **Wider on time only.** Replicas on a sibling prove nothing of the blocks above it. `TestReplicasThatStayOnASiblingInvalidateNoBlockAboveIt` demands the notice once that node is as low. |

### Lost chains, skips and the store

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestRestoreHasANoticeThatWasToldByAVoterWhoseOwnWritesFail`, marked | The same, unmarked, and its twin for a halt | The same faults. It now also fails if the former notices cannot be read. |
| `TestALostChainThatIsAddedAsANewOneHasNoInvalidBlockFinalized`, marked, which added the chain and demanded invalid | The same name demands the refusal, then follows its advice, and demands invalid | The same faults. Nothing that is left can show the old anchor, so no cure could add the chain. The block is never finalized. |
| `TestMember_AVoterThatWentOnFromASnapshotIsNotRevivedOnItsFirstMachine`, marked | The same with an archive, unmarked. `TestMember_WithNoArchive…` is the old one, still marked. | Nothing is dropped. The two voters are killed one after the other, and not together. |
| `TestMember_MostVotersThatWereStartedAgainElsewhereConfirmNothingWhenTheyWake` demanded a start once one of two first processes was killed | It demands no halt until both are, then a halt, and no valid when both start again | The paused one could let the killed one revive, and they are a quorum. The faults are the same, with one more kill and two more starts. |
| The core's model refused a conflict's fall while its chain had any rivals | It allows the fall if every batch is known, and the lowest rivals are higher | It follows a changed rule. The demand that what was finalized is finalized again is unchanged, and is what failed. |
| The upgrade stories demanded that a voter logs the activation of the latest rules | They do unless the saved release had those rules | No saved release has them today, so every present case is unchanged. |
| Scene `restarts` demanded that a voter which crashes beside a dead one waits for a skip | It demands service within 5 s after the crash, and the wait and the skip after a reboot | The promise changed. Every old step is kept, with a reboot as its fault, and the crash is added. |

### The first batch of a rebuild

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| The rebuild's rigs, whose batchers never posted | They post the first new block at a flush. Tests that bring the old branch back first have settlement drop that batch. | The chain now waits for that batch. The faults and demands are the same. |
| `TestWhatAnOperatorHadStoppedStaysStopped`, `TestALostCallStartsNoBatcherWhoseStatusSaidThatItWasStopped`, `TestAStandbyStartsNoBatcherThatAnOperatorHadStopped`, `TestARecordThatAnOperatorClosesLeavesEveryProgramAsItIs` | the same names | With a stopped batcher the chain must wait, and say why. The same outcome is demanded once an operator has waived that, or has started the batcher. |
| `TestADeadBatcherKeepsNoConductorPaused` | the same name | The batcher dies after the first batch, and not before. Before it, the chain must wait. |
| The rig's `settle`, which waited out a silent agent's 5 s; e2e's lost host, after which the record had to close | An operator forgets that agent; the record may be `resuming`, with only that host left | Both still demand that the chain goes on, with the batcher running and the conductors resumed. The e2e round also demands the close once the host is back. |
| `TestARollupNodeThatIgnoresTheResetNeedsOnlyARestart` | `TestARollupNodeThatIgnoresTheResetIsRebuiltWithNoOperator`, `…MayAlsoBeRestarted` | The same fault, with no operator. The old branch must not come back. |
| `TestAnAgentGoesBackToPostedBlocks` waited 15 s for the agent | It waits as every other test does | No promise gives that time. The demand is the same. |
| `TestAnAgentThatIsStoppedBeforeAnyCallUndoesNoSoundBlock`, on one chain for each signal | Three chains share the places | The same 62 places, the same demands, and the same least count. |
| `TestARecordThatARestoreHasLostIsPutBack` let a restored open record cause no call | It allows a start of the batcher and a resume of the conductors | It still allows no stop. Another agent may have stopped those since the restore. |
| In `make rebuild-faults`, a fake op-node published a block once its node had it, even if it had been deposed meanwhile | It publishes first, and only while it leads, as with a conductor | A paused leader published a rival on waking, which no agent can prevent. Each block now counts as sound sooner. |
| Those rounds restarted a node cleanly while a block could be on its way to it | They wait for that call | It is only the preparation for a kill. The node lost that block, and has no peers. |
| 17 steps | 18, with the flush | 360 rounds in place of 340. |

### The split, and the order of work

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| The log index's tests, in one package | The same, in `logindex`, `logindex/fill` and `logindex/archive` | Only their set-up changed. `TestABlockThatIsOnlyInMemoryIsWrittenOnceItFalls` now has a full disk refuse the block, where it planted one in memory. |
| `TestCheck_AMismatchIsRetryWhileTheOnlyTwoLiveValidatorsDiffer` demanded that a block whose hashings differ is finalized. | It demands that the block stays cross-safe, and that the status says why. | It has the same faults, and demands the same answers meanwhile and once the third voter is back. `TestDigest_FinalityAwaitsNoSecondHashingFromAChainWhoseNodesAreGone` has the final block with one hashing, through a restart. |
| `make scenes` kept its files on the disk. | They are in `/dev/shm`, if that has 8 GB free. | Each scene has the same faults, limits and judge. Only a stall of the machine's own disk, which the judge could not know of, is gone. |
| `TestWorkOfAnyKindIsHeldToItsClientsSlots/a key's, by a check` sent single checks. | It sends batches of two, with the same assertions. `TestAKeysSingleChecksWorkInOneSlot` sends the single ones. | A key's single checks now share one queue, so they fill one slot and not all. Both tests still demand that every other client is served. |

### A disk that stalls

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| The scenes and the timed stories kept their files on the disk | In memory, if `/dev/shm` has 8 GB free | **This narrows the world:** a sync costs nothing. No limit changed. [The machine's disk had stalled](bugs/a-stalled-disk-failed-six-scenes.md), which is a fault that their judges did not know of. The other stories and Meridian's runs still use the disk. |

### Races in two tests

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestAnnouncementCountsThoughItIsTakenBack`, in which A's filler blocks passed the last announced block, so that A1's return raced C1's refutation | The same story with A paused until C1 has fallen, and `TestAnnouncementCountsThoughANewBranchHasPassedItsLastBlock` | Every assertion stays. C1 must now fall though its source never builds, and A1 must be rolled back. The new story keeps the taller branch, where B1 must fall and A1 return. There C1, which was never cross-unsafe, may stand or fall ("Late consumers, and logs that reappear"): it stood in 13 of 34 runs under load, each time with A1 back and B1 invalid. |
| `TestStockRollups`, whose pools polled only once in each round of sealing | The same, with pools that also poll once a second, as op-reth's do | No assertion or limit has changed, and the pool still does not poll between the halt and the next block. Polls over 1.5 s apart keep the failsafe up for 30 more, as documented. With rounds of 2.2 s the old test fails, and the new one passes. |

### Least ages

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestAWorkloadWithALeastAgeIsRefusedAtOnce` | `TestAChainWithALeastAgeOutlivesARollbackTwoStepsAway` | Such a workload now runs, and is judged. |
| Meridian's rule that a check's answer is definite once its block has its level | On a route that may have an age, the block must be buried too | It is the same in a run with no age. With one, the new rule `route-age` forbids valid before that. |
| Meridian's time for a validator's return, which waited for valid | `too-young` ends it too | It is a figure and no verdict, and is the same in a run with no age. |
| Chaos seeds from 600000, and simulated seeds from 7400000 to 7499999 | They also draw ages | No test or list named one of them. All other seeds draw what they did. |

### More races in tests

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| A story's restart waits for two polls only of nodes that have no fault. | Of every node that serves its head. | Otherwise the chain's next block raced the first poll, and the validator rightly awaited another. |
| `TestOPStack_SyncStatusDoesNotGoBackWhileANodeIsSlow` expects two blocks' timestamps. | It expects the least of all three chains'. | They differ if a second ends while the blocks are built. |
| `TestASegmentMakesRoomOnlyIfItsObjectIsStillSound` expects a sound segment to go in one round of eviction. | It waits for it to go. A damaged one must stay, as before. | No single round is promised to evict. It failed once at a load average of 330, for a cause that was not traced. |
| `TestDoctorTestsEveryNodeAndTheInbox` counts settlement's blocks while it adds two a second. | Settlement adds none during that one command. | The count is the same. One more block could come before `doctor` looked. |
| `TestRoute_ALevelThatWasSetAndReplacedIsNotCalledRefused` replaces a level once its validator has paused. | It first waits until another validator shows the level. | The story says that somebody has seen it. A change that nobody was told of may appear later, and then rightly makes the second one stale. |
| `TestDiagnosis_APlainRollbackAccusesNoNode` (new) at first also demanded a trouble in the status after 4 s. | It demands only that no node is accused, in two cases. | **Not as strict as that draft.** With both chains paused the status has no trouble by then, and no promise says that it must. |

### Successors, and late notices in the simulation

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| The simulation's judge failed any late sending back | It counts one under `unproven-posted-block` while a chain on which the posted block rests is not served, and for 10 s after | The issue is listed, with a marked test. Such a run is not clean. |
| It failed any late notice for a block that was announced and posted | It counts one under `C-old-branch` if the batch is skipped, while the chain has announced every block on top, and for 10 s after | The same |
| It gave a sole voter one block of settlement | A refutation, or a recovery, also gets until 3 s after the block that follows the last judgment, for four blocks at most | The same, under `sole-voter` |
| `TestTwoLiarsThatTakeTurnsRefuteNothing` read settlement at each look | It has settlement read a second ahead | Its nodes return to the block, which now waits for settlement. That wait would hide the rule under test. The replies and outcomes are the same. |

### Checks and hashing in a burst

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestExpiriesGiveTheSoonestWaitAndKeepLittleRoom` | `TestEachWaitEndsOnceAndOnTimeHoweverItsPageIsShared` | The structure is gone. Each wait must still end within its slack, and now also just once, with all memory given back. A page's spare room is no longer bounded by its checks, but is charged to the client. |
| `TestKeptObservationsAreThoseOfThePlainRule`, as of 5 ms later | the same, as of the very time | It also has replies between looks, and holds every block that is said to stand to the plain rule. |
| `TestTheTableChangesNoAnswer`, whose table said which blocks stand | the same, and the test above | Both paths now share that, so the test above compares it with the plain rule. The walks are the same, and held checks go through their records. |
| `TestSupportIsNotReusedForAnotherStateOrForLong` | `TestSupportIsNotReusedForAnotherStateOrALaterQuestion` | It allows no time, where it allowed 5 ms. |
| `TestAHaltsManyChecksAreDecidedAgainOnlySeldomOrAtItsEnd`, with a backstop of 5 s | the same, with 30 s | The backstop is a setting of the design, and no promise. The resume must still wake them at once. |
| `TestChecksWaitOnlyAsFarAsTheirMemoryGoes`, with 5,000 checks | the same, with 50,000 | So many are now needed to fill the same memory. |
| `TestTheNextNodeIsAskedHoweverUsualASlowReplyLooks`, in which the reader slept between reads | The same name, in which the node's reply takes that time | The liar, its pace and the limit of 2 s are the same. A reader that is slow by itself now has a test that demands the opposite. |

### Stock calls and stock chains

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestOnlyWhatIsCertainIsDeclared`, with the node's `eth_getLogs` | `TestALinkIsTheHighestBlockThatAReceiptShows`, `TestNothingIsDeclaredIfItsSourceFallsMeanwhile`, `TestAReceiptOfAnotherBlockBearsOutNoLink` | Both old cases are kept, by receipts. The count of messages must now be zero, which says that it is unknown. *Checked:* as strict on links, with five more cases. |
| `TestAKeysSingleChecksAreDecidedTogetherAndEachGetsItsOwnAnswer` and `TestAKeysSingleChecksWorkInOneSlot` waited for a round for each call | They wait until each call is in the key's queue | Calls now share rounds. What the tests demand is unchanged. *Checked:* the earlier form is not in the history, so only the present one was read. Each caller must get its own answer. |
| `stock-peak.yaml` with agents: 1% of messages had their block's own timestamp, and nothing was declared | It seals through the agents, and has none of those | A stock pool cannot admit such a message. Without agents the workload is unchanged. The judge takes each such block as perhaps declared, with its true links. *Checked:* **another workload with `--agents`.** Without `engine_api` the file still runs, but its sequencers declare nothing and its agents seal nothing. Figures of the two do not compare. So the old file is back, and the new one is `stock-peak-sealed.yaml`. |
| `TestIsolationFromVastChecksByManyKeys`, marked `old-checks-flood` | The same, with no mark | Its limits are unchanged. It now passes at times (45 and 47 ms of 50; 53 with a patch), so a mark would fail. What is left is under E5. *Checked:* only the mark is gone. |
| `capacity.yaml` with one voter | Three voters | It is a benchmark. A sole voter polls for every check, so figures from before are not comparable. *Checked:* it judges nothing. |

### Agreed settings

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestEditsAtOnceAreAllKept` | `TestSettings_OfTwoAppliesAtOnceOneIsMadeAndTheOtherIsNotCalledDone` | No command edits a file. Two changes at once still lose neither silently. *Checked:* as strict, with ten rounds of two in place of one of sixteen. |
| `TestACommentStaysWithItsCredential`, `TestACommentStaysWithItsNode`, `TestANodeCanBeRemovedFromAListWithComments`, and the edit in `TestSecretsComeFromTheEnvironmentOrFilesAndAreNotWrittenBack` | none | They tested the editing of files, which is gone. *Checked:* no code edits a file. The last test still forbids a secret in what is marshalled. |
| `TestNodesAreAddedReplacedAndRemovedInTheFile`, and the `nodes` steps of `TestInitAndDoctorRecognizeADerivedChain` and `TestErrorsOfSetUpKeepAURLsSecrets` | `TestNodesAreAddedReplacedAndRemoved`, and the same steps | The same commands and outcomes, against a running validator. *Checked:* as strict, and a rollup node of another settlement must now be refused. |
| `TestAddingAChainThatTheFileNamesGivesTheFileTheClustersAnchor`, and the last step of `TestAnAnchorThatIsTooLowInTheFile…` and `…TooHighInTheFile…` | `TestAChainThatTheFileGivesAnotherAnchorIsNotAdded`, and a refusal first | No file is left with which its validator would not start. *Checked:* as strict. |
| `nodes add` and `chains add` in `TestWhatACommandSaysIsWrittenOutlastsALossOfPower` | `admins add` and `rotate` | Those are now the commands that write a file. *Checked:* as strict. |
| `TestASecretThatWasRotatedDoesNotComeBackWithANewVoter`, `TestAccess_ANewVoterWhoseFileHasARevokedCredentialIsRefused` | the first, and `…RefusesIt` | The voter may now join. The old secret is tried at it, and must fail. *Checked:* as strict on the secret. |
| `TestAddingACredentialSaysWhetherItsSecretIsNew`, `TestAnAdminSecretThatIsAlsoTheTakeoverSecretIsNotRotated`, `TestASecretThatRootAddsBelongsToTheValidatorsUser` | the same | They run a validator now. *Checked:* as strict. |
| The end of `TestAccess_AVoterThatWasDownForARevocationLearnsItAndKeepsIt` | the same | A credential that most files list again stays refused. *Checked:* the opposite demand, and the safer. |
| Waits for the ledger's note in `TestAccess_ACredentialThatWasRevokedSkipsNoVoter` and `…FoundsNoCluster` | waits for the listener | The stale voter no longer gets time to hear first. *Checked:* as strict. The first allows retry before the refusal, and never a success. |
| `TestRestore_ALostChainComesBackOnlyAsItWas`, `…ALostDerivedChainComesBack…`, `…AValidatorWhoseFileNamesAChain…`, `…AChainWithTwoAnchorsInTheNotes…` | the same | The restoring voter forgets the chain's nodes, so that the operator still adds it. `TestSettings_ARestoreAddsALaterChainAgain…` has the other case, as have `recoverWithTheNote` and the scene `restore-added-chain`. *Checked:* as strict. |
| `TestTakeover_AnAdminSecretThatWasRotatedStopsNoCluster` | the same | Its rightful heir has the present admin secret. *Checked:* as strict, and it gains a takeover that must work. |
| `nodes replace` at each validator, in the scene `replace-node` and in e2e | an edit of each file, and one command | The scene's validators each have a URL of their own. The same node takes over at the same moment. *Checked:* as strict on the validators, which must now take the frozen node. **The strict check no longer runs `belay nodes`.** Only the tests of the commands and e2e do. |

### Joining, and a stale list of voters

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestRestoreTakesEffectThoughItsVotersWereRemovedWhileTheyWereDown` | The same, with the first voter's note of the voters deleted; and `TestRestoreWaitsForAVoterThatHasRemovedTheOthersAndTakesEffectOnceItsLogIsMoved` | With its note, that voter cannot tell this from a stale list, so the old test demands what the cure of A8-stale-list gives up. The new one has the same faults. It demands that the restored cluster does not serve beside that voter, that the status names the way out, and that the restore then takes effect. **It is less strict in one way:** that voter may say valid meanwhile, from the latest log. *Checked:* undone below. The test is as at 12f1ce31. |
| `TestRestore_ADiskFromBeforeARestoreWaitsForTheVotersThatItTakesForRemoved` | The same, with the note deleted before the restored cluster first starts | Only the set-up changed. The old disk is put back beside the new note, and the assertion is the same. *Checked:* undone below. It is the test of 12f1ce31 with one more fault. |
| `TestMember_AStaleListOfVotersIsNamedAndAnEditNeedsNoRestart` | `TestMember_AStaleListOfVotersStopsAStartOnlyIfTheMemoryFilesAreLost` | It demands the start with no edit, and then, with the note lost, the same advice and the same edit as before. *Checked:* as strict. |
| `TestABootstrapGoesOnOnceADeadFormerVoterIsTakenOutOfTheConfigurations`, `TestGrowFromOneVoterAndShrinkUnderLoadAndEditTheConfiguration`, `TestAVoterOnADiskFromWhenItWasAloneWaitsForThoseOfItsConfiguration` | The same, with the note lost | The assertions are the same. Each has a twin that keeps the note and edits nothing. *Checked:* as strict. The second is as at 12f1ce31. |
| `TestGrowFromOneVoterAndShrinkUnderLoad`, marked | The same, unmarked | It waits for the voter to serve, as it did before it was marked, in place of a sleep of 6 s. *Checked:* undone below. |
| `TestMember_ADeadVoterIsShutOutThoughItsReplacementFailsHalfway`, and the story of a crash in mid-removal | The same, with no edit of the files | Stricter. *Checked:* stricter. |
| `TestTheCommandsNameTheEditThatARemovalNeeds` | `TestTwoCommandsReplaceALostVoterAndANewAuthorityTakesOver` | A removal needs no edit. The new test kills and starts every voter with none. *Checked:* as strict. |
| `TestCertificatesAreRenewedAndTakenUpWithNoRestart` | The same, with `ca-key.pem` deleted from the voters | They would otherwise renew their own. *Checked:* as strict. |
| The full restart in `TestAnEmptyDiskFindsTheClusterThoughEveryVoterOfItsFileHasGone` | The same, with two voters' files listing themselves beside the removed voter, as an invited voter's does; and `TestAListThatNamesNoPresentVoterIsWaitedForUntilItIsEdited` | The assertions are the same. The old set-up demanded a start from lists that name no present voter. That cannot be told from a restore that left those voters out, where the start gives a wrong answer: `TestRestore_AVoterThatIsLeftOutDoesNotGoOnBesideThoseThatItHadRemoved`. *Checked:* 12f1ce31 had no such test. The narrower set-up is the known issue A8-stale-list. |
| `TestGrowFromOneVoterAndShrinkUnderLoad`, unmarked | The same, marked `A8-stale-list` and as it was at a8bceb42 | Its file names only a removed voter, so it demands that same start. This undoes join's row for it. The issue is open again only for a list that names no present voter. *Checked:* it is as at 12f1ce31, mark and all. |
| The two restore stories at the top of this table | As they were before them, and the second goes on with the old note put back | A sole voter now excuses nobody, so those two rows are undone. The story that was less strict is now `TestRestoreWaitsForVotersThatHaveRemovedItsOwnAndTakesEffectOnceTheirLogsAreMoved`, with two voters left. It replaces none. *Checked:* both are at least as strict as at 12f1ce31. |

### Three tests that failed by chance

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| e2e's sequencer took its new block for the node's latest, and failed if the agent refused that head | It names the block by its hash, and allows the refusal once the node has left that block | An agent may replace an invalid block at once. *Checked:* a refusal of a block that stays the head still fails, and each test still demands what becomes of its blocks. |
| `TestDigest_ACircleThatOnlyTheLastPieceOfADigestClosesIsFound`, among the stories | The same body, in `make backlog` | The race detector took 48 of its 60 s. *Checked:* the same demands. **CI now plays it with no race detector and no audits,** and only on 16 cores or more. `make stories` still has the audits. |
| The TypeScript test "with no retry budget…" had mock timers | It starts real timers that never fire | The same demands, and still no hedge. [The mocks failed the whole file at times](trying-ages-and-streams.md#a-test-that-failed-by-chance). |

### What a second model found unlisted

The rows above accounted for all but two of the 130 names of 12f1ce31's Go tests that were then gone. [More went later.](#the-names-that-were-not-spelled-out) No test of the TypeScript client is gone, and no failed seed.

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestAFolderThatIsInUseOrOfALaterReleaseIsRefused` | none | The batcher's proxy keeps no folder. The agent's other folder has the same two demands in `obey_test.go`. |
| `TestDerived_AConsumerWithOnlyTagsRisesAndFallsWithItsSource` | `TestDerived_AConsumerRisesAndFallsWithItsSource` | It has a rollup node, as tags post nothing. |
| The strict check's operator wrote `archive` into each file | It gives `belay init` the store's flags, or `--no-archive` | The same store and demands. |

The rest of the change to `meridian/strict` is in the rows for its scenes, and is as they say. Its new row for P76 is what the contract now promises.

### Found by shaking

[The causes](shaking-the-tests.md). No assertion, limit, workload or seed has changed. One model wrote the first five changes, and another read them, and found them as strict.

| Test | Change | Why it is as strict |
|---|---|---|
| `TestTheAgentSurvivesItsCrashAtEachStep` | Each call is judged by the number that it drew, and the wait takes that step or a later one. | The agent still dies at each of 17 steps, and must reach each. No call after that step takes effect. |
| `TestCrashWhileSavingACheckpoint`, and the other tests with that child | The child serves all its test methods at once. | Only the start differs. |
| `TestDiagnosis_AWayOutOfBurstsOfMisplacedBatches` | It gives the command that it saw, and does not look again. | The block must still fall by that command, and the advice must end. |
| `TestOPStack_SyncStatusDoesNotGoBackWhileANodeIsSlow` | Two more cases, in which the validator has read only A's batches. | The old cases are as they were. |
| 38 waits for a call to succeed | `succeeds` prints the last error. | The condition and the time are the same. |
| The scenes in `scenes.go` | Each sleep ends at a due time, and the chains build at due times. | The times are the same. A step that comes late now shortens the sleep after it, and no longer delays all the rest. |
| `TestDerived_NodesThatHaveStoppedDerivingPostAndFinalizeNothing` | A and settlement build while A1 becomes cross-unsafe. | The stall, the reorganization and the demands come after that, as before. |
| `TestTakeoverOutwaitsAClusterWhoseSettlementNodeHasFrozen` | Settlement builds until its node freezes. | The old voter's last block is no older at the freeze. The test still notices the guard "frozen nodes get no time". |
| `TestConcurrentChecksTravelTogetherAndGetTheirOwnAnswers` | Its client has a sequencer's key. | Each check must still get its own answer, in as few requests. The client gathers checks alike with a key and without. |
| `TestREADME` | It types `yes` if `belay init` asks whether to void blocks, as the page now says. | The cluster must still be made, pass `doctor`, and become ready. |
| `TestChangesOfMembersAndARollingRestartKeepEveryPromise` | It signals a validator by a handle, and fails if there is none. | The signal and the moment are the same. |
| `TestRestore_ARecoveryThatWasOvertakenLosesNoLaterHalt` | The old cluster takes a first halt before the recovered voter starts. | The later halt, the faults and the demands stay, and both halts must last. Of three planted defects, the old and the new story each noticed the same one. A recovery beside a cluster that has acknowledged nothing is in the protocol's `parted_test.go`. |
| Five tests of `internal/raftlog` that add a voter | They first wait until the leader hears the reader. | Any other refusal fails them, as before. |
| `TestClosingHalfOfAConnectionGetsNobodyMoreSlots` | A request that was shed with 503 counts as having come. | Exactly one may be at work, as before. |
| `TestAnAuditOfOnePageDoesNotCountForTheWholeBlock` | It calls the audit's step itself, and does not wait out the rest that follows. | The suspects' queue, the list of audited blocks and the repair are the same. |
| `TestALostValidatorIsLeftAndItsLoadShared` | Each try makes 100 checks, and not one. | The shares that it demands, and its time, are the same. |
| `TestOldHistoryIsCheckedFromARealStore` | A validator's metrics must show a page that it read from the store for a check. Before, some old check had to take 30 ms. | Any slow moment met the old demand. The new one also takes a sequencer's check, and one in the first second. *No second model has checked this.* |

### The simulation names a stale list

Seed 52 came to remove a voter, and stop every voter before the operator had edited the files. The cluster then waits, which is the known issue `A8-stale-list`. [With no archive, two histories look alike there.](bugs/snapshots-after-a-restore.md)
**The judge is wider:** such a run is counted under that issue, and is not clean. A validator must say that it waits for just that voter, and that its disk has removed it. The operator then edits the files as it says, and the cluster must recover in time.
Another model found that sound, and asked for the issue's own conditions too: no archive, and a file with every present voter. The simulation's files always have those.

### The names that were not spelled out

Of the Go tests of 12f1ce31, 174 names are gone at cf3234a8. The rows above gave 88 of them only in part, or by their file. A model that wrote none of those changes has compared each of the 88 with what took its place.
It did not compare the other 86, nor the helpers of a test whose own body is the same.

**Three demands were missing from the replacements, and are back:**

| Old | Now | What no replacement had |
|---|---|---|
| `TestAnAgentAndTheSequencersNodeAloneUndoNothing` | `TestTheSequencersNodeAloneUndoesNothing` | The sequencer's node shows a made-up block, against two replicas. That block now gets a child too. |
| `TestRollback_ABlockThatMayHaveBeenSentWaitsForSettlement` | `TestRollback_BesideAnAgentANoticeWaitsForSettlement` | Beside an agent, the notice comes once settlement is read. The replacement had only a block that was posted. Its case of a dead agent is not back. |
| `TestSyncedTagsPostNothingAfterAnOutageOfTheirNode`, `TestSyncedTagsPostNothingDaysLater` (marked) | `TestASyncPostsNothingHoweverLongItIsUnwatched` | A sync in an hour's outage of the node, and a start two days after one. |

**48 were renamed,** nearly all for the words *fell* and *astray*:

| Old | New | What else differs in its body |
|---|---|---|
| `TestAChainIsSentBackOnlyIfItIsAstrayLater` | `TestAChainIsSentBackOnlyIfItIsOffBranchLater` | Nothing. |
| `TestAConflictFellsAConsumerOnlyOnceItIsKnownToHaveOutlastedIt` | `TestAConflictInvalidatesAConsumerOnlyOnceItIsKnownToHaveOutlastedIt` | Only a message differs. |
| `TestADoubtEndsWithItsCauseAndFellsNothing` | `TestADoubtEndsWithItsCauseAndInvalidatesNothing` | Only a message differs. |
| `TestALowHeadFellsNoBlockThatItsRollupNodeMayYetCallSafe` | `TestALowHeadInvalidatesNoBlockThatItsRollupNodeMayYetCallSafe` | It also demands a wait while the node may have read only part of a block of settlement. |
| `TestAProofFellsNoConsumerThatCameAfterSettlementWasLastRead` | `TestAProofInvalidatesNoConsumerThatCameAfterSettlementWasLastRead` | The rival has a child. |
| `TestAProofFellsNoConsumerThatCameAfterTheChainWasLastHeard` | `TestAProofInvalidatesNoConsumerThatCameAfterTheChainWasLastHeard` | The rival has a child. |
| `TestAProofFellsNoConsumerThatCameJustAfterTheChainWasLastHeard` | `TestAProofInvalidatesNoConsumerThatCameJustAfterTheChainWasLastHeard` | The rival has a child. |
| `TestAProofFellsNoConsumerThatCameWhileItsLastNodeTrailed` | `TestAProofInvalidatesNoConsumerThatCameWhileItsLastNodeTrailed` | The rival has a child. |
| `TestARollbackFellsNoConsumerThatCameJustAfterTheBatch` | `TestARollbackInvalidatesNoConsumerThatCameJustAfterTheBatch` | The rival has a child. |
| `TestAbandon_AnOldDisksAbandonFellsNoConsumerUntilSettlementIsReadAgain` | `TestAbandon_AnOldDisksAbandonInvalidatesNoConsumerUntilSettlementIsReadAgain` | A wait prints its last error. |
| `TestAbandon_ForceFellsNoPostedBlockThatWasNotRead` | `TestAbandon_ForceInvalidatesNoPostedBlockThatWasNotRead` | Nothing. |
| `TestAnAbandonFellsNoWaiterOfARestoredDerivedChainThatIsBelowItsGoal` | `TestAnAbandonInvalidatesNoWaiterOfARestoredDerivedChainThatIsBelowItsGoal` | Nothing. |
| `TestAnAbandonedChainsLostBatchFellsNoConsumerThatCameAfterItsReturn` | `TestAnAbandonedChainsLostBatchInvalidatesNoConsumerThatCameAfterItsReturn` | Nothing. |
| `TestAnAnchorThatIsTooLowInTheFileFellsNoFinalizedBlock` | `TestAnAnchorThatIsTooLowInTheFileUndoesNoFinalizedBlock` | It was marked. See [restores](#restores). |
| `TestAnUnsureLinkFellsABlockOnlyIfItsSourceIsGoneBeforeItsDigestAndItsBatch` | `TestAnUnsureLinkInvalidatesABlockOnlyIfItsSourceIsGoneBeforeItsDigestAndItsBatch` | Nothing. |
| `TestAnnouncementFellsNothingOnceItsLastBlockHasAChild` | `TestAnnouncementInvalidatesNothingOnceItsLastBlockHasAChild` | Nothing. |
| `TestAnnouncementFellsThoseOfItsBlocksThatAreUnposted` | `TestAnnouncementInvalidatesThoseOfItsBlocksThatAreUnposted` | The announcement covers the empty blocks too. |
| `TestAnnouncement_AFalseWordFellsNoBlockWhoseBatchWasRead` | `TestAnnouncement_AFalseWordInvalidatesNoBlockWhoseBatchWasRead` | Nothing. |
| `TestCascade_AConsumerOfAChainThatHasLongBeenAstrayFalls` | `TestCascade_AConsumerOfAChainThatHasLongBeenOffBranchFalls` | Its source goes on building. |
| `TestCascade_NoConsumerFallsWithABlockThatWasOnlyAstray` | `TestCascade_NoConsumerFallsWithABlockThatWasOnlyOffBranch` | Nothing. |
| `TestConflict_WhatAChainBuiltWhileAstrayCountsOnceTheBatchIsDropped` | `TestConflict_WhatAChainBuiltWhileOffBranchCountsOnceTheBatchIsDropped` | Nothing. |
| `TestDeclarationOfADraftWithAReappearedLogFellsNothing` | `TestDeclarationOfADraftWithAReappearedLogInvalidatesNothing` | Nothing. |
| `TestDeclarationOfAnUnreadBlockWhoseLogReappearedFellsNothing` | `TestDeclarationOfAnUnreadBlockWhoseLogReappearedInvalidatesNothing` | Nothing. |
| `TestDeclarationThatCameEarlyFellsItsBlock` | `TestDeclarationThatCameEarlyInvalidatesItsBlock` | Nothing. |
| `TestDeclaration_AFalseDeclarationFellsNothingIfItsSourcesRollbackIsTakenBack` | `TestDeclaration_AFalseDeclarationInvalidatesNothingIfItsSourcesRollbackIsTakenBack` | Nothing. |
| `TestDerived_AForcedAbandonFellsNoConsumerOfABlockThatTheNodesCallSafe` | `TestDerived_AForcedAbandonInvalidatesNoConsumerOfABlockThatTheNodesCallSafe` | Nothing. |
| `TestDigest_AFaultyValidatorThatAloneHearsTheChainsFellsOnlyAForgery` | `TestDigest_AFaultyValidatorThatAloneHearsTheChainsInvalidatesOnlyAForgery` | See [the tests' chains](#the-tests-chains). |
| `TestDigest_AMisreadMessageFellsNoBlockThoughItsSourceIsAbandoned` | `TestDigest_AMisreadMessageInvalidatesNoBlockThoughItsSourceIsAbandoned` | Nothing. |
| `TestDigest_AMisreadTimestampFellsNoSoundBlock` | `TestDigest_AMisreadTimestampInvalidatesNoSoundBlock` | Nothing. |
| `TestDigest_ASpoiledFingerprintFellsNoBlockThoughItsChainIsAbandoned` | `TestDigest_ASpoiledFingerprintInvalidatesNoBlockThoughItsChainIsAbandoned` | The flip is `log-hash`. |
| `TestDigest_AValidatorThatFlipsBitsFellsNoSoundBlock` | `TestDigest_AValidatorThatFlipsBitsInvalidatesNoSoundBlock` | The flip is `log-hash`, and the forged log is in a new block. |
| `TestDigest_TimestampThatIsMisreadInABlockKnownOnlyFromItsBatchFellsNothing` | `TestDigest_TimestampThatIsMisreadInABlockKnownOnlyFromItsBatchInvalidatesNothing` | Its chains count seconds, as before. |
| `TestDigest_TimestampThatIsMisreadInTheOldestIndexedBlockFellsNothing` | `TestDigest_TimestampThatIsMisreadInTheOldestIndexedBlockInvalidatesNothing` | See [two hashings](#two-hashings). |
| `TestDisk_LogsThatNobodyHasCostNoLevelAndFellNoBlock` | `TestDisk_LogsThatNobodyHasCostNoLevelAndInvalidateNoBlock` | A wait prints its last error. |
| `TestLowHeadUnderABatchThatIsReadLateFellsNoBlockAboveThat` | `TestLowHeadUnderABatchThatIsReadLateInvalidatesNoBlockAboveThat` | Nothing. |
| `TestNode_AFrozenOneFellsNoConsumerOfARebuiltLog` | `TestNode_AFrozenOneInvalidatesNoConsumerOfARebuiltLog` | Its marked case now passes. See [after the second reading](#after-the-second-reading). |
| `TestNodesThatAreAstrayShowALogAbsentOnlyIfTheyMove` | `TestNodesThatAreOffBranchShowALogAbsentOnlyIfTheyMove` | Nothing. |
| `TestOnlyAFalseWordFellsAPostedBlockAndOnlyIfItsBatchIsUnread` | `TestOnlyAFalseWordInvalidatesAPostedBlockAndOnlyIfItsBatchIsUnread` | Nothing. |
| `TestRestore_ANodeThatIsBackOnTheBackupsBranchFellsNoFinalizedBlock` | `TestRestore_ANodeThatIsBackOnTheBackupsBranchInvalidatesNoFinalizedBlock` | Nothing. |
| `TestRestore_AValidatorStartsTellsAndStopsThoughItsArchiveHangs` | `TestRestore_AValidatorTellsAndStopsThoughItsArchiveHangs` | **The start now waits for the store.** See [restores](#restores). |
| `TestRollbackFellsNoConsumerThatCameAfterTheBatch` | `TestRollbackInvalidatesNoConsumerThatCameAfterTheBatch` | Nothing. |
| `TestRollbackFellsNoConsumerThatCameAfterTheBatchAndIsReadLate` | `TestRollbackInvalidatesNoConsumerThatCameAfterTheBatchAndIsReadLate` | Nothing. |
| `TestSettlement_AConsumerOfABranchAstrayFallsThoughTheSourceNeverObeys` | `TestSettlement_AConsumerOfABranchOffBranchFallsThoughTheSourceNeverObeys` | Nothing. |
| `TestSettlement_NodesThatAnswerInTurnFellNoPostedBlock` | `TestSettlement_NodesThatAnswerInTurnInvalidateNoPostedBlock` | Nothing. |
| `TestTakeoverFromBeforeARestoreThatSkippedSettlementIsHarmless` | `TestTakeoverFromBeforeARestoreThatTriedToSkipSettlementIsHarmless` | Nothing. |
| `TestTakeoverOfAnotherMachineFromBeforeARestoreThatSkippedSettlementIsHarmless` | `TestTakeoverOfAnotherMachineFromBeforeARestoreThatTriedToSkipSettlementIsHarmless` | Its mark is gone. |
| `TestUpgrade_NoRetirementByTheOldRulesFellsTheConsumerOfASafeBlock` | `TestUpgrade_NoRetirementByTheOldRulesInvalidatesTheConsumerOfASafeBlock` | Nothing. |
| `TestWhatSettlementHadLongAgoFellsNothing` | `TestWhatSettlementHadLongAgoInvalidatesNothing` | The rival has a child. |

**The other 36:**

| Old | New | Why it is as strict, or where it is not |
|---|---|---|
| `TestANewAnchorsReadingAsksForSourcesSideBySide`, `TestANewAnchorsReadingBeginsAgainAfterAForkAboveItsPlace`, `TestANewAnchorsReadingBeginsAgainOnAnotherBranch`, `TestANewAnchorsReadingKeepsItsPlaceAfterANodesError`, `TestANewAnchorsReadingKeepsNoPlaceFromANodeThatWasBehind` | none | They tested the reading behind `--new-anchor`, which is deleted. Only their names were read. |
| `TestADerivedChainsNewAnchorWaitsForItsNodeToReachSettlement`, `TestANewAnchorBelowSoundHistoryKeepsItFinalized`, `TestANewAnchorIsRefusedBelowABlockThatWouldFall`, `TestANewAnchorIsRefusedWhileItsNodeIsBehind` | `TestALostChainIsRefusedThoughEveryNodeIsBehind`, `TestARestoredClusterTakesANewChainAndRefutesAStrangersMessageOnceItHasMovedOn` | Each refusal is now unconditional. **A lost chain with no note can no longer be added,** however sound its history. |
| `TestBlocksThatBecameFinalUnwatchedArePostedInTime` | `TestDerived_BlocksThatBecameFinalUnwatchedAreFinalizedAtOnce` | It was marked. The same outage, with a rollup node. |
| `TestAWatchedSyncToAnIdleChainsHeadPostsNothing`, `TestOnlySettlementShowsThatAnUnwatchedLeapIsADayOld`, `TestSyncedTagsPostNothingAfterARestart`, `TestSyncedTagsPostNothingThoughOneIsReadFirst`, `TestSyncedTagsPostNothingWhileTheValidatorCatchesUp`, `TestTagsThatAnExecutionLayerSyncHasSetPostNothing` | `TestDerived_ASyncPostsNothing`, `TestACreditStopsBelowTheFirstBlockThatItsNodeHasNoRecordOf` | A sync posts nothing, watched or not. What they demanded once tags had moved, or a day had passed, is given up with tags. No two tags are read apart any more. |
| `TestAClockThatStoodStillUnseenShowsNothingUnposted` | `TestAClockThatStoodStillShowsNothingUnposted` | It was marked. The same demand, with a peer and with none. |
| `TestASequencerThatWasOvertakenStaysStoppedWhileBelayIsDown` | `TestASequencerThatWasOvertakenStaysStopped` | Its second case has the same fault and demand. |
| `TestNoImpostorOrdersARebuildOverHTTPS` | `TestAnAgentBelievesOnlyItsOwnAuthoritysValidators` | It asks the agent's client for the gate, where the old one ran the whole agent. Orders come by no other way. |
| `TestTakeover_StopsAnHeirThatSkippedTheWithdrawalOfItsSecret` | `TestTakeover_ARestoreFromBeforeASecretWasReplacedHeedsTheNewOne` | It was marked. The skip is refused, and the heir must stop as before. |
| `TestABlockIsUnsentOnlyIfItIsHigherAndLater`, `TestABlockWaitsForItsHeightToBeSavedButNotForEver`, `TestALateConsumerIsRefutedAtOnceOnlyByAWordFromAfterItWasSeen`, `TestAProcessIsBelievedOnlyAboveTheHeightAtWhichItWasMet`, `TestAReleasesHeightOpens`, `TestARestartDoesNotEndTheDistrustOfAFalseSoleSource`, `TestARestartedAgentNeverCallsASentBlockUnsent`, `TestAnAgentThatTheBatcherBypassesLosesItsWord`, `TestAnAgentsWordEndsNoAnnouncementOfAPostedBlockWhileSettlementIsUnread`, `TestAnAgentsWordShortensNoWaitUnlessItIsProof`, `TestAnUnsentBlockFallsAsSoonAsItsAgentHasSpoken`, `TestNoPollHidesThatTheBatcherHasAnotherSource`, `TestRollback_AnAgentThatHasLostItsFileFellsNoBlockFromBeforeItsStart`, `TestRollback_AnAgentsWordFellsNoBlockThatTheSequencersNodeHas`, `TestRollback_AnAgentsWordFellsUnsentBlocksAndTheirLateConsumers`, `TestThereIsNoWordUnlessTheAgentIsTheSoleSource` | `TestRollback_NoAgentsWordUndoesABlockThatTheBatcherGotElsewhere` | Each said when an agent's word `unsent` counts, or tested the height that it saved for that. No word counts now. **The quick notices that three of them demanded are given up.** |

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
| 15 stories and 9 tests of `verdict` in which a late or withdrawn announcement did nothing, or the nodes had to bear it out; `TestOnlyAConsumerThatCameBeforeAnAnnouncementFallsWithIt` | `TestAnnouncementCountsThoughItIsTakenBack`, `TestAnnouncementInvalidatesNothingOnceItsLastBlockHasAChild`, `verdict/announcement_test.go`, `TestAConsumerThatCameBeforeAnAnnouncementsNoticeFallsWithIt` | An announcement binds, even if it is taken back. |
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
| `TestDigest_AMisreadTimestampInvalidatesNoSoundBlock` wanted an alarm. | It wants the consumer to rise. | A flipped bit spoils nothing that is for ever. |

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
| `TestNoChangeToAPeersAnswerGivesAnotherPage` took its sound answer from a filler with no chain. | The filler has the chain. Every assertion is the same. | [No page is given](bugs/served-before-its-witness.md) of a chain that has yet to be added. |
| The stories' `confirm` gave `votersStopped`, and posted nothing. So did the simulation's operator, and `TestSettings_WhatNobodyRemembersWaitsForTheOperatorsWord`. | They post the takeover if the refusal asks for it. Every demand is the same. | [Stopped voters could boot again](bugs/old-voters-boot-again.md). |
| Six stories confirmed an heir with no takeover, and went on with the old voter, or with a rival: `TestRestore_AConfirmationListsWhatTheOldVotersAcknowledgedSince`, `…NamingACopyLosesNothingOfALaterBackupOfItsCluster`, `…ADrillSpoilsNothingOfTheRealClustersCopy`, `…ADrillsCopyIsNotTakenInPlaceOfALaterBackup`, `…AClusterThatWasTakenOverIsNoRivalThoughItWroteLast` and `TestTakeoverStopsAClusterThoughItsRestoreWasBehindOnSettlement`. | The heir's machine is a clone of the old voter's, so it is still confirmed with none. The demands are the same, except that in the first the old voter now says that a restore has given it up. | The same. |
| `TestArchive_ObjectsFromARestoredCopyOfTheClusterProveNothing` restored its copy without `--drill`. | With it. The copy writes the same objects, and every demand is the same. | A confirmation without it now gives up the cluster that shares its bucket. |
| The three rows above had cost strictness. | *Tightened:* `…AConfirmationListsWhatTheOldVotersAcknowledgedSince` also deletes the mark, and demands the refusal by the later copy. `…ADrillSpoilsNothing…` demands the real cluster's halt, and has a case with no mark. `…ProveNothing` has a case without `--drill`, whose mark is dropped. `TestTakeover_ARestoreOnAnOldVotersMachineNeedsNone` confirms with no takeover. | Still narrower: those heirs are today's, and only lack the mark, as 12f1ce31's do. `…ProveNothing` has no case in which the real cluster is given up. In every other story, `confirm` still posts a takeover that is asked for needlessly. |
| `TestRestore_WithNoArchiveSnapshotsOfEveryVoterAndItsFileLoseNoHalt` was marked as a known bug. | *Tightened:* it must pass, and also with the restore on a voter that had remained. | [It is cured](bugs/snapshots-after-a-restore.md). |
| `TestOnlyRevocationsAreRememberedThroughARestoreByAnEarlierRelease` (new) called the memory with two states. | It merges the settings of two states. Its four cases and its demands are the same, with one more case. | [The rule has moved](bugs/credential-back-at-a-second-upgrade.md) into the merge. |
| The proxy of `TestConductorsBehindOneProxyAreToldApart` redirected each call. | It passes each call on. Every demand is the same. | [No client follows a redirect](bugs/proxies-and-redirects.md). |
