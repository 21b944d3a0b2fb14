# Bugs found

These were found up to baa0000. Each later one has a file of its own, named `bug-…`. `make test` fails if a test that is named here disappears.

"Seed N, R rounds" means `bin/meridian chaos --seed N --rounds R`.

## In Belay, by fault runs

| What broke | The cause | Reproduced by |
|---|---|---|
| For 20 s validators went on answering, and said that they were ready, though no halt or rollback could be committed. | Voters that had left etcd for a refounding still confirmed reads from memory. | Seed 1203, 3 rounds; `TestAVoterThatHasLeftTheLogCountsForNothingAndForgetsNothing` |
| A log of a settled block was called invalid, and its consumers fell. Displaced logs stayed valid while settlement was unheard. | A chain's node was taken as the only witness of an unposted block, which a batch can displace. | `make audit AUDIT='-only "which are then consumed"'` |
| Two sound voters stopped for a refounding that they did not need, and a cascade took 42 s. | A voter that woke from a pause counted the pause as time spent failing to elect a leader. | Seed 1049, 3 rounds; `TestAPauseIsNotTakenForAFailureToElect` |
| After a partition between the only two live voters healed, there was no leader for up to 10 s. | etcd 3.7.4 never installs the timeouts of its raft streams, so they slept on in TCP's back-off. | A workload that kills one voter, and cuts the other two apart for 7 s; `TestTheLastTwoVotersElectALeaderAsSoonAsTheirPartitionHeals` |
| A voter crashed while refounding, and the others waited for it. | Inferred: damage to etcd's page headers or bookkeeping got past the audit of its database. | `go test ./internal/raftlog -run TestRefoundingFromDamagedPageHeaders` at d5541dd; gone with etcd |
| Raft panicked in a refounding voter: "requested index is unavailable due to compaction". | Belay started the election while etcd was finishing its replay. | Seen once in some thousands of restarts; no test forces it |
| On an operator's etcd, a validator could miss the first entry and never catch up. | The entry was appended before the log's first checkpoint. | `go test ./internal/raftlog -run TestRestoreIntoAnOperatorsEtcd` at d5541dd; gone with etcd |
| A refounding failed over and over on a damaged database that had passed the audit. | Inferred: a damaged length in a value that the audit did not read. | `go test ./internal/raftlog -run KillsAndWrongDisks/3 -rounds 150 -seed 41`, depending on timing at d5541dd; gone with etcd |
| One validator whose settlement node lagged gave a storm of reorganization notices: 10 in a second. | Any lower head was taken for a fall, though that node had never shown a higher one. | `TestSettlement_OneValidatorsLaggingSettlementNodeIsNoReorganization` |
| With a slow disk under one voter, freshness fell from 0.26 s to 0.8 s, check p99 rose to 1 s, and no checkpoint was saved. | That voter was 20 s behind in applying the log, yet kept its share of the work. | `workloads/machines.yaml`, one disk at 20 operations a second; `TestOnlyAValidatorThatStaysBehindRests` |
| A refounding voter panicked, once in thousands. | It stood for election after etcd had dropped a replayed entry, and before raft knew that it was applied. | `TestCampaignDuringAReplay` at d5541dd; gone with etcd |
| One damaged byte made the audit of a voter's database loop, or end the process. | bbolt follows a page's offsets and children unchecked. | `TestOneDamagedByteInTheDatabase`, `TestPagesOfTheWrongShape` at d5541dd; gone with etcd |
| After a partition healed, a voter answered nothing for 23 s. | Inferred: raft waited on a dead connection until TCP's 30 s keep-alive. Such a voter now rejoins after 5 s. | Seed 5202, once in 16 runs; `TestAVoterThatRaftCannotReachRejoins` at d5541dd; gone with etcd |
| After all voters lost power, checks took seconds for 18 s, and 103,245 went unanswered. | The log index was never written back, so all three fetched over a minute of receipts again. | `workloads/machines.yaml`, with all power cut at 77 s |

## In Belay, by real and hostile nodes

Each of these tests fails at d5541dd. To see a story do so, build that commit and set `BELAY_BIN` to its `belay`.

