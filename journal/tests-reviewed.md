# Reviews of the tests

The first two are from before baa0000, [the next](#every-change-since-baa0000) go up to de916af3, and [the last](#the-changes-since-de916af3) covers what has changed since. [The list of replaced tests](tests-replaced.md) has the verdicts in between.

## A separate model's review

A model that made none of the changes read these, up to 36bcdee: the tests that were changed or deleted since aadf8e7, and the rules and allowances of the judge, the audit, the simulation,
the gate's model and the core's properties. Not read: most of how the judge and the audit work out the truth, the core's model and scripts apart from their latest changes, and `spec/`.

No property sets a history aside, and the slack that an earlier review had found is gone. Each reproduction of a wrong answer, stall or flood is a test here or has a replacement; those that are timed
run only in `make floods`. Of 32 stories that were run against aadf8e7, 29 fail by their defect. One is older than that, and passes. The stories of restores fail there for want of `--yes`, so they were run again without that flag, and without their list of voids.
In `TestRestoreDoesNotUndo…` a finalized block then gets the notice `invalid-message`. In `TestRestore_FollowRebuildsMisses…` notice 1 is used twice, and the chain is never told. `TestRestore_AReplayFromABackup…` fails only by showing a lower finalized head:
given 8 s, aadf8e7 guesses its seven histories right. The guess goes wrong in `TestConflict_ASecondBatchUndoesNoSettledBlock…`, where a settled block is rolled back.

| Where | What was too wide, and is now narrowed |
|---|---|
| The simulation | One chain's trailing excused an `invalid` about any chain. A dead node earned a frozen one's four block times, and so did a consumer's nodes. |
| | Every cascade's clock stopped without settlement. A late consumer waited for its source's next block. A forced abandon could take any posted block. |
| | Its test no longer demanded a bootstrap. |
| | Its clock counted only an unbroken stretch, stopped during any fault of any validator, and began again for a whole chain when blocks returned. |
| | A rollback that was taken back could stand after its blocks were posted. A reorganization that posted the same batches again was given a moment without them. |
| The judge | A posted block could be called rolled back for 2 s, though settlement was in reach. A chain that never had the posted block earned the wait for settlement's next. |
| The gate's model | Four of its gaps excused more than their argument covers. Two hid real breaches: [a false conflict, and a late refutation](nodes.md#how-it-is-checked). |
| The agreed log's simulation | No disk was lost unless another held its promise. Durability has no such premise. 300 seeds pass without it. |
| | The voters changed only while all had a log, and a disk was spared if a pending list of voters needed it. 800 seeds pass without either. |
| The front door | A test of probes from many addresses had been deleted, and its bug had returned: a sequencer took 5 s to connect, and not 5 ms. Both are mended. |

## A second one

Another model, which had made none of the changes either, read every change to a test or a judge from 36bcdee to 5749a27, and [the promises](../docs/guarantees/promises.md) sentence by sentence. They also read, whole, the simulation's judge, how Meridian's judge and
the audit work out the truth, the core's model, and `spec/changing_voters.pml`. Not read: the judge's rules on halts, statuses and floods and its model of the network, `spec/returning_voter.pml`, and most tests that were only added.

The edits to the digester's tests change no assertion, and those to the audit make it stricter or are [listed](tests-replaced.md#in-the-audit-since-aadf8e7). The restores' property leaves out only backups whose notices a chain has since gone back on,
which takes an earlier restore. With the loss of every disk at its old weight, 150 seeds of the log's simulation pass, so the new weight hides no failure there.

| Where | What was too wide, and is now narrowed |
|---|---|
| The simulation | No clock ran in a life of under 15 s. Now only its last 5 s are left out, which is what a proof may take. |
| | A low head was timed afresh whenever any validator was down. Now a validator must have restarted, and either the clock have stopped or all have restarted together. |
| | A conflict whose batch was dropped could name displaced blocks that were built since. A consumer of a block that an astray chain still showed had no clock. |
| All but the audit | A chain that never took a posted block earned the wait for settlement's next. The promises give none, so it is left only where settlement is slow, and two worlds look alike. |
| The judge | That wait also let a check stay valid, where the promises say retry. |
| The gate's model | A sequencer's node that stayed low excused a refutation, though enough healthy nodes showed the new block. |
| The promises | That third wait had been written into them, and five of their sentences had been left out. |

What remains wider than the promises:

- **[What no design can do.](gate.md#what-no-design-can-do)** The review agrees wherever frozen or unwatched nodes look like healthy ones for all of the 10 s.
- **Choices, and so breaches,** which the simulation and the gate's model allow. A wait of 1 s would spare a block that was just posted, and one that was built after its conflicting batch was dropped.
  With blocks of 5 to 7 s, a sign of life would come in time. A misplaced batch may displace sound blocks if its header takes 0.5 s, where the promises leave 10 s.
- **[The open failures](failures-at-baa0000.md)** are breaches too. The review's own changes to the judges were checked by nobody else, but for one correction.
- **The simulation** counts a validator as rejoined from its first answer, and leaves the 15 s to the judge and the audit. It gives the wait for settlement to every message from a chain that is astray, even one that names a block below the fork.
  A rival that ends a low head which was timed afresh gets a whole 10 s. While settlement is out of reach, a batch that a reorganization posts again counts as not seen. The promises permit that reading, but do not force it.

## Every change since baa0000

A model that had made none of them read every line that was changed or removed between baa0000 and 400eac2 in a test, a judge, a model, a workload or `spec/`.
They also held each test that was added meanwhile against its first version, and those of the other models' reviews against the reviews' own.
Of the scripts that plant defects they read only the changed lines, and of the strict check only its marks. No workload file has changed.

**Every change is as strict, but for those in the last two tables.** The verdicts of [the list](tests-replaced.md#since-baa0000) stand.

### Two late edits to the core's model

Both were held against the contract, and not against the core.

| The model | Verdict |
|---|---|
| Drops an announcement whose first block is posted. | **Right,** and what it did at baa0000. An announcement "does nothing if they are posted". If only some are, either reading is allowed. The rest then "fall as usual": at once if the sequencer's node has left them, and otherwise at the first rival. |
| Refuses a declaration that comes after its source's rollback, if the consumer is newer than that rollback's moment. | **Right for a true declaration.** The source may have returned before the consumer came. Then "new ones stand", and a notice would be true of no one moment. The block cannot rise meanwhile, as that takes a digest, and it falls as a late consumer if the source stays away. |
| The same, for a false declaration. | **Short of the letter:** "if a declared source falls before Belay has the block's digest or batch, the block is invalid, even if the declaration was false". Such a block stands, as did one at baa0000 whose declared source had fallen already. It consumed nothing that fell, so no answer about a message is wrong. That became the bug [D-false-declaration](bugs/d-false-declaration.md). |

The refused declaration's other links go with it. A true one of those then fells the block by its digest, in a further notice.

### What was made stricter

| Test | It had become weaker | Now |
|---|---|---|
| `TestALeadersDiskThatSlowsUnderLoadStallsNoCheck` | eecd6e6 cut its load from 10 s to 3, with no record. The stall that it looks for had taken 6.7 s. | 10 s again. |
| `TestAnnouncementCountsThoughItsBatchWasDroppedUnseen` | Retry passed it. | It also demands the fall, within 10 s. |
| `TestAbandon_NoChainIsAbandonedBeforeSettlementIsSeenToMove` | It deletes the note of moves, so nothing tried an abandon after a restart that keeps one. | `TestAbandon_NoChainIsAbandonedByAnOldNoteOfSettlementsMoves` does. |
| Meridian's judge, for a paused validator | No pair of histories bounded what it allows a late `valid`. | "a validator that was paused may say valid late only if the nodes trail when it wakes" |
| `TestDiagnosis_AClusterThatCatchesUpAfterARestoreDoesNotAccuseAChainsNodes` | b25fcc8 gave it one node, as it failed with three. | Three again, and [the bug is cured](bugs/d9-wrong-reports.md). |
| `TestSimulation` | Any number of seeds could meet a listed bug. | At most 10 of the 200. |
| `TestTheGateAgreesWithItsModel` | So could any number of histories. | At most 7 of the 48 may meet any one. |

### What is weaker, and why it cannot be as strict

| Change | Why |
|---|---|
| Eight tests that passed at baa0000 are marked as open bugs: the two of A8-stale-list, `TestSettlement_OneSettlementBlockIsNeverServed`, `TestRollback_ASlowChainsReturnIsReportedAfterARestart`, and four of the gate's unit tests. | They demand what they did. Belay passed them by acting on a guess, and now waits. Only a cure can take the marks off. |
| The gate's model puts lateness down to open bugs, some of which would have failed it at baa0000. Its clock also stops for a block whose batch was seen, while nobody reaches settlement. | The same. The promises let a block count as unposted then only if its batch has not been seen. |
| Two unit tests give a rival 4.2 s and not 2, and Meridian gives an abandon 2 s and not 1. | The old limits can be kept only by the false notices B1 to B4. No promise gives them. |
| The model's low head has the lag of settlement's healthy nodes. The judges allow a consumer in between, and one whose source's batch was dropped in time. The clock stops after a restore. | A sentence of the promises gives each, so a stricter judge would fail right answers. |
| The simulation lets a posted block fall if all who read its batch are dead or cut off. | The validators that are left get the same replies as if there were no batch, and must then report within 10 s. Such a seed is not clean, so it counts against the bound above. |
| The audit allows halts' numbers a leap for each start of a validator. | One start beside a stall of another voter rightly makes all stop, and the audit cannot see that. `TestNotice_RestartsThatLoseNothingLeaveNoGap` holds the narrow rule. |
| `TestChaos` passes a run that meets only B13-held-notice, with no sign of a hold. | A history does not show a record that is held. At baa0000 the judge passed the same notices unnamed. |
| `disks-retired-chain` waits for its 4,000 blocks to be read. | Its old speed was no demand but a race, and no promise gives one. |
| `TestBatch_OneNodesHeaderShowsThatABatchIsOffByOne` has no limit of its own on time. | It needs none. The old limit kept the header within the second after which a batch was believed. That is now 7 s, and the story fails by a false notice if the silent node costs that long. |
| `TestDigest_ASlowStoreDelaysNoForgerysNotice` and `TestDigest_ABlockBeyondAFullQueueFallsWithItsSource` run without the race detector. | With it they time the detector. Both are newer than baa0000. |
| The property of restores, and the core's model, leave out A-reprieve-waits and B13-restore. | They are open bugs, each with a marked test. At baa0000 the property had no dead chain at all. |

### What is weaker, and could be mended

| Change | What it takes |
|---|---|
| `scripts/simulated-defects.sh` finds four more defects only by a named test. | Faults that aim at them, in the simulation. |

### Changes that had no record, and are as strict

- `TestNothingIsListedByAFrozenSettlement` became the story `TestRestoreStopsAtAFrozenSettlement`.
- Two stories of a dead chain's logs were joined in `TestArchive_NewDisksAndNewVotersCopyTheLogsOfAChainThatIsDeadAndNotAbandoned`.
- `TestReport_ABlockIsNeverReportedFallenWithoutItsNotice` has twenty voids on three voters, where it had four rollbacks on one.
- `TestYesVoidsNoBlockThatMayHaveBeenFinalized` interrupts its validator, where it killed it. That folder is then deleted.
- An attack on an announcement that was taken back lost its case in which one voter does not hear the chain. That case was run once more, and passes.

## The changes after 400eac2

The same reader read these, and ran none but their own. Tests that were only added were not read.

| Change | Verdict |
|---|---|
| `TestAConflictHidesNoRollbackThatALowHeadShows` wants the notice of a rollback, where it wanted that of a conflict. | ***Weaker* than the promises.** Its batch is a true rival, so the node is below the settled head, where a low head shows nothing. The same blocks fall, and rightly. But the cause should be `settlement-conflict`, and A is told to rebuild below its posted block. It cannot be as strict: if the batch were off by one the replies would be the same, and [the conflict's notice would be false](bugs/b6-off-by-one-batch.md). |
| Five stories end a node's lag by the clock, and one begins a hang by it. | As strict. The spans are the same, and no longer grow when a story wakes late. |
| `TestRestoreShowsNoLowerFinalizedHeadWhateverSettlementsNodeSaidFirst` heals a node's tag before its head. | As strict. It loses only an instant in which the lone node moved and lied, which is outside the promises. |
| `TestDiagnosis_ARestoredClusterDoesNotAccuseSettlementsNodes` waits for 4 s with no stall, and `TestNode_AValidatorThatRestartsKnowsWhenTheNodesLastMoved` for its note. | As strict. Each waits for what its sleep stood for. |
| Three stories are `heavy`. Tests claim their loopback addresses. A test's chain adds a block in one step. | As strict. No assertion, limit or load has changed. |
| The tests of `cmd/belay`, and one story, read the first halt's number, where they took it for 1. | As strict, but for that number, which no promise gives. They still want each next halt to be one higher. |
| `TestAMoveFromBaa0000ServesNoOtherNoticeUnderAnOldNumber` is gone. | Stricter. The same log must now serve all its notices, and so must four more. |
| `TestADeadChainsCrossSafeBlockIsFinalizedThoughItsBatchHasAReprievedBlock` gives B a rival, and the property of restores leaves out less. | Stricter. What is still open has a marked test of its own. |
| `TestAChainThatGoesBackToManyAnnouncedBlocksIsFollowedInTime` | Stricter: 10 s and not 20, and the blocks may not return early. |
| `TestABlockWhoseBatchHasBeenReadIsNotRolledBack` no longer takes a peer's word from an outage. | As strict. That way of passing the word is gone, and the other has its assertions. |
| `TestANoticeCountsTheMessagesOfABlockThatWasNotYetRead` | As strict, and still marked. The strict check has one more rule on counts, and has kept the others. |
| The gate's model puts less down to C-idle-source and C-slow-chain, and bounds how often each bug is met. | Stricter. |
| The simulation draws `recover`. A batch's reader is lost only if it lacked a quorum, and not if its records were held. | Stricter there. But that is now counted from a block's first proposed fall, which is wider if that came long before the notice. Such a seed is still not clean. |
| The core's model has the new rules for restores, counts, doubts and lapses, and must still agree exactly. | As strict, but it copies the core, and is no second opinion. It also takes the core's word that a record had no news, before it reviews announcements. The property of restores rests on neither. |
| `TestNodesThatStandOnTheRivalOfAFinalBlockSendNoChainBackAgain` lost a case, and a wait of 3 s, when its cure was narrowed. | *Weaker.* Both still pass, so they are back. |
| `TestMember_ADivergedReplicaFallsSilentAndTheOthersGoOn` spoils the state after the record of the network, and not after the first record. | As strict. Only the staging differs. |

## A second reader, up to 23e13bd

A model that made none of these changes read them: all since 91bc0b2, and those since 400eac2 that had no verdict, or only that of the model which made them.

| Change | Verdict |
|---|---|
| `TestAttackLateALowHeadBesideADistantReader` became `TestRollbackDoesNotWaitForAReaderThatIsTooFarAwayToHaveAQuorum`. | ***Weaker.*** The old one wanted a low head's notice in 10 s. The new one wants a rival's in 20 s, so it shows only that the wait ends. No test now times a low head beside a distant reader. The old one was run once more, and passed all three of its rounds. It is not back, as a stall of a second would fail it. |
| The first reader's own: the seven of [What was made stricter](#what-was-made-stricter), and the cases that they put back. | Stricter, each. The gate's model lost their bound on all bugs together, and keeps one for each bug. That is still more than it had at 400eac2. |
| Those of [the tests that failed now and then](bugs/e-tests-that-failed-now-and-then.md#tests-that-were-replaced), and the model's line for a reorganization below a reprieved block. | As strict. The verdicts above stand, and that line has a test of its own. |
| `TestNode_AnEndpointThatTurnsIntoAnotherChainIsSilent` has a poll fail first. | The same assertions, in the harder case. It no longer tries a node whose first failure is the wrong chain. |
| `TestBatchThatADeadVoterHadReadDoesNotCountForABlockThatWasBuiltSince` also goes on if B1 is not vouched for. It and its sibling wait until both voters have the sighting. | As strict. Only the staging differs, and the same notice is due. |
| `TestAnAnnouncementFallsThoughEachValidatorHearsItsChainOnlyInTurn` holds for 0.6 s and not 0.4, and so lasts 9 s and not 8. | Stricter. The gate has the same four chances, and it fails without its cure. |
| The core's model refuses a held refutation whose named block has been announced, or whose source is abandoned. | Right, and as strict: the core must refuse just where the model does. |
| The model draws the consequences again when a chain catches up. | As strict. It must still agree exactly, but it copies the core's order, and so is no second opinion of that. |
| The script `nodes/two-announcements-are-built-upon` became `TestAnnouncementsThatAreBuiltUponAtOnceEndAtOnce`. | Stricter. The script pinned a needless wait. The model now reviews announcements after every record, and no longer takes the core's word on news for that. |
| The model's `goneInBackup`: a source that the backup held rolled back does not doom its consumer until the links count again. | Right. The old rule could fell a sound block. A source that is invalid, or falls after the restore, dooms as before, and scripts pin both sides. |
| The model gives links back only on a record with news. | **Safe, though it takes the core's word on news.** The block returns undigested. A check of its log is then retry at every level, and nothing above it can rise. Its digest, or a consumer's, is news, and `finish` gives links back before it promotes. So a doomed block is live for one more record, and is never valid. |
| The strict check has more scenes and rules. | Stricter. None of its old rules changed. |

## The testing models of the cures, since 23e13bd

Each testing model of a set of cures also judged the tests that it had changed. All were as strict, or stricter, but for these.

| Change | Verdict |
|---|---|
| The first story of the sync status | *Weaker* than the script that found the bug. It was replaced by that script, and again demands the code for retry. |
| The model's count of an empty block that an abandon drops | *Weaker:* it was bent to the core. The core was mended, and the model put back. |
| The property of restores, and three scripts, with the cure of missed rivals | *Weaker.* [They were mended](bugs/a-a-restore-asked-about-false-rivals.md), and the next testing model found them stricter. |
| `TestCascade_AConsumerStandsIfItsLogComesAfterAnUnreadBlockWasDropped` | It did not stage the other world, and now does. |
| A dead chain's archived segment may make room; 64 declared blocks may wait, and not 16; an added chain gets 5 s to be heard, and not 1; the audit wants its made-up declaration acknowledged only before its flood | Each is looser, as its cure meant it to be. |
| Two cases of `TestAnUnsureLinkInvalidatesABlockOnlyIf…`, which could not fail | Stricter now. |

`TestAnnouncement_ReplicasThatAreLeftAmongAnnouncedBlocksHoldUpNoLateConsumerForLong` was marked as expected to fail when [its cure was undone](bugs/b-built-on-an-announced-block.md).

## A third reader, up to 107ba43

A model that made none of these changes read:

- all that changed since baa0000 in Meridian's judge, the audit, the simulation (but for its build), the gate's model, `spec/`, the workloads and the `Makefile`;
- the strict check's old rules against their first version, and its new rules;
- each change to an existing test since 23e13bd, and what was taken out of newer ones, commit by commit;
- every test that is marked as an open bug, and the tests of the other models' reviews against the reviews' own.

Not read: the core's model and the unit tests before 23e13bd, the helpers of the reviews' tests, the staging of most of the strict check's scenes and of Meridian's faults, and most tests that were only added.
They ran only the tests that they changed, and nobody else has checked those changes.

**No judge or model is looser than is recorded above, or in [the list](tests-replaced.md#since-baa0000).** Each test that has gone since baa0000 is accounted for in the journal.
The later changes to the property of restores and to `TestAnUnsureLinkInvalidatesABlockOnlyIf…` are stricter.

A mark passes if its words are anywhere in the test's output. So it could take a wrong answer for a late one, or hide a second failure. These were mended, and showed no new bug.

| Test | What it let pass | Now |
|---|---|---|
| The two of C-slow-chain named `…OnlyIfNoneCouldComeInTime` | A false notice in their cases with quick blocks, beside the bug's own failure | Those cases come first, and end the test. |
| Those of C17 and E5 | `invalid` for a final log. E5's took it for a quick answer. | Only retry, or the right answer. |
| One of C-idle-source, and those of C-lost-logs and C-frozen-return | A block that must fall, and had become cross-unsafe | It may only wait. |
| Those of A21 and C-many-forged-batches | A sound block, in A21 a finalized one, that was made invalid | It may only wait. |
| One of C-announce-ignored | An announcement that was acknowledged, and did nothing | The call must fail. |
| One of A-crowded-out | Any write that found no room, even in the staging | Only the write that it is about. |
| `TestARollbackIsReportedThoughSettlementIsHeardOnlyTwoHopsAway` and `TestNoFalseNoticeIfTheVoterThatHearsAChainIsFarAway`, which have no mark | A run whose faults never took effect. The first also passed any broken promise but the cascade. | The faults must take effect, and every promise hold. |

What is still weak:

- The simulation lets a falsely declared block fall, and never demands it. Only the core's model and the stories hold Belay to that promise, and the model copies the core's rules for it.
- The strict check's upheavals are in no automatic run. Most of what they flagged was [matched to right outcomes by a script](test-runs-to-de916af3.md#upheavals). Its scenes do not demand an exact count of lost messages.
- `TestAbandonThatTookEffectIsNotRefusedThoughItsChainReturnsAtOnce` passes any error but one refusal and a wrong number, so on a busy machine it may show nothing.
- With under 16 cores `make test` runs no timed attack and no scene, and so does not try their marks.

## The changes since 107ba43

Each was read by a model that had not made it.

| Test | Change | Verdict |
|---|---|---|
| The true half of `TestWithTheSequencersNodeDeadItsReplicasNextBlock…` | It is now [expected to fail](bugs/b-late-announcement-unmarked.md). | The same steps and limits. It trades a late notice for a false one, and says so. |
| `TestExpiryFollowsEachChainsFinalTime`; the set-up of `TestArchive_ChecksWithAKeyReachANodeAtASetRate` | Logs [expire by the chain that is furthest behind](bugs/a-expiry-outran-a-consumer.md). | As strict. The second still fails if the ration is removed. |
| `TestNotice_ARebuildStaysOwedThoughAFurtherBatchLands`; `opstack.txt` | They pinned wrong answers. | As strict. |
| `TestArchivedBlocksThatAPeerFailsToSend…`; `TestABlockThatTheDiskRefused…` | The first demanded a timer that lost data. The second is refused by a full disk. | As strict, but the second no longer showed that the budget bounds a chain. That hid a bug, since mended. |
| The excuses for C-restart, in the simulation and the gate's model | Narrowed. | Stricter. But only a third of the model's restarts now lose their notes, where all did, and its 48 histories in CI do not notice if notes are ignored. Two direct tests do. |
| The core's model; `TestAConfirmationNeedsTheWordOfEveryMember` | Lost retirements, and readers. | As strict, and stricter. The model's check that times never fall does not span a restore. |
| `TestRestore_RecoverSaysWhatToDoAboutAProxyThatHoldsConnectionsOpen`; `TestDrills/refusals` | The first closes both proxies. The second lets a first start finish. | As strict. |
| The strict check | Two scenes and three rules more. | No rule, limit or seed has changed. |
| The marks of open bugs, and two of Meridian's tests | Tightened, as above. | Sound. |
| Three tests of the index's room, `awaitArchive`, two tests of history, and `TestArchive_AnEmptyValidatorChecksOldMessagesFromTheArchive` | Their set-up keeps within one budget, and history is not done while its head is unread. | As strict. They caught six planted defects. |

## The changes since de916af3

A model that had written none of them read the whole difference of every test that de916af3 had, of the four judges and of the two naive models, against the contract. [The replacements](tests-replaced.md#since-de916af3) are listed apart.
Of the 1,805 tests, 77 names are gone, and the lists of replaced tests covered each. No existing workload, seed or bound of a promise was changed. All is as strict as the contract, but for what follows.

### What was made stricter

| Where | It allowed | Now |
|---|---|---|
| The simulation, widened after seed 11 failed | An abandon could fell a consumer whose source's batch lay behind a misnumbered one that nobody could read. | Taken back. That source is posted, so the notice was false. The core now spares such a block, and `TestAbandon_ABlockWaitsForAnAbandonedChainsBatchBehindAMisnumberedOne` failed without that. |
| All four judges | A late consumer's clock waited for a further block, even if its source had already built a rival. | It starts at the consumer's publication. |
| The simulation and the strict check | A return to an *invalid* branch stopped the clock, as one to a rolled-back branch does. | It does not. |
| `TestLowHeadUnderAMisnumberedBatch…` | It demanded that a real rollback go untold for 12 s. | It demands the notice in 10 s, and is marked C-dead-rival. |
| Two forgeries that a cure leaves standing | They had no known issue. | C-lost-logs and C-old-header, with marked tests |
| A deleted test of lost retirements | Its case of a chain that is added before the confirmation had no replacement. | `TestOPStack_SyncStatusDoesNotGoBackThoughAChainIsAddedBeforeTheConfirmation` |
| `docs/guarantees/promises.md` | A disk held a notice only once it held the seal, and a forced abandon could need settlement. The contract says neither. | Both sentences are gone. The second is the known issue C-abandon-after-restart. |

The reviewing model made these changes. The model that wrote the judges read the core's cure, and nobody else has read the rest.
After them, 300 simulated seeds had no violation, the core agreed with its model in 15,000 histories, and four scenes and the short audit passed.

### The simulation's two loose excuses

Both are gone. A restored cluster that waits for a dead chain's logs must give advice within 20 s. That chain is then brought back, and all must recover in 20 s more.
After a restore, the cascade's clock starts when the nodes have served every head, or sooner if Belay says that it has caught up.

### What is weaker, and stays so

- **A break after a low head was seen** leaves only a doubt. The contract asks for that only if the break came between the two heads. Three tests of `verdict` follow the code, and the judges count it as C-restart.
- **The gate's model** takes any branch that was left for a doubt, as the gate does. It leaves an announcement's sound child to the core's model.
- **No bytes are pinned for what this release writes,** but for one fingerprint. Its own data must be saved when it is released.
- **The audit** accepts any outcome of an announcement, and stages none that is partly posted. The simulation judges the outcomes, and stories stage that case.
- **Meridian's judge and the strict check** take an outage of half a second for a break that may have lasted one, as they record no polls.
- **The core and the log's protocol** are tested without the race detector. They start no goroutine.

### Changes that had no record, and are sound

| Change | Why it stands |
|---|---|
| After a restore, the simulation forgets that a dead chain's posted block had been voided since the backup. | That chain could not obey, and the promise presumes that it did. |
| Its chains stop consuming from a dead one, once a block has been voided for want of its logs. | Each such block rightly waits for a void, so a seed would never end. |
| Its operator stops a voter with a later log for `restore`, as for `recover`. | A restore takes the latest copy. |
| It counts a notice that waits behind an unread batch as C-dead-rival. | The seed is not clean, and has 10 s from when the header is served. |
| The audit lets the void of a posted block that no node serves replace nothing. | Without its header, that block has displaced nothing. |
| `TestAQuestionOutwaitsAFullQueue` waits until its queue stays full. | Only its set-up changed. |

### Late changes, which are sound

| Change | Why it stands |
|---|---|
| The simulation lets a block fall beside a sibling or an old branch, if the sequencer's node has stayed on its ancestor for 8 s. | That is the exception for a low head, whatever the truth. |
| It counts a lateness as C-dead-rival even after the rival was voided. | The seed is not clean, and has 10 s from the void. |
| After a restore, it also forgets a void of a dead chain's unposted block. | The backup lacks it, and that chain could not obey. |
| With settlement unreached, it takes a batch for unseen if that was first read after both the notice's moment and its last proposal. | The notice is true of that moment. |
| The strict check's nodes answer through `chaintest`. | No scene or bound changed. It now shares its fake node with the stories, and still shares no rule. |

### What was not read

The tests that are new were read only where they replace one, or were changed after they were added. Nor were the simulation's stand-ins, the simulator's roles, its report of its own lateness, or the wire's transcripts.
The guards and mutants were compared by name, and not run. The strict check's five new operator's scenes were not read, nor the changes to `chaintest`. The review ends at 252b0497.

Two later changes were read by a model that wrote neither, and accepted. The simulation's `settlementLostDuring` asks whether settlement was unreached at any time in one state of the chains, which is the promise's "one moment".
The story of a damaged object now waits until the disks have the whole segment, and then asks for three of its blocks in place of one.
