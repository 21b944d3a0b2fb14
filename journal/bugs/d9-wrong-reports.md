# D9: honest nodes were accused, and faults were passed over

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| After a restore, or without a quorum, every settlement node "may have been broken into". So had a chain's, after a rollback. | Nodes were compared with an agreed log that stood still. | A node's finality is not held against it if `agree` nodes are ahead too. While the log stands still, nor is its branch. | `TestDiagnosis_ARestoredClusterDoesNotAccuseSettlementsNodes`, `TestDiagnosis_AValidatorWithoutAQuorumDoesNotAccuseSettlementsNodes`, `TestDiagnosis_ARestoredClusterDoesNotAccuseAChainsNodes` |
| `doctor` passed frozen nodes. | It warned only of a head five minutes old. | It watches a head that is over four block times old, and fails the node if that does not change. If no other node is further, it warns instead: the chain may have yet to launch. | `TestDoctorFailsAFrozenNode` |
| `status` omitted a chain that ignored a halt. | Only the metric counted its messages. | The halt's entry names the chain. | `TestStatusNamesAChainThatIgnoresAHalt` |
| `init` said "ready" with a wrong inbox. | Only `doctor` looked. | `init` fails where `doctor` would. | `TestInitRefusesAnInboxThatTheChainsDoNotUse` |

**Cost.** `doctor` may take 13 s longer, and `init` 5 s.

A separate model's review found a new false accusation. If a backup held a halt that was later resumed, the restored cluster said that every chain had ignored it, and advised stopping their sequencers.
Such a halt now counts only from the restore, for the alert too. `TestDiagnosis_ARestoredClusterAccusesNoChainOfIgnoringAHaltThatMayHaveBeenOver` shows it.

Following the guide to a restore found one more. The excuse ended at `belay chains confirm`, though the log then still has the backup's branches, until settlement has been read.
If a chain had rolled back since the backup, `status` said that all its nodes "may have been broken into", and advised replacing them. A catching up of over 30 s would also page.
The excuse now lasts until the nodes have borne out that chain's branch. Meanwhile `status` says that it cannot vouch for the heads. The cost: nodes that really are split are not called so until then,
though `belay nodes` shows their heads. `TestDiagnosis_AClusterThatCatchesUpAfterARestoreDoesNotAccuseAChainsNodes` shows it.
Of several nodes, the first to be polled was still accused for a moment, as it had differed for a second before the others had. That test was then given one node, which a separate model's review found.
It has three again. Nodes are now excused once `agree` of them differ, however briefly (`TestAChainHasMovedOnBeforeItsSecondNodeIsCalledDissenting`, `TestTheFirstNodeToDifferIsExcusedOnlyIfItsChainHasMovedOn`).

A rollback whose notice waited for settlement did the same, for as long as it waited. Its nodes are now excused meanwhile (`TestDiagnosis_ARollbackThatHasWaitedLongForSettlementAccusesNoNode`
and `TestDiagnosis_ARollbackAccusesNoNodeInTheFirstSecondsOfItsWait`). Just after the notice they were still accused until they were next polled. A reading is now held against the branch as it is (`TestANodeIsHealthyOnceTheBlockThatItLeftHasFallenThoughItIsNotAskedAgain`).

## D9-one-view

**How it showed.** A node served false receipts to one validator. Only that one's `belay status` named it, and the others said that all was well.

**Cause.** Most blocks are read by one validator, and it told nobody.

**Cure.** A heartbeat lists the nodes that have served its sender false data in the last minute. Every status names them, with the validator that caught them. That is for people only: no validator avoids or
disbelieves a node on another's word. The alert needed no change, as it already takes the worst of all validators.

**Tests.** `TestDiagnosis_EveryStatusNamesANodeThatOneValidatorCaughtLying`, and `TestANodeThatPeersCaughtLyingIsNamedOnceAndPlainly`.

**Cost.** A heartbeat has one more list, which is optional, of at most 64 nodes. `belay nodes` still shows one validator's own nodes. A validator that dies takes its word with it.

## Tests that were replaced

`TestDoctorFailsAWrongInboxAndANodeWithoutReceipts` relied on `init` taking a wrong inbox. It now demands that `init` refuses it, and then edits it into the file. What it asks of `doctor` is the same.

`TestAnOperatorFollowsACascadeOnOneValidator` failed whenever the tests before it took over 200 s, as `doctor` rightly warned of its old blocks. Its chains now begin when it does.