| What broke | The cause | Reproduced by |
|---|---|---|
| A node restarted behind, and other chains were told to drop sound blocks. | A head that came down was taken for a rollback. | `TestNodeThatRestartsBehindShowsNoRollback`; with real geth, `go test ./test/e2e -run KilledAndComesBack` |
| A log rolled back 31 s before was valid; with settlement's node frozen, at cross-safe. | A node counted as heard for as long as it answered. | `TestNode_AFrozenNodeKeepsNothingValid` (the old build knows no `block_time`) |
| A chain that followed a reorganization of settlement was told to rebuild on its dead block. | Its new head was reported before settlement had been read. | `TestSettlement_AChainThatFollowsAReorganizationIsNotToldToGoBack` |
| The consumer of a posted block fell, when a validator heard of the chain's rival before it heard of the batch. | The same, for a batch that was not yet recorded. | `TestConflict_ABatchThatIsHeardOfLateStillOutranksARollback` |
| An invalid posted block displaced a sound one, whose consumers fell for ever. | A batch overruled before its blocks were digested. | `TestBatch_AnInvalidBatchThatWasInFlightDisplacesNothing`. Where no notice came first, [the promises now allow it](tests-replaced.md#because-a-conflicting-batch-is-now-a-rollback-and-one-gate-decides). |
| After `belay restore`, a finalized block was invalid. | The same, for a posted block that had fallen in the history being replayed. | `TestRestore_AReplayFromABackupFinalizesTheSameBlocks` |
| An order to rebuild on a settled head stood after settlement had dropped that head. | Only the chain's next head could withdraw it. | `TestConflict_AnOrderToRebuildOnASettledHeadIsWithdrawnWithIt` |
| Two blocks with one timestamp stalled their chain. Real logs were invalid, and a rollback went unreported. | The core demanded rising timestamps. | `TestDigest_BlocksMayShareATimestamp`, `TestDigest_ARollbackToBlocksThatShareATimestampIsReported`, `TestDigest_ACircleThroughTwoBlocksOfOneChain` |
| A halt was acknowledged and not in force. | Its key had been used before, and was taken for a repeat. | `TestHaltIsInForceWhateverItsKeyDidBefore` |
| One batch of 130,000 junk hashes stopped every chain, restarts included. | Its settlement block was too large for a record. | `TestBatch_AHugeBatchOfJunkStopsNoChain`, `TestBatch_JunkThatExtendsItsChainStopsNoOther` |
| 20,000 blocks at once on one chain kept out cascades and halts for over 30 s. | Each link was passed on to every descendant. | `go test ./internal/safety -run TestTheWorkOfABurstIsLinear` (a test of the core, so `BELAY_BIN` does not apply) |
| A check that executed on an unknown chain was valid, even while the chain that was meant was halted. | Only the source chain was looked up. | `TestCheckOnAnUnknownChainIsNeverValid` |
| `supervisor_syncStatus` gave a finalized timestamp of 0 after a restart. | The time came from a node, and a slow one's silence was taken for zero. | `TestOPStack_SyncStatusDoesNotGoBackWhileANodeIsSlow` |
| A chain that flapped kept unrelated chains from sealing. | `BeforeSeal` compared the number of the latest notice of all. | `TestCheck_AFlappingChainKeepsNoUnrelatedChainFromSealing` |
| A late consumer got no notice, though one validator could hear its source. | Only the first two validators in a block's order ever looked at it. | `TestCascade_TheOnlyValidatorThatHearsASourceDecidesItsLateConsumer` |
| A rewind as the OP Stack makes it, by way of a sibling block, cost an innocent chain a block. | A rival that stood for 3 ms was taken for a rollback. | `go test ./test/e2e -run ByWayOfASibling`; `TestARewindByWayOfASiblingSparesItsTarget` |
| One flipped bit in one validator made all three call a real log invalid, for ever. | One reading of the source was enough to refute a block. | `TestDigest_AValidatorThatFlipsBitsInvalidatesNoSoundBlock`, `TestDigest_AValidatorAloneReadsAgainBeforeItRefutes` (the old build has no hook to flip a bit) |
| A block with 450,000 messages of its own timestamp stalled its chain, unreported. | Its digest was too large for a record. | `TestADigestOfAnySizeGoesInPieces`, a test of the core; `BenchmarkEdges`. For still larger receipts, [a limit remains](../docs/guarantees/threat-model.md#not-covered). |
| Three replies of 64 MB from a node took 7.5 GB. | Receipts were decoded whole, with no budget. | `TestDigest_RepliesThatSwellWhenDecodedTakeNoMemory` |
| With one small chain dead, nine checks in ten got retry until it returned. | A chain had one node, and nothing could end the wait. | `workloads/node-faults.yaml`; `TestAbandon_NoBlockWaitsForAnAbandonedChain` (the old build has neither) |
| Clients could make a validator ask a node 22,000 times a second. | Each unknown hash, status or forged check caused a read. | `TestAccess_AFloodOfUnknownHashesReachesANodeAtASetRate`; `go test ./internal/ethrpc -run Ration` |
| Any web page could call a validator. | `Origin` and `Host` were not looked at. | `go test ./internal/rpc -run OnlyAllowedSites` |
| Half a megabyte a second of `rpc.discover` starved the agreed log, and a halt failed. | Requests were limited in number, but not in CPU time. | `go test ./internal/rpc -run FloodsOfWork`; `workloads/flood.yaml` |
| 33 MB of requests whose replies were never read took 4.4 GB. | Errors and answers to checks were outside the budget. | `go test ./internal/rpc -run NeverReadStay` |
| One client could take all subscriptions, calls, memory or connections, even the admin listener's. | Every limit was shared, and refused whoever came last. | The rest of `internal/rpc/flood_test.go` |
| Errors showed the passwords in nodes' URLs. | The YAML parser quotes the lines around a mistake, and flags their values. | `go test ./cmd/belay -run Password` |
| A late consumer never fell, though one validator called its message rolled back. | Only the first two validators in turn looked at a waiting block. | `TestCascade_TheOnlyValidatorThatHearsASourceDecidesItsLateConsumer` |
| One flipped bit in one validator made a sound block invalid for ever, unnoticed. | A refutation rested on one reading. | `go test -tags crashpoints ./test/stories -run 'Flips\|ReadsAgain\|Spoiled'`; d5541dd lacks their hook |
| A block with 450,000 same-timestamp messages wedged its chain. | Its digest was larger than a record may be. | `go test ./test/stories -run LastPiece -bench Edges`; only the benchmark is that large |
| Three replies of 9 MB from one node took 2.7 GB. | Three bytes of JSON became a whole log, and nothing counted decoded bytes. | `TestDigest_RepliesThatSwellWhenDecodedTakeNoMemory`, `TestMemoryIsBoundedWhateverANodeSends` |
| A chain whose receipts no node served showed as well. | A failed fetch was only logged. | `TestDigest_ABlockWhoseReceiptsNoNodeServesIsAProblemUntilOneDoes` |
| Each unknown hash that a client asked about was a request to a node. | Nothing told a client's reads from Belay's own. | `TestAccess_AFloodOfUnknownHashesReachesANodeAtASetRate` |
| A paused node cost each read a timeout, though others had the block. | Nodes were tried one after another. | `TestABadNodeCostsTheOthersNothing` |

## In the agreed log on raft, by its simulation and by kills

The tests are in `internal/raftlog` and its folders.

| What broke | The cause | Reproduced by |
|---|---|---|
| Two voters deposed each other for ever. | A new leader's entries came before its heartbeat, so a lagging voter took the election for over, and the leader for lost. | Seed 14 of `TestSimulatedClustersKeepEveryPromise`, at the time |
| A rejoin never ended. | The acknowledgement of a checkpoint was lost, and the member never sent another. | Seed 47; `TestAMemberWhoseAcknowledgementOfACheckpointIsLostStillRejoins` |
| After an election, a voter with a slow disk applied nothing for two of its writes. | Raft sends nothing more until its first entries are acknowledged. | `TestASlowDiskSlowsNobodyAndASlowLeaderHandsOver` |
| A whole log counted as damaged, three times in 300 rounds. | A header of the file format cut a record's stamp in two. | `TestAWholeFileIsNeverTakenForDamaged`; `-run KillsAndWrongDisks -rounds 150 -seed 22`, depending on timing |
| A killed leader that came back at once tried to rejoin through itself. | A follower had not yet missed it. | `TestAPauseIsNotTakenForAFailureToElect` |
| **An acknowledged halt was lost.** A voter on its disk from when it was alone started a cluster of one. | The voters that must report were read from that disk. | `TestAVoterOnADiskFromWhenItWasAloneWaitsForThoseOfItsConfiguration`; `TestDisk_TheFirstVoterOnADiskFromBeforeTheOthersWereAddedKeepsAHalt`, in `test/stories` |
| After every voter returned on an old disk, a reader said **valid after a new halt**, or left the voters without a quorum. | The barrier compared indexes of two generations of the log. | `TestAReaderOfAnEarlierGenerationConfirmsNothing` and `TestAMarkOfAnEarlierGenerationHoldsUpNoVoter`, in `internal/cluster`; `test/stories/disk_old_test.go` |
| A halt was lost when a disk turned up after the cluster had gone on from older ones. | It held more bootstraps, and so a higher term. | `TestADiskThatTurnsUpAfterItWasGivenUpUndoesNothing` |
| A quorum had no leader for 20 timeouts (simulated seeds 1026439, 1075850 and 1098897, at e7f09ef). | A voter that could not win stood, and each failure lengthened every wait. Votes were asked for once. | `TestTheLastTwoVotersElectSoonAfterVotesStopBeingLost`, `TestALeaderIsElectedSoonAfterAStormOfPausesAndPartitions` |
| A quorum had no leader until the dead one returned. | The voter with the best log had not heard that the other's promotion was committed. | `TestAVoterThatMissedAPromotionStillGetsALeader` |
| A quorum had no leader for just over ten timeouts. | A leader that was cut off took an old heartbeat, delivered twice, for a sign of life. | `TestARepeatedHeartbeatOfADeadLeaderPutsOffNoElection`; seed 3951, at the time |
| The one voter left had no leader when it was cut off from one that had been removed 2 s before. | That one still voted: its hand-over had failed, and was not tried again for 50 timeouts. | `TestARemovedLeaderSoonTriesAgainToHandOver`; seed 5674 |
| A request went to a leader with no name, and was lost for five timeouts. | The member did not know whose raft ID it was. | Seeds 1899 and 3786 of `TestSimulatedClustersKeepEveryPromise` |
| Nothing was appended for ten timeouts. | The leader's hand-over was lost. | `TestAHandOverThatIsLostIsCalledOff` |
| A reader exited, though no record was lost (simulated seeds 1038817, 2018581 and 2029836). | It had applied the entry that ended a bootstrap, which one disk alone held. | `TestAReaderOutlivesTheLossOfAnEntryThatHoldsNoRecord` |
| A reader never rejoined. | It trusted only the voters of a log that had been lost. | `TestAReaderForgetsTheVotersOfALogThatWasLost` |
| Growing from one voter to two, a crash left the cluster asking for `belay recover`. | The second had no log yet, and one of two counted as most. | `TestTheSecondVoterMayCrashBeforeItHasStoredTheLog` |
| A write could be lost, if a voter was removed and added again. | A disk from in between did not wait for it. Its name is now refused. | `TestAVoterThatWasRemovedCannotBeAddedAgain`, `TestRecoverWithoutTheVotersThatAreGone`; "no refusal" in `spec/check.sh` |
| A reader never answered again (simulated seed 1736064, at a4f0765). | While it was cut off, the only voter that it knew was replaced. It believes no other. | `TestNoRemovalTakesTheLastVoterThatAMemberKnows` |
| Three voters of five were up, and had no leader for 6 s (simulated seed 3184099, at c0c3a22). | One woke from a pause, took the statuses that had queued up for a deadlock, and stopped. | `TestAVoterThatWakesDoesNotStopOnWhatOthersSaidWhileItSlept` |
| The cluster stood still for 8 s after a voter was removed (simulated seed 3260882, at c0c3a22). | It was listed as a reader while its vote still counted, so the operator stopped it. | `TestARemovedVoterIsListedAsOneWhileItStillVotes` |

## In the front door, by a second round of attacks

| What broke | The cause | Reproduced by |
|---|---|---|
| Sixteen anonymous WebSockets of `belay_exposure` cost the cluster its quorum. Unknown hashes slowed sequencers' checks to 0.5 s. | A call was priced by its reply, though its work grows with the unfinalized blocks. | `TestExposuresTakeNoMoreThanThePublicsCores` |
| One sequencer could put thousands of records a second in the agreed log. | An announcement of made-up blocks is a record, and was priced as a read. | `TestASequencerCannotFillTheAgreedLogWithAnnouncements` |
| While 1,500 addresses asked for `/metrics`, no sequencer could connect. | Accepting had one share among theirs. | `TestASequencerConnectsThoughProbesHaveSpentTheirTime` |
| With one chain dead, the public's held checks delayed a sequencer's by 2 s. | The pause between tries grew with everyone's held checks. | `TestNobodysHeldChecksLengthenASequencersPause` |
| A stream of new addresses starved a client that was already waiting. | They all tied for the next turn, and the newest won. | `TestAStreamOfNewLanesStarvesNobody` |

## In the front door, by an independent audit

| What broke | The cause | Reproduced by |
|---|---|---|
| Ranges of a console file, tiny TLS records, or checks all over the disk stopped halts for seconds. | Each cost far more than its price. | `TestWorkOfAnyKindIsHeldToItsClientsSlots`, `TestTLSIsHeldToTheStrangersSlots`; `make floods` |
| One key stalled all others. | Its debt was the whole class's. | `TestALanesLongTurnsDelayNoOtherLaneUnlessTheCoresAreShared`; in `make floods`, `TestIsolationFromAnotherKeyThatHangsUp` |
| A revoked key kept its sockets, and blocked its successor. | Accounts went by name. | `TestAccess_ARevokedKeyHoldsNothingOfItsSuccessors` |
| Behind a proxy, one client took every subscription, and failed `/readyz`. | All had one address, and load counted against readiness. | `TestATrustedProxysClientsHaveSharesOfTheirOwn`, `TestFloodsOfWorkWaitForThePublicsTurn` |
| With slots, probes from many addresses kept a sequencer from connecting. | They shared slots with a connection's first read. | `TestASequencerConnectsThoughProbesHaveSpentTheirTime` |
| Two keys together kept a third key's checks waiting for over 10 s. | They held every slot, and one check of 25,000 claims is one turn. | `TestKeysThatFloodTogetherKeepNoOtherKeyWaiting`; in `make floods`, `TestIsolationFromTwoKeysTogether` |
| A client that cut its body short and closed half of its connection was served with no slot. | The end of the bytes ended its turn. | `TestClosingHalfOfAConnectionGetsNobodyMoreSlots`; in `make floods`, `TestIsolationFromBodiesThatEndEarly` |
| A stranger could have a proxy's connections closed. | Every refusal closed one. | `TestARefusalDoesNotCloseAProxysConnection` |
| Behind the PROXY protocol, handshakes kept a sequencer out for 5.7 s. | A proxy's clients had no pace. | `TestAProxysClientThatConnectsTooFastIsResetAndAnotherIsNot` |
| A stranger's WebSockets, through a proxy, took a sequencer's p99 to 80 ms. | The proxy's handshakes and its open connections had one account. | `TestAProxysNewConnectionsDelayNoneThatIsOpen` |
| Empty WebSocket fragments took a sequencer's p99 to 219 ms. | The collector ran twenty times a second, and the kernel ran each attacker's thread for 3 ms. | `TestALittleGarbageCausesNoCollection`; in `make floods`, `TestIsolationFromTinyFrames` |
| A key's checks were refused memory, or not held. | They paid for buffers that a stranger had left in a pool. | `TestKeysThatFloodTogetherLeaveAnotherKeyMemory`; in `make floods`, `TestIsolationOfHeldChecksFromAStrangersBuffers` |
| When 1,900 connections came at once, another took 1.5 s. | Each step of its handshake waited for a turn of every address. | `TestOneHandshakeGoesBeforeACrowdThatHasJustArrived` |
| A sequencer that subscribed before a validator knew its key got its notices among the public's, over 10 s late in three audits of four at 64d089e. | A subscription kept its first account. That this is what those audits met is inferred: replayed up to their floods, seed 301 failed so again, and none of 300-302 did with the cure. | `TestASequencerThatSubscribesBeforeItsKeyIsKnownDoesNotStayAmongThePublic` |

## In the archive, by an independent audit

| What broke | The cause | Reproduced by |
|---|---|---|
| A drill that shared the bucket made a forgery finalized in the real cluster. | A page was believed on a key that is in every backup. | `TestArchive_ObjectsFromARestoredCopyOfTheClusterProveNothing` |
| A store that sent too much took a validator to 4 GB. | Each read took in up to 64 MB. | `TestAReplyFarLongerThanItsRangeIsRefused`; in `make floods`, `TestIsolationFromAStoreThatSendsTooMuch` |
| Checks with a key cost a node 500 requests a second. | Only the public was rationed. | `TestArchive_ChecksWithAKeyReachANodeAtASetRate`; in `make floods`, `TestIsolationOfNodesFromChecksWhoeverAsks` |
| One sequencer kept the others from old messages. | All waited in one queue. | `TestOneKeyCannotTakeAnothersReadsOfTheArchive`, `TestAKeyThatAsksMoreOftenDoesNotGetAllOfANodesRation`; in `make floods`, `TestIsolationOfASequencersOldChecks` |
| `belay_node` showed anyone the store's address. | It repeated the last error. | `TestArchive_AStrangerIsNotToldWhereTheStoreIs` |
| A retired chain's objects never expired. | Expiry went by the chain's own finalized head. | `TestArchive_ARetiredChainsObjectsExpire` |

## In certificates, by review

| What broke | The cause | Reproduced by |
|---|---|---|
| Every certificate would have expired in the same second, unannounced. | There was no metric, no renewal and no reload. | `go test ./cmd/belay -run CertificatesAreRenewed` |
| A reader could erase the agreed log, or lift a halt, even after its removal. | It had etcd's whole API, and the admin secret. | `go test ./cmd/belay -run AReaderCannotActAsAdmin`; `TestAReaderCanOnlyFollowAndPropose` |

## In the operator's commands, by using them

| What broke | The cause | Reproduced by |
|---|---|---|
| `status` said ok, and exited 0, for chains held up by a dead one, and for chains that had stopped finalizing. | It looked at each chain alone, and at one moment. | `go test ./cmd/belay -run DeadChain`; `go test ./internal/diagnosis` |
| `doctor` passed a wrong inbox, and a node that serves no receipts. | It never looked for a batch, and an empty head needs no receipts. | `go test ./test/e2e -run Doctor` |
| `why` refused blocks as `notices` prints them, and said nothing of a block that another had replaced. | It took only a number or a whole hash. | `go test ./cmd/belay -run WhyTakes` |
| With no quorum, commands exited 1. A refused halt was said to have perhaps begun. | All errors were treated alike. | `go test ./cmd/belay -run 'NoQuorum\|WhyTakes'` |
| `init` and `chains add` printed a URL's password in their errors. | They passed on go-ethereum's errors whole. | `go test ./cmd/belay -run Secrets` |
| One node could give an anchor, or an old final block, that never existed. | No hash proves those, and one node was asked. | `go test ./internal/ethrpc ./cmd/belay -run OneNodesWord` |

## In reading chains, setting up and restoring, by a hostile review

| What broke | The cause | Reproduced by |
|---|---|---|
| One chain's node changed what `belay_transaction` said of another chain's. | Two caches that all chains share went by a block's hash alone. | `go test ./test/stories ./internal/ethrpc -run OneChainsNodeChanges` |
| A batch of a million hashes stopped settlement, and so every chain. | A receipt had to fit in memory. | `go test ./test/stories ./internal/ethrpc -run Vast` |
| A chain that rewrote its anchor kept every validator from starting. | A start was refused if any chain's nodes contradicted the configuration. | `go test ./test/stories -run RewritesItsAnchor` |
| After `init` or `chains add`, a log was finalized though its source was unposted. | Each chain's anchor was chosen by itself. | `go test ./test/stories ./cmd/belay -run 'InitAnchors\|AnAddedChain'` |
| After a restore, finalized blocks were called invalid. | A chain added since the backup was unknown, and a halted cluster still decided. | `go test ./test/stories -run ARestoreDoesNotUndo` |
| After a restore, a finalized consumer of a log that had reappeared became invalid. This one was never released. | It counted as having been live together with the backup's old source. | `go test ./test/stories -run AReplayFromABackup` |
| A chain could not be added to a backup whose head of settlement had been replaced. This one was never released. | The search for its batches began at that block, which no node had. | `go test ./test/stories -run ARestoreDoesNotUndo` |
| After a second restore, a block that the first had finalized was invalid. | The later backup still linked it to a source that had given way to one with the same log. | `go test ./test/stories -run ASecondRestore`; the script `restores/backup-older-than-a-restore` |
| A restore finalized a voided block, and undid the one that had replaced it. | The chain's node was behind both, so nothing was listed. | `TestNodesThatAreBehindTwoPostedRivalsAreWaitedFor` |
| After `init`, posted blocks stayed unposted for good, and could be rolled back. | Settlement was anchored at the newest batch that fitted, which was a repeat. | `go test ./test/stories -run InitIsNotMisled` |
| One batch with a number of 64 bits made `init` fail for every chain. | A node's refusal of that number counted as a failure. | `go test ./test/stories -run InitIsNotStopped` |
| After a restore, `FollowRebuilds` missed a rebuild. | Notice numbers were used again. | `go test ./test/stories -run FollowRebuildsMisses` |
| A chain rewound while its batch was on its way, and its node dropped the block. Every dependent froze, and no command ended that. | The posted block had to be read before it could displace anything. | `go test ./test/e2e -run BatchIsOnItsWay` |

## In Belay, by chaos with node faults

| What broke | The cause | Reproduced by |
|---|---|---|
| For a second, a log of a sound block was called invalid. | It was compared with a posted rival, which turned out invalid and so did not count. | Seed 100440; `TestConflict_APostedBlockThatMayBeInvalidProvesNoLogAbsent` |
| Beside a faulty node, a few checks got retry though enough nodes were healthy. | A check waited only 250 ms for a node, though one that is under a second late is healthy. Seen in a second run, whose retry came after 317 ms; the first run's history is gone. | `workloads/node-faults.yaml`, on a busy machine; `TestNode_ALateReplyBesideADeadNodeCausesNoRetry` |
| Settlement was never followed past a block whose receipts took a node over 5 s to begin sending. | Every try had the same timeout. A very busy machine showed it, not chaos. | `TestSettlementBlockThatIsSlowToServeIsReadInTheEnd` |
| Every validator panicked, or else took a displaced block for final. The independent audit found it, not chaos. | The log index was told of final blocks from the state before the record, which had replaced them and finalized their rivals in one step. | `TestConflict_RivalsThatAreFinalizedAsTheyDisplaceBlocksAreTheOnesRemembered` |
| A chain was told to rebuild on a forged block. The audit found this too. | A batch's sound first block displaced the published ones, and the notice named the batch's last. | `make audit AUDIT='-only "under a forged"'` |
| A chain that showed a new fork of 500 blocks every 150 ms grew every validator by 6 MB a second. A separate model's review found it, not chaos. | Nothing bounded the blocks that were unposted or rolled back. | `TestAChainCannotFillMemoryWithBlocksThatItNeverPosts` |
| Sound blocks were reported rolled back. The simulation found it, not chaos. | A batch had posted them, settlement dropped that batch, and nodes that had just frozen still showed the branch before. | `make simulate SEED=275 SEEDS=1` at 34f0d25; `TestANodeThatHasJustFrozenOnALeftBranchDoesNotUndoTheNewOne` |
| One lying node of three, with a healthy one that trailed a quick rollback, had the new block rolled back. A separate model's review found it, not chaos. | A rival had to last only 50 ms, even on a node that had yet to see the block that it displaced. | `TestALiarAndATrailingNodeCannotBringBackADroppedBlock`, `TestANodeThatTrailsTwoRollbacksCannotUndoTheSecond` |
| A node below the settled head had unposted blocks rolled back, or made the validator panic. The same review. | Its 8 s were counted before a batch, and acted on after it. | `TestALowHeadShowsNoRollbackOnceSettlementHasPassedIt` |
| A second unannounced rewind was not reported until the replicas froze or a rival came. The same review. | The replicas still held what the first had dropped, and that was taken for news. | `TestASecondRewindIsReportedWhileReplicasKeepWhatTheFirstDropped` |
| A log was called invalid between its block's return and the record of that. The same review. | The word of the sequencer's node outweighed replicas that showed a new block on top. | `TestTheSequencersNodeAloneCannotDenyBlocksThatHaveReturned` |
| Just after a restart, settled logs were called invalid for 60 ms. The independent audit found it, once in eight runs. | Inferred: a settlement node that was first seen ahead counted as only a moment ahead, beside one that was three blocks behind. | `TestANodeThatIsAheadCountsAsRecordedOnlyIfItWasSeenToMoveOn` |
| Sound blocks were reported rolled back when settlement dropped their batch. The simulation found it. | A node had frozen on a block that its chain had been told to drop, and such a rival was believed at once. | `make simulate SEED=71 SEEDS=1` at 8b68644 |
| With no node to spare, checks got retry at each settlement block, or whenever a healthy node was 25 ms late. | A question gave up on the second node, and on the agreed log, too soon. | Seeds 100003, 100125 and 101050 |

## In Belay, by runs between machines

| What broke | The cause | Reproduced by |
|---|---|---|
| At ten times the load, checks took up to 20 s for 40 s after a deep rollback. | Fetches, hedges and clients' second requests each added load to a full link. | `real-scale.yaml`; `TestLargeBlocksAreFetchedAFewAtATime`, `TestSlowValidatorsAreSentFewRepeats` |
| Blocks stalled for 3 s after a paused validator woke. | It fetched the blocks that it had missed from their chains. Inferred: it took its peers for dead. | `real-peak.yaml`, in some runs; `TestAValidatorThatWakesLooksAgainForItsPeers` |
| Held checks took half of a validator's CPU. | One with several messages was made again every 2 ms. | A profile of `real-peak.yaml` |
| At 120 chains, notices seemed to be missing. | A page ended early, and the judge took it for the last. Clients with keys now get whole pages. | `real-scale.yaml` |
| A client that asks seldom never went back to a validator that had stumbled. | A dead one took all its probes. | `TestADeadValidatorDoesNotTakeAllTheProbes` |

## In Belay, by the simulation of whole clusters

A seed fixes a run only for one build, so each has a test of its own.

| What broke | The cause | Reproduced by |
|---|---|---|
| A chain stayed disputed for ever, and held up all that depended on it. | Its posted rival forged a message from its own height. The refutation waited for nodes to show the rival, which none does. | `TestBatch_BatchesThatNeedEachOtherOrWhatTheyDisplaceStopNoChain` |
| The same, for two chains. | Each one's rival forged a message from the height that the other disputed, and each refutation waited for the other dispute. | The same |
| A log was valid at local-unsafe 12 s after a rollback that it rested on. | Belay had never seen the block that was rolled back, and the refutation waited for a second reading. | `TestCheck_NothingIsVouchedForOnABlockThatWaitsForASourceBlockWhichHasCome` |
| Sound blocks were displaced by a batch that settlement had dropped 13 s before. | A rival's trial did not ask settlement, which nobody had heard since. | `TestConflict_ABatchDisplacesNothingWhileSettlementIsUnheard` |
| A block was called finalized that was not. | One node's false tag was kept while the request for the next hung, and added up with another node's later lie. | `TestTwoLiarsThatTakeTurnsDecideNothing` |
| A cascade came over 10 s after a partition had healed. | A fetch that had only waited was taken for a costly one, and was left for 10 s. | `TestAFetchThatOnlyWaitedIsTriedAgainSoon` |
| A validator that was restarted to cure its divergence at once took itself for diverged again. | Late replies to its earlier run outvoted it. It took messages that were repeated and late, which a stream may never give. | `TestARestartedValidatorIsNotOutvotedByRepliesToItsEarlierRun` |
| Sound blocks were reported as rolled back, on a chain whose one node was frozen. | A restarted validator assumed that the node had shown blocks which were known only from a dropped batch. | `TestARestartDoesNotCreditANodeWithBlocksOfADroppedBatch` |
| A validator with a key that the others lacked went on answering. | The state's fingerprint left keys out. | `TestAKeyChangesTheFingerprint` |
| One node that dripped receipts held up a block for a minute. | The block was posted before the other nodes had it, and they were asked only once. | `TestANodeThatTrailedIsAskedAgainWhileAnotherDrips` |
| A chain was abandoned that was never silent while settlement was heard (3534311 at 64d089e). | The voters were asked only before the wait for settlement, and both came back during it. | `TestAbandonIsRefusedIfItsChainIsHeardAgainWhileItWaits` |
| A forgery was not reported (3450020 at 64d089e). | Only one validator could read its block, and only another heard settlement. That one now borrows the block. | `TestForgeryFallsThoughOneVoterReadsItsChainAndAnotherSettlement` |

## In Belay, by an hour's attack with real processes

A model that wrote none of it tried to freeze a dependent chain, or to cause a false notice, and then attacked the cures. Two more did the same. **No hour has yet found nothing:** see [the rounds](hostile-rounds.md).
The tests are in [`batch_misplaced_test.go`](../test/stories/batch_misplaced_test.go) and its neighbours.

| What broke | The cause | Reproduced by |
|---|---|---|
| A posted block was rolled back, and three chains froze for good. | Junk hashes took the room for a chain's batches, so a real one stayed unread. | `TestBatch_JunkHidesNoBatchFromARollback`, `TestBatch_JunkHidesNoBatchThatFinalityNeeds` |
| After a restore, no chain showed a head. | All waited for one chain's backlog. | `TestRestore_ABacklogHoldsNoOtherChainBackAfterARestore` |
| A rollback went unreported for as long as its chain liked. | Each misplaced batch had its own wait. Each fall of a higher block restarted the gate. | `TestBatch_AStreamOfMisplacedBatchesHidesNoRollback`, `TestAnnouncement_AStreamOfAnnouncementsHidesNoDeeperRollback` |
| The diagnosis advised a void that undid a cross-safe block. | Its hash was posted again higher up, and the header withheld. | `TestBatch_AHashThatIsPostedAgainHigherUpIsMisplaced` |
| The diagnosis advised abandoning an honest chain. | Another chain's block named one that it had not built. | `TestDiagnosisBlamesTheBlockThatNamesAnUnbuiltSource` |
| A sound block became invalid. | It was compared with a branch that a misplaced batch had put it on. | `TestBatch_NoBlockIsRefutedAboveOneThatMayBeMisplaced` |
| The consumer of a cross-safe log became invalid. | It matched a twin of its source that a notice had named, but that had never been live. | `TestCascade_NoConsumerFallsWithABlockThatWasOnlyOffBranch` |
| A consumer held up its source for 55 s. | Each of 3,000 forgeries had the source read again, all at once. | `TestForgery_ManyForgeriesOfOneChainHaveTheirSourceReadOnlyAFewTimes` |
| One careless batch displaced sound blocks. | A pause used up the time for a run of conflicts, which a cure above had brought in. | `TestBatch_APauseDoesNotUseUpTheWaitForAMisplacedBlocksHeader` |
| The advised void did not end a wait. | The consumer went on waiting for the voided block's logs. | `TestDigest_AVoidEndsTheWaitForAPublishedBlockThatCannotBeRead` |
| A chain held up others, and the diagnosis was empty. | It timed one cause, and any rise restarted the clock. | `TestDiagnosis_AWayOutOfBurstsOfMisplacedBatches`, `TestDiagnosis_AWayOutOfAChainThatDripsItsReceipts`, `TestAChainThatPostsOneBlockNowAndThenIsLate` |
| The diagnosis advised undoing an honest chain's blocks. | A source was blamed for being named, and a consumer for naming a block that was kept out. | `TestDiagnosis_AWayOutOfABlockThatNamesAPrunedOne`, `TestDiagnosis_AWayOutOfAForgeryThatIsServedOnlyOnce`, `TestDiagnosis_AWayOutOfAChainThatKeepsItsOwnBlocksOut` |
| The new diagnosis blamed a healthy source, and advised an abandon that was always refused. | It added up short waits for different blocks. It took a chain for silent that the abandon did not. | `TestDiagnosis_AChainThatRunsAheadGetsNoSourceBlamed`, `TestDiagnosis_AWayOutOfHeadsThatHaveNoParents` |
| One chain's slow node kept every other chain out of the archive. | Its segments took all the writers. | `TestArchive_OneChainKeepsNoOtherOutOfTheArchive` |
| A posted, final block was rolled back after an outage, or a restore. | The wait for settlement ran out while its blocks were being read. | `TestSettlement_CatchingUpWithSettlementRollsBackNothingPosted` |
| A sound block became invalid. | A batch moved it to another parent during its second reading. | `TestForgery_ABlockThatMovesDuringItsSecondReadingIsNotRefuted` |
| One node of three caused retry until the next batch. | The sequencer's node stayed low, though the replicas kept rising. | `TestNode_ASequencersNodeThatStaysBehindCausesNoRetry` |
| A late consumer got no notice. | Each rival of its source fell before it had been read twice. | `TestCascade_RivalsThatChangeFasterThanTheyAreReadHideNoLateConsumer` |
| A forgery behind 4,096 waiting blocks got no notice. | Its block let go of its messages before the second that a proof takes. | `TestABlockKeepsItsMessagesUntilOneThatLooksWrongIsProvenSo` |
| One chain's waiting messages had no bound in memory. | A block let go of them only once its digest was taken. | `TestBlocksThatHaveNoDigestHoldFewMessages` |
| One chain's dropped blocks delayed unrelated cascades by 6 s. | Each rollback gave it 16 new blocks that took no turns, and a look went on after its block fell. | `TestOnlyAFewNearBlocksAreLookedAtAtOnce`. The same attack then cost 0.2 s. |
| One slow node of three held up a restore for ten minutes. | A walk down a branch asked the next node only once the first had failed. | `TestRestore_OneSlowNodeHoldsUpNoRestore` |
| A posted, final block was rolled back after an outage, again. | The walk down settlement's headers had only 5 s. | `TestSettlement_ALongWalkDownSettlementRollsBackNothingPosted` |
| Recovery took over a minute after a gap of 500 settlement blocks, 150 ms away. | Their receipts were read one by one. They are now read 16 at a time, and it took 19 s, with a walk of 1,900 headers. A longer gap takes longer. | `TestSettlementsBlocksAreReadSideBySideAfterAnOutage` |
| A restore made a finalized block invalid. | A misplaced batch whose header was slow was taken on trust. | `TestRestore_ASlowHeaderUndoesNoFinalityAfterARestore` |
| A slow chain's return to an old block got no notice after a restart. | The validator had forgotten what the node had shown, and waited for it to move. | `TestRollback_ASlowChainsReturnIsReportedAfterARestart` |
| Every command advised had been run, and a chain still waited. | Any other trouble of the chain at fault hid the void. | `TestDiagnosis_AWayOutOfAPostedBlockThatNamesAnUnbuiltOne` |
| One chain's waiting blocks delayed unrelated cascades by up to 13 s. | They took every core. They now take turns. | `go test ./internal/ingest/digest -run Turn`. The same attack then cost 0.3 s. |
| A sound block became invalid. | A batch moved it to a wrong parent after it had been read. | `TestBatch_ABlockThatABatchMovesToAWrongParentIsNotRefuted` |
| A circle of 4,101 blocks was never reported. | The first 4,096 filled their chain's queue, so the one that they waited for was never read. | `TestAFullQueueReadsTheBlocksBeyondItOnceAndDecidesThemLater`, a test of the queue |
| A consumer still waited after its source was abandoned. | The source dripped its second reading, which had a minute. | `TestAbandon_AVoidEndsTheWaitForAnAbandonedChainToDripASecondReading` |
| One lying node of three had every chain's checks retry, or held a block up for 24 s. | It padded true receipts with white space, ever more slowly, until that looked usual. The next node is now asked after 2 s in any case. | `TestTheNextNodeIsAskedHoweverUsualASlowReplyLooks`; in `make attacks`, `TestNode_OneLiarPadsSettlementsReceipts`, `TestNode_TheSequencersNodePadsItsReceipts` |
| One dripping node held a block up for over 30 s. | Replicas that trailed had answered with no receipts, as geth does, and were never asked again. | `TestANodeThatHadNoReceiptsYetIsAskedAgainWhileAnotherDrips`; in `make attacks`, `TestNode_TheSequencersNodeDripsBesideTrailingReplicas` |
| One dripping node stopped the reading of settlement, or a refutation. | The block had been dropped, the honest nodes had forgotten it, and the read went on. | `TestTheReadOfADroppedSettlementBlockIsGivenUp`; in `make attacks`, `TestNode_OneLiarDripsASettlementBlockThatWasDropped`, `TestNode_OneLiarDripsASourceThatWasDropped` |
| An abandoned chain's posted block was rolled back, and its consumer made invalid. | A reorganization that posted it again was recorded only in part, because of another chain's junk or one failed read. | `TestAReorganizationIsRecordedWholeHoweverMuchOneChainPosts`, `TestNoBlockFallsWhileAReorganizationIsRecordedInPart`; in `make attacks`, `TestAbandon_AReorganizationPostsAnAbandonedChainsBatchAgain` |
| A rollback was never reported while settlement's receipts took longer than its blocks. | Fewer than 16 blocks were read one by one, so the reading never caught up. | In `make attacks`, `TestSettlementsReceiptsTakeLongerThanItsBlocks` |
| A quick chain 350 ms away was never heard. | Each poll walked down its new blocks in three round trips or more, and was too old by then. | In `make attacks`, `TestRollback_AQuickChainIsFarAway` |
| A chain and its dependents froze for good. | Its old batches were in a settlement block that took over 2 s to read, which was the limit. | In `make attacks`, `TestSettlement_OldBatchesAreInASlowBlock` |
| A rollback waited for over 30 s. | One of settlement's nodes was dead, and another made up a backlog. | In `make attacks`, `TestNode_OneLiarMakesUpABacklogBesideADeadNode` |
| A posted block was rolled back while a reader was reading its batch. | Only voters were asked whether they heard settlement. | In `make attacks`, `TestSettlement_OnlyAReaderHearsSettlement` |
| A forgery got no notice. | Each rival of its source fell before it had been read twice. Only a late consumer had been covered. | In `make attacks`, `TestForgery_RivalsChangeFasterThanAForgeryIsRefuted` |
| A forgery got no notice in 30 s, with healthy nodes 400 ms away. | A call that raced a slow one took its connection as that came free, and closed it. So a node over 200 ms away was dialled again for each poll. | `TestADistantNodeKeepsItsConnection`; in `make attacks`, `TestForgeryAmongDistantNodes` |
| An abandoned chain's posted block was rolled back, again. | Its batch was unread beside its own junk, or a liar showed only the start of the new branch. | In `make attacks`, `TestAbandon_AReorganizationSeemsToDropAnAbandonedChainsBatch` |
| Nothing was finalized while settlement's node was 600 ms away. | Its word on finality had to be under 1 s old. | In `make attacks`, `TestSettlement_FinalityIsSlowToBeRead` |
| A rollback waited for the chain's next block. | One replica trailed by nearly a second, so the sequencer's rival looked older than the suspicion. | In `make attacks`, `TestRollback_OneRivalAndATrailingReplica` |
| **A block whose batch was final was rolled back** after an outage. | A stuck node and a near one had fixed the settlement blocks to wait for, before a distant one was read. | `TestABatchIsWaitedForThoughOnlyTheLastNodeToBeReadBearsItOut`; in `make attacks`, `TestSettlement_AStuckNodeAnswersLongBeforeOneWithABacklog` |
| The same, with healthy nodes. | One voter did not hear settlement, and was not told that the others were reading a backlog. | `TestARollbackWaitsForSettlementThatIsOutOfReach`; in `make attacks`, `TestSettlement_OneVoterIsCutOffWhileTheOthersReadABacklog` |
| A posted block was rolled back while its batch was being read. | A validator had seen a rival once, long before, and waited only for the settlement blocks of that time. | `TestAnOldSuspicionWaitsForTheSettlementBlocksThatCameSince`; in `make attacks`, `TestRollback_ARivalWasSeenOnceLongAgo` |
| One liar of three had an off-by-one batch displace a block. | It was asked first for each header, and used up the time. | `TestBatch_OneNodesHeaderShowsThatABatchIsOffByOne`; in `make attacks`, `TestNode_OneLiarHoldsBackMisplacedHeaders` |
| A consumer fell though its abandoned source was back. | Its wait was reported before the return was agreed. | `TestAbandon_AConsumerOfAChainThatIsReturningDoesNotFall`; in `make attacks`, `TestAbandonedChainReturnsBetweenTwoBlocks` |
| One liar of three held a rollback up for a minute. | Its made-up headers counted as a backlog, though the others concurred already. | `TestABranchThatIsBeingReadCountsOnlyIfAnotherNodeMayHaveIt`; in `make attacks`, `TestNode_OneLiarMakesUpABacklogBesideSlowReceipts` |
| A rollback got no notice behind a settlement block that no node served. | The reading of each later block counted as progress. | In `make attacks`, `TestSettlement_OneSettlementBlockIsNeverServed`. **Open again,** as C-slow-receipts: the cure gave false notices. |
| A rollback got no notice while settlement was down. | Another chain had posted the block's hash, in a batch that was read and not recorded. | `TestABlockWhoseBatchHasBeenReadIsNotRolledBack`; in `make attacks`, `TestRollback_AnotherChainPostsTheHashOfABlockThatIsDropped` |
| A consumer fell though its abandoned source was back, again. | The first cure waited only if the validator that read the consumer had heard the source already. | In `make attacks`, `TestAbandonedChainReturnsDuringAnOutage` and `TestAbandon_OnlyOneVoterHearsAnAbandonedChainReturn` |
| A sound block was refuted by a node that trailed by 0.8 s. | It counted as seen from a batch that had been dropped long before. | `TestARivalWhoseBatchWasDroppedIsSeenAfresh`; in `make attacks`, `TestConflict_ADroppedRivalIsPublishedMuchLater` |
| A low head was reported after 12 s. | It sank in more steps than were timed. | In `make attacks`, `TestLowHead_AHeadSinksInManySteps` |

## In the gate, by the wider simulation and the audit

| What broke | The cause | Reproduced by |
|---|---|---|
| A displaced block was valid again. | Nodes that thawed vouched for the whole of their freeze. | `TestAFreezeDoesNotShowThatThereWereNoMoreBlocks` |
| A held rollback undid consumers that came after its chain had gone back (2451499, in the fourth campaign). | Every validator waited for its own record, so none recorded the return for which the core would have refused it. | `TestNewsIsReportedWhileARollbackIsHeldUp` |
| A settled log was called invalid. | A liar and an honest node had different news, which counted as none. | `TestNewsThatDifferDoNotShowThatThereWereNoMoreBlocks` |
| A canonical log was called invalid. | A voter whose clock had stood still vouched for a frozen node. | `TestNoWitnessRevivesANodeThatWasWatchedStandingStill` |
| A log was valid 13 s after its rollback. | A paused validator timed a low head from its waking. | `TestALowHeadThatBeganDuringAPauseMayHaveLastedForAllOfIt` |
| A posted block was rolled back. | A voter that could not hear settlement overtook one that could. | `TestARollbackWaitsForSettlementThatIsOutOfReach` |
| A conflict took blocks that were built after its batch was dropped. | They were agreed while its record was held up. | `TestNoBlockJoinsABranchThatABatchIsAboutToDisplace` |
| A block stayed undigested for a minute after a partition. | Its fetch had been lost, and no other validator stepped in. | `TestDigest_AFetchThatWasLostInAPartitionIsRepeatedOnceItHeals` |
| A chain that had just been added was sent back to a misplaced batch. | Nobody had yet read its header. | Seed 1350016 at 1e435af; `TestNoChainIsSentBackToAMisplacedBatch` |
| A validator panicked as a chain was added. | Its survey had one chain fewer than its state. | The simulation, once in 30,000 seeds; `TestNothingIsTracedWhileAnAddedChainIsNotYetFollowed` |
| A chain whose nodes answered was abandoned as silent (seeds 1705820, 1724130, 1725526 and 1733958 at a4f0765). | Behind a slow link, the blocks under each new head took over 1 s to read, and only a finished reading counted as an answer. | `TestAbandon_AChainIsNotSilentWhileItsNewBlocksAreRead` |
| After a restore, a batch at the wrong heights displaced blocks that had been finalized (seed 1732575 at a4f0765). | It began with the hash of a fallen block, which the node had forgotten. Belay knew that block's real height, but looked only on the branch. | `TestBatch_TheHashOfAFallenBlockAtAnotherHeightDisplacesNothing` |
| Settlement was not followed for 2 minutes (seed 2301108 at 2c29bc1). | One of its nodes dripped receipts. The other two had been cut off for a moment, and were not asked again. | `TestANodeThatWasCutOffIsAskedAgainWhileAnotherDrips` |
| A restore failed though enough nodes were healthy (seed 2340837 at 2c29bc1). | One node was dead, and two trailed by 300 ms. | `TestANodeThatTrailsBesideADeadOneIsAskedAgain` |
| A canonical log was called rolled back (3550470 at 64d089e). | Its block had been announced as dropped. Nodes that showed a new block on it, no higher than the last announced, were taken for replicas that keep the old ones. | `TestAFallenLogIsAbsentOnlyIfTheNodesShowThatItsHeightIsUnbuilt` |
| One liar and one frozen node undid a block, or halted Belay (histories 12871, 16078 and 17589 of the gate's model). | The frozen one had its rival from a flap, or from before the validator started, and counted without moving. | `TestALiarAndANodeThatFrozeWhileTheChainWasAwayUndoNothing` |
| A log was cross-safe behind nodes that had been frozen for 13 s (seed 2030074 at 5d8db25). | A restarted validator took a voter's word for their last move, and that voter had been suspended since. | `TestAWitnessCountsTheTimeForWhichItWasSuspended` |
| A block was cross-safe behind a settlement node that had frozen (3231686 at c0c3a22). | A voter woke from a suspension, saw a new head, and told a restarted one that the node had only just moved. | `TestAWitnessDatesAMoveByItsLastRequestBeforeIt` |
| A log was valid 12 s after its rollback (3164287 at c0c3a22). | Its block was agreed, from the replicas, only once a quorum was back. The sequencer's low head cast no doubt until the next poll. | `TestABlockThatIsAgreedLongAfterItWasDroppedSupportsNoAnswer` |
| A log was valid 13 s after its rollback (3112603 at c0c3a22). | The validator that recorded its block had not seen the sequencer's node show it. Those that had did not say so, as the node had left it. | `TestWhoeverSawANodeShowAndLeaveAnAgreedBlockRecordsThat` |
| A posted block was rolled back (a simulated seed, between campaigns). | A record of finality alone was held up, and its batch waited behind that. Only a record with blocks made a rollback wait for over 5 s. | `TestARollbackWaitsForSettlementsNewsForAsLongAsItsNodesAnswer` |
| A sound consumer became invalid (history 1826 of the gate's model, at c1678a1). | Nodes froze while astray, and were taken for replicas that keep a dropped branch. The chain had obeyed, and built the same log. | `TestNodesThatAreOffBranchShowALogAbsentOnlyIfTheyMove` |
| A late consumer was not told (history 1487). | A replica kept a block that the sequencer had dropped before it was agreed, and that counted as new for good. | `TestAReplicaThatKeepsABlockWhichTheSequencerDroppedHoldsUpNoRefutation` |
| A slow chain was sent back late (history 764, at d05f1d2). | It went back to a fallen rival and built on it at once, yet a further block was awaited as a sign of life. | `TestAChainThatBuildsOnAFallenRivalOfAPostedBlockIsSentBackInTime` |
| One liar and one frozen node undid a block (history 5969, at 1c34208). | The frozen one had trailed, and got the older rival only after the others had left it. | `TestALiarAndANodeThatFrozeJustAfterItGotAnOlderRivalUndoNothing` |
| A block was rolled back after a dip of 3 s (history 8684, at 815bfb1). | A validator that had been cut off went on with its count from the dip before, against another block of that height. | `TestTheTimeOfALowHeadDoesNotCountAgainstABlockThatCameSince` |
| A forged batch was reported after 12 s (3762380 and 3810120 at 7a9c128). | Its conflict waited for settlement's next block, and its refutation for the one after. | `TestAPostedRivalCountsAsSeenFromWhenItsBatchWas` |
| A posted block was rolled back (3491363 at 64d089e). | Every validator had read its batch, but that record was refused, and settlement was then cut off. The block fell as if nobody had seen it. | `TestABlockWhoseBatchHasBeenReadIsNotRolledBack` |
| A chain was abandoned while settlement's node was frozen (seed 2470627, in the fourth campaign of [the journal](simulation.md#campaigns-and-the-cause-of-each-failure)). | A restarted validator took settlement for heard before it had seen it move. | `TestAbandon_NoChainIsAbandonedBeforeSettlementIsSeenToMove` |
| Behind links of 400 ms, no chain was sent back (2570125). | A poll waited its pace after the last reply, so each reading was over 1 s old for a moment, and the suspicion began again. | `TestNode_ADistantNodeIsPolledAgainAsSoonAsItAnswers` |
| A canonical log was called rolled back (seeds 1743513 and 1753005 at a4f0765). | It was built while its chain was astray, and counted as undone though no notice had named it. | `TestConflict_WhatAChainBuiltWhileOffBranchCountsOnceTheBatchIsDropped` |
| A sound consumer became invalid (1704828 at a4f0765; 2042717, 2060045 and 2152570 at 5d8db25). | Nodes that held its source block were taken for replicas that keep a dropped branch, with no sign that it had been dropped again. | `TestCascade_NodesThatHoldALogsBlockRefuteNoConsumer`, `TestAnnouncement_AnAnnouncedRewindToABlockRefutesNoConsumerOfIt` |
| A log was valid 16 s after its rollback (1751501 at a4f0765). | A replica got the last dropped block after the notice, and that counted as a new one on top. | `TestBlocksDoNotReturnUnderOneThatTheSequencerDroppedWithThem` |
| A displaced log was valid for 15 s (1714079 at a4f0765; 2040575 and 2073327 at 5d8db25). | The time that a freeze takes to show was added to an answer's 8 s. | `TestNoAllowanceIsAddedToTheTimeThatAFreezeTakesToShow` |
| A posted block was rolled back (1712387 at a4f0765; 2040380 at 5d8db25). | Its batch had been read and was held up. Settlement's node then froze, and what it had shown no longer counted as news. | `TestABlockWhoseBatchHasBeenReadIsNotRolledBack`, `TestABlockWhoseBatchHasBeenSeenIsNotUnposted` |
| A late consumer was never told (1704209 at a4f0765; 2031997 at 5d8db25). | Its source had rewound and stopped, so all its nodes counted as frozen. | `TestCascade_ALateConsumerOfASourceThatHasRewoundAndStoppedFallsByAnAbandon` |
| A chain was sent back to a dropped batch, or a message refuted by it (2063579, 2063617 and 2112457 at 5d8db25). | Slow settlement had frozen. Its next block was awaited only if Belay remembered that the chain had shown the posted block. | `TestAChainThatNeverShowedAPostedBlockIsSentBackOnlyOnceSettlementHasMoved` |
| A low head was not reported after every validator had restarted. | Only the sequencer's node was remembered to have shown a block. | `TestALowHeadOfUnmarkedNodesIsOnlyADoubt`, as such a head is now no rollback |
| After a restore, a lower finalized head was shown. | A cure above let a chain catch up before a batch that it rested on was taken whole. The core's model had been given the same wrong rule. | The simulation, once in 600 seeds; now the model too. |
| A displaced block was valid for 15 s (3493829 at 64d089e). | There was no quorum, and settlement's node restarted behind. Its old head counted as a sign that it had no more. | `TestANodeThatComesBackBehindDoesNotShowThatThereWereNoMoreBlocks` |
| A dropped block was valid again for 300 ms (5020999, in an aimed run). | Its sequencer ended a long dip with a rival, which the replicas had yet to get. | `TestALowHeadGoesOnForAnswersUntilTheReplicasCanHaveTheRival` |
| Fallen blocks never returned under a tip that changed every 40 ms (3481362 at 64d089e). | Their wait began again whenever two nodes showed different tips. | `TestBlocksReturnThoughTheNodesGetEachNewTipInTurn` |

## In Belay, by the model of the gate

| What broke | The cause | Reproduced by |
|---|---|---|
| No rollback was reported while a node of settlement that could not be spared kept trailing by over 1 s. | Each block that it brought began the wait for settlement again. | `TestARollbackWaitsUntilASettlementNodeThatTrailsHasTheBlocksOfItsTime` |
| A consumer of a log that had reappeared became invalid. | Settlement's nodes had frozen on a dropped batch. A log that is known to have fallen needed no sign of life. | `TestAFallenLogIsAbsentBecauseOfABatchOnlyAfterASignOfLife` |
| A reorganization was reported that never happened. | One node had frozen on an older rival that was never agreed, and one lied. | `TestALiarAndANodeThatFrozeOnAnOlderRivalUndoNothing` |
| Belay halted, though settlement had kept its finality. | Two nodes lied in turn across a suspension, under a suspicion that a frozen node had helped to raise. | `TestTwoLiarsThatTakeTurnsDoNotAddUpUnderAnOlderSuspicion` |
| A consumer of a log that had reappeared became invalid. | One node had rewound and frozen, which was taken for the sequencer's word, though others showed the new block. | `TestOneRewoundNodeShowsNoLogAbsentWhileAnotherHasANewBlock` |
| A block was rolled back that its chain had gone back to. | The nodes had frozen on a rival while the block was still posted, and counted once its batch was dropped. | `TestARivalFromBeforeABatchWasDroppedCountsOnlyIfItsNodeMoves` |
| No rollback was reported while quick settlement was followed through a node that trailed. | The cure for a long outage took each of its blocks for a backlog. | `TestARollbackWaitsUntilTheRecordsOfASettlementThatTrailsCatchUp` |
| A low head was reported after 13 s. | It waited 5 s more for a settlement that only another voter heard. | `TestALowHeadIsReportedInTimeThoughOnlyAPeerHearsSettlement` |
| A low head was never reported. | Replicas kept a block whose timestamp falls, to which the agreed head seemed about to rise. | `TestALowHeadIsReportedThoughTheReplicasKeepABackdatedBlock` |
| A log was valid 10 s after its sequencer dropped it. | Replicas that only caught up again counted as rising. | `TestAReplicaThatOnlyCatchesUpAgainLiftsNoDoubt` |
| Cross-safe fell, though settlement posted the same batches again. | The reorganization was recorded only as far as a lagging node had it. | `TestAReorganizationIsNotRecordedOnlyAsFarAsANodeThatLagsHasIt`. It came back as C-reorg-in-part, and [was cured again](bugs/b-seen-batches.md). No block falls: `TestNoBlockFallsWhileAReorganizationIsRecordedInPart`. |
| A held fall made a sound block invalid (3163485). | The block came after the fall's cause had been taken back. | The script `rollbacks/fall-overtaken-by-a-consumer` |
| A held fall undid blocks that the chain had gone back to (3231724). | The block that it had built on them had fallen again, so the head was as before. | The script `rollbacks/fall-overtaken-by-a-block-that-falls` |
| A posted block was rolled back (3202660). | Settlement's node came back behind while its batch was on its way to the log, and seemed to have no more. | `TestRollback_NoFalseNoticeOfABlockWhoseBatchWasReadBeforeItsNodeFellBehind` |
| An announcement undid a posted block (3432765, 3471429 at 64d089e). | The cure above noted a height, and from the first replies. A trailing node answered first, or the height was of another branch. | `TestARollbackWaitsForABlockThatSettlementsFirstRepliesDidNotBothHave`, `TestARollbackWaitsForAReorganizationThatOneNodeNoLongerShows` |
| The consumer of a log that had reappeared became invalid (3921068 at 7a9c128). | The nodes had frozen before the log's first block, which only a batch brought, and were taken to have come down from it. | `TestALogThatOnlyABatchBroughtIsAbsentOnlyOnceItsNodeMoves` |
| A forgery was never refuted while settlement's blocks came faster than they were recorded. | It too waited for settlement's latest head. | `TestAForgeryIsRefutedThoughSettlementIsNeverAllRecorded` |
| The consumer of a posted log became invalid. | The cure above took settlement's word from before the source's nodes were heard again. | `TestARefutationWaitsForTheSettlementBlocksFromBeforeItsSourceWasHeard`; in `make attacks`, `TestConflict_ARivalIsPostedWhileItsChainIsNotHeard` |
| A posted log was called absent, 10 ms after its batch (audit seed 320 or 321 at 4fa8931). | Inferred: one node showed the settlement block, an ailing one did not, and the third had yet to answer. | `TestSettlementIsNotTakenForRecordedBeforeItsThirdNodeHasAnswered` |
| A held announcement undid a newer block after a recovery (one history in a million). | The recovery forgot the blocks' serial numbers. | The script `restores/held-announcement` |
| A canonical log was called rolled back (chaos seed 460027). | Its chain announced the block as dropped, went back to it, and its sequencer died. The announcement then spoke for the replicas. | `TestAnnouncementIsTakenBackAndTheSequencerDies` |
| An abandoned chain lost blocks that a reorganization had posted again (3223887, and an attack). | The standing rule did not wait for batches that were yet to be taken. | The script `nodes/abandoned-chain-is-posted-again` |
| A dropped batch displaced a newer block, behind frozen nodes of a settlement with 6 s blocks (3143049, 3223186). | Only a next block within 4 s was awaited, though the cascade's 10 s leave room for 7. | `TestASignOfLifeIsAwaitedWheneverItFitsInACascade` |
| A conflict named a block that was built after its batch had been dropped. | Its evidence was dated from the first block displaced. | `TestAConflictIsDatedFromWhenItWasSeenHoweverOldItsBlocksAre` |
| A rollback was never reported while settlement's blocks came faster than they were read. | It waited for settlement's latest head, and not for the one of its own time. | `TestARollbackWaitsOnlyForTheSettlementBlocksThatCameBeforeIt` |
| A rollback waited for a further block, if the second node showed its rival late. | The rival's age was compared with the suspicion's, and not with when a batch was dropped. | `TestARivalThatTheSecondNodeShowsLateNeedNotMove` |
| Nothing was finalized through nodes 600 ms away. | Their word on finality had to be under 1 s old. | `TestFinalityIsAgreedThoughItsRepliesAreSlow` |
| A source hid a forgery for 27 s, by announcing its top blocks one by one. | Each made the refutation stale. | The script `rollbacks/refutation-outlasts-the-fall-of-higher-blocks` |
| It put a conflict off for up to 21 s in the same way. | Each made the fall stale. | The script `settlement/conflict-outlasts-the-fall-of-higher-blocks` |
| A head that sank in over 16 steps was reported after 12 s. | The lowest steps were not timed. | `TestALowHeadIsReportedThoughItSinksInManySteps` |
| An announcement that waited 6 s for settlement undid newer blocks (history 50563). | Its last block had never been agreed, so nothing showed that the chain had gone back. | The script `nodes/announcement-held-through-a-return` |
| An announcement undid blocks that were built after it. | It was held up, while the chain went back to its first block and built on that, but not yet as high as its last. | The script `nodes/announcement-late-after-a-return` |
| No new block was agreed while a node that took 600 ms over each reply was needed. | It was unheard between two replies, and each time the suspicion began again. | `TestANewBlockIsAgreedThoughASlowNodeIsNeeded` |
| A sound consumer became invalid (history 206 at a4f0765). | Two nodes lied in turn across a suspension. A rollback asked the nodes again, and a refutation did not. | `TestTwoLiarsThatTakeTurnsRefuteNothing` |
| A low head was never reported, if the sequencer had left the block before its replicas showed it. | The validator had forgotten that the sequencer's node had shown it. | `TestALowHeadIsReportedThoughTheReplicasShowedTheBlockOnlyAfterItWasLeft` |

## In Belay, by reading the code against the rules

| What would have broken | The cause | Reproduced by |
|---|---|---|
| A validator panicked an hour after its start, if a chain had never been heard. | The reporter's timer began armed. | None now; that timer is gone |
| Settlement was never followed past two blocks with 16,000 posted blocks each. | A record's limit was checked only before a block was added. | `TestSettlementBlocksTooLargeForOneRecordGoInSeveral` |
| A consumer of a branch that settlement had displaced waited until that chain obeyed. | A higher head was taken to mean that the source might yet be canonical. | `TestSettlement_AConsumerOfABranchOffBranchFallsThoughTheSourceNeverObeys` |
| One block stamped in milliseconds wiped its chain's log index on every validator. | Expiry went by the highest block, final or not. It now needs the finalized head and the machine's clock to agree. | `go test ./internal/logindex -run FromTheFuture` |
| A forgery that named a block which the node had pruned waited for ever. | Only receipts could refute it, though timestamps would have. | `TestForgeryThatNamesAPrunedBlockDoesNotWaitForEver` |
| A block with one source fallen and another finalized could not be reported. | Its digest kept a link below finality, which the core refuses. | `TestABlockFallsWithOneSourceThoughAnotherWasFinalizedMeanwhile` |
| After a validator jumped to a checkpoint, newly final logs got retry until their chain finalized again. | The log index learned of finality only from records. | `TestMember_FinalityLearnedFromACheckpointCanBeChecked` |
| A sound replica could be outvoted as diverged while it caught up. | Its beat took the fingerprint from a ring that a long batch had overwritten. | `TestABeatSentDuringALongCatchUpIsTrue` |
| A diverged replica stopped answering, but could still refute blocks. | Nothing kept it from appending. | `TestATieIsDivergenceWhileItLastsAndBeingOutvotedIsForGood` |
| A write was lost, and its last copy deleted, though that disk was sound. | When the system refused to open a log, as for a wrong owner or no file descriptors, the voter reported having none. | `TestALogOutOfReachIsNotTakenForLost` |
| After a long stall of finality, the log would have refused every write for good, halts too. | etcd's quota raises an alarm that only an operator clears, and refuses the checkpoint that would make room. | `TestNoSizeOfDatabaseRefusesAWrite` at d5541dd; gone with etcd |
| A checkpoint that took over 2 minutes to save would have filled the disk. | It was abandoned and begun again at once, and only a finished one frees the pieces. | None; the limit is gone |
| Once finality returned, restarts would have stayed slow. | The next checkpoint waited for twice the size of the last, and etcd's file never shrank. | `TestWhenACheckpointIsDue`, `TestDatabaseShrinksAfterALargeCheckpoint` at d5541dd; gone with etcd |
| A voter that needed over 2 minutes to fetch the database would never have rejoined. | Each try had the same limit. | `TestARejoinThatRunsOutOfTimeGetsLonger` at d5541dd; gone with etcd |
| No check was valid from 4 s into a run until settlement's first block. | Its anchor was stamped some seconds ahead, so its nodes counted as frozen. No timestamp is read now. | `workloads/node-faults.yaml`; `internal/verdict/frozen_test.go` |
| A false declaration made a sound block invalid even after it was posted, or after two partial digests had added up. | Only one whole digest replaced declared links. The core's model then had no declarations. | `go test ./internal/safety -run 'PostedBlockDoesNotFall\|DigestsThatAddUp'` |

## In the core, by its model and its properties

Each name is a script under `internal/safety/testdata/scripts`, or a test of that package.

| What broke | The cause | Reproduced by |
|---|---|---|
| A chain built on an invalid block for good, and got no notice. The simulation showed it beside a planted defect. | The block had been rolled back, lost its source, and then been posted. The notice of its rollback counted as having called it invalid. | `rollbacks/posted-after-its-source-fell` |
| A consumer outlived its source, if it had left its branch and returned, and the log reappeared. | A block that returned lost its links until it was digested again. | `rollbacks/returned-block-keeps-its-links` |
| A block that the chain had shown counted as unread, and a known block could join above it. | A head that was astray marked none of its blocks as shown. | `settlement/astray-above-an-unread-block` |
| A misplaced block could no longer be found. | A known block was posted on top of it, so it counted as read. | `TestAKnownBlockOnAnUnreadOneHidesNoMisplacement` |
| A notice named a misplaced block as replaced, and not the block that fell. One history in 390,000 had it. | That block had taken the other's place in the same step, and the notice went by height. | `nodes/block-joins-and-falls-at-once`, `nodes/two-blocks-of-one-height-fall-at-once` |
| A notice blamed the rollback of a block that its chain had never left. | Blocks that an announcement kept out were put down to the lowest block kept out, which had fallen for another cause. | `nodes/announced-above-blocks-that-fell` |
| After a restore, finalized blocks became invalid, in five ways. | The backup's abandons, declarations, links of gone blocks and orders to go back all still held, though the lost history had ended them. | `restores/abandon-waits-for-the-history`, `abandoned-chain-is-stale`, `declaration-has-lapsed`, `blocks-return-in-another-order`, `chain-is-no-longer-astray` |
| After a restore, another block was finalized than before. | One void let it become final before the next could void it. | `restores/one-void-finalizes-nothing` |
| An invalid block was valid again after 1,024 siblings. | The oldest gone block of a height was forgotten. | `TestInvalidIsForEverHoweverManySiblingsFollow` |
| An abandoned chain that returned was not told of a block that had consumed what fell. | A block that was rolled back lost its links. | `nodes/abandoned-chain-returns`, `rollbacks/returns-after-its-source-fell` |

## In the tests, by review

| What they missed | The cause | Now caught by |
|---|---|---|
| Skipping a restarted voter's recovery, reusing support for another state, and acknowledging a halt or serving a notice unconfirmed. | Only the core had mutants, and the read barrier's test ran a copy of its code. | `scripts/guards.sh`, which `make mutants` runs |
| A dead validator passed for one that says retry. | The stories took any error for retry, and waited a fixed 700 ms. | `withholds` in `test/stories` |
| `check_ms` left out up to a quarter of the checks, unannounced. | It counts only answers that were already definite. | `wait_ms`, and the share left out, in every report |

## In the gate, by the audit

| What broke | The cause | Reproduced by |
|---|---|---|
| A settled log was called invalid, with one of settlement's nodes lying and one dead. | Inferred: after a reorganization, the liar and the honest node both held the agreed head, and that was taken to mean that no batch lay above it. | `make audit AUDIT='-only "as it reorganizes and takes" -times 6'` |
| A reader that had just restarted did not call a chain silent, though no voter heard it. | It took frozen nodes for newly heard. | `make audit AUDIT='-only "replicas freeze"'` |
| `belay_block` said `unknown` of a block that a notice had just replaced as invalid. | The block was known only from a batch, and had not been read. | `make audit AUDIT='-only "forged block in place" -times 8'`, depending on timing |

## By the audit's seeds 11, 12, 14 and 22

Their records were not kept, and a seed does not fix the timing. [The journal](audit.md#four-seeds-that-failed) has the evidence.

| What broke | Who was wrong | Reproduced by |
|---|---|---|
| 12, 14 and 22: after a crash, a notice blamed `settlement-conflict`, or sent a chain to a posted block, though that batch was invalid. | Inferred: Belay, by the promises of the time. The batch rested on a rollback that it had yet to see. The promises now allow that, so the audit does too. | `-only "posts a rival that"`: 8 of 10 plays at aadf8e7 |
| 22: no request of the flood was turned away. | The audit. Its 24 senders could be too few. | Seed 12 with five voters, at aadf8e7 |
| 11: two blocks were said to rest on a settlement block without their support. | **Not known. It did not recur.** | `-only "takes them again"` tries the likeliest cause, and passes |

## By the simulation at aadf8e7, and explained later

[The journal](audit.md#old-failures-of-the-simulation) has the evidence.

| What broke | Who was wrong | Reproduced by |
|---|---|---|
| Seed 178275108735: a chain was never told of a doomed block. | Belay. Two forged batches each named the other's chain, and each judgment waited for the other. No judgment waits now. | `TestBatch_TwoForgedBatchesThatComeFirstAndNameEachOtherStopNoChain` |
| Seed 555000014608: a validator had not recovered after 20 s. | Belay. Some twenty forged batches had queued up, and most refutations waited for their source's next block. It recovered after about 25 s. **[It is as slow now](../docs/guarantees/promises.md#what-the-promises-cost).** | `TestBatch_ForgedBatchesInARowAreEachReportedAndTheRealOneRises` shows the order, and not the time |
| Three late cascades in 2,800 aimed seeds. | Belay, inferred. Their seeds were not kept, and 2,800 more had two. One was the first row again. In the other, a forged message named a chain that was in dispute behind a queue of forged batches. Each of those is now a rollback at once, with a clock of its own. | Both of those tests |

## In the simulator and the judge

| What broke | The cause | Reproduced by |
|---|---|---|
| Runs with deep rollbacks offered under 98% of their messages in time, and so were invalid. | A simulated sequencer took its users' messages only between blocks, so it took none while it caught up after a rewind. | `meridian chaos --seed 1`, `meridian run workloads/faults.yaml` |
| On some machines, entry points of an isolated run lost their network after 8 s. | The simulator's namespaces inherited ARP settings under which its router never answered. They now use no ARP. | Any seed, where `arp_ignore=1` and `arp_announce=2` |
| The judge called a block sound that Belay had rightly felled. | Where the promises allow both outcomes it follows the notice, but did so only once somebody had read it, though a status had shown its effect. | Seed 69; `TestPromises` in `meridian/internal/judge` |
| A run was invalid, as a disk "held nothing to damage". | An overlapping kill had just emptied it, which is the worse harm. | Seed 100155; `TestDamagingNothingCountsOnlyAfterADiskWasEmptied` |
| In a long outage at peak load, an entry point gave checks up at once, and not after 11 s. | Its client's queue was full, and refused them. | `workloads/faults.yaml`, at 27 s; `TestAQuestionOutwaitsAFullQueue` |
| A halt was never resumed when all the voters lost power. | The simulated operator ran on a voter's machine. | `workloads/machines.yaml`, with power cut at 74 s |
| A run offered 91% of its messages, and so was invalid. | A burst ordered while a chain was down began at once on the others, but was recorded from when that chain came back. | Seed 86 |
| The judge expected a quorum while a surviving voter was still rejoining a refounded cluster. | It knew only of killed voters' rejoining. | Seed 1047, 3 rounds; `TestPromises` |
| The judge called a validator cut off that had heard from a majority, one voter after another. | It wanted them all in reach at one moment, which no protocol can tell. | Seed 1059, 3 rounds; `TestPromises` |
| The judge wanted a chain told of blocks that it had never published; and refused a rebuild on a posted block that a further notice found invalid. | It lacked both cases. | Seeds 1062 and 1030, 3 rounds; `TestPromises` |
| Runs with overlapping bursts, or an entry point killed in a burst or an outage, were invalid. | Sequencers added bursts that should multiply. A restarted entry point forgot a burst. The judge allowed 5% for the checks that die with one. | Seeds 1001, 1003 and 1018, 3 rounds |
| The judge crashed. | After a long outage a notice felled a block that the judge had let become final, where the promises allow both outcomes. | Seeds 1115 and 1167, 2 rounds; `TestPromises` |
| Under a flood, a rollback had no notice (the audit's seeds 125, 127 and 128). | On 8 cores the flooded validators left the audit half a core, and it is every node and link. Blocks came and went before any was read. [The journal](audit.md#the-flood-starved-the-audit-again) has the figures. | `taskset -c 0-7 bin/audit -voters 5 -only 'floods every' -times 4`, at 1d54cbf |
| A run offered 98% of its messages, and so was invalid. | A burst began a second later than recorded, and ran on into a chain's pause. | Seed 1182, 3 rounds |
| The judge ran a cascade's clock with no quorum. | It took a reader that reached two voters for a link between them. | Seed 2120; `TestPromises` |
| A rollback with no notice counted as a cascade of 0 ms. | It was timed by its first notice. | `TestARollbackWithNoNoticeIsNotFast` |
| The judge refused answers that replicas 300 ms behind a flapping chain had borne out. | It dated a replica's view by the chain's last visit to that block, and let only the chain itself bring a block back. | Seed 100004; `TestPromises` |
| The judge called a block sound that an abandoned chain had built on an invalid one. | It examined only canonical blocks. | Seed 100184; `TestPromises` |
| The judge called a right cross-safe answer a valid after a notice. | The log had reappeared, in a block that was cross-safe only to settlement's trailing nodes. One rule allowed for that, and another then blamed the old block. | Seed 210170; `chaosPairs` in `meridian/internal/judge` |
| The judge refused a rolled-back block that had rightly returned, with a new one on top. | The block was also invalid, which no notice had yet found. The judge let no invalid block return. | Seeds 200005, 200045 and 210135; `chaosPairs` |
| The judge said that a chain was told late, of a block that it also called sound. | An abandon felled the block. The judge dated the fall from a flap 12 s before, for which that block might have fallen, but had not. | Seeds 100047 and 200253; `chaosPairs` |
| The judge refused `no-such-log` for a block that its chain had gone back to. | It overlooked that a rival of that block was settled. | Seed 210125; `chaosPairs` |
| The judge refused a forged block that a batch had brought back after an abandon; and a rebuild on a posted block whose parent the next notice found invalid. | It skips a batch's invalid blocks at once, and Belay only when it finds them out. | Seeds 400108 and 400101, 3 rounds; `chaosPairs` |
| The judge lost track of a block, and refused its being finalized. | After 30 s with no quorum, a forced abandon took it for unposted, when by the truth it was already final. | Seeds 400115 and 400121, 3 rounds; `chaosPairs` |
| The judge said that a chain was told to rebuild for an abandon alone. | A batch had since displaced the abandoned block, and the judge went by its first fall. | Seed 400023; `chaosPairs` |
| The judge refused an abandon of blocks whose batch was 0.1 s old. | It dated their posting by an earlier batch, which settlement had dropped. | Seed 400026; `chaosPairs` |
| A run was invalid, as its abandon was not seen to take effect. | The reply was lost, and Belay refused each further attempt as already done. | `workloads/node-faults.yaml`, on an overloaded machine |
| `no-retry-for-a-spare-node` was broken at ten times the load, by retries for the run's first block. | Inferred: that block took Belay over 2 s, which is a miss of its own. The judge blamed a node, as nodes that had waited for the start were frozen until they showed that block. | `chaosPairs`; not run again at that load |
