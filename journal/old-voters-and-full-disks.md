# Old voters and full disks

**The problem.** The known issues listed five cases in which voters that a restore gave up went on saying valid, and two in which a full disk lost a dead chain's logs.
None had a test, and three were thought beyond any cure. Each was examined again for what retry or refusal can do. Every test under a cure was seen to fail without it.

| Case | Cure | What no system can do |
|---|---|---|
| Settlement drops the takeover. | The core keeps the takeover's block, and waits again when that leaves settlement. Until it is final, each halt first asks settlement's nodes for it. `TestTakeoverThatSettlementDropsMustBePostedAgainBeforeAHaltIsAcknowledged`, `TestTakeoverThatSettlementDropsConfirmsNoCluster` | Take back a halt's acknowledgement from before the reorganization. |
| A restore's nodes are behind, so its takeover names too low a head. | A cluster ignores such a takeover only if that restore must find the cluster's own, and stop. `TestTakeoverStopsAClusterThoughItsRestoreWasBehindOnSettlement` | |
| An old voter restarts, and its node rises through old blocks. | A block that was agreed before the node's first reply is no sign of life. The note for the next process has the highest head, and not the last. `TestAfterARestartANodeThatRisesThroughAgreedBlocksIsStillFrozen` | Date blocks that it has never seen. |
| The file system is full while the archive is down. | A dead chain's segment never goes unless its object has just been read. Live chains' segments go, or the new block is refused. `TestAFullFileSystemKeepsADeadChainsSegmentWhileItsObjectCannotBeRead` | |
| Copies of most voters' folders are started. | None. With `belay recover` they stop: `TestRestore_MostVotersThatRecoverGaveUpConfirmNothingWhenTheyWake` | Tell that from a restart. |
| The takeover's secret is not the cluster's. | None. A restore prints no takeover if its log shows that: `TestTakeover_NoTakeoverIsMadeWithoutTheVotersSecret` | Tell its signer from a stranger. |
| No disk has room for new logs. | None. No level is lost, and nothing falls: `TestDisk_LogsThatNobodyHasCostNoLevelAndInvalidateNoBlock` | Keep them. |

[What no system can do](what-no-system-can-do.md#old-voters-that-no-takeover-reaches) has the proofs for the last column.

## Options that lost

These were reasoned through, and not built.

| For | Option | Why not |
|---|---|---|
| a dropped takeover | Wait for its finality. | No halt for 13 minutes on Ethereum, where the promise has 50 s. |
| | Make the cluster unconfirmed again. | Its own answers are right. Stopping its cascades would silence no old voter. |
| too low a head | Order takeovers only by where they are posted. | Anybody could post an old one again. The cure needs the same defence, so the core lists the last 1,024 that it has read. |
| | Let a takeover expire some blocks after its head. | A node that is behind by less than that still hides the last restore. |
| another secret | Halt at any takeover that proves knowledge of the log. | Every reader, and whoever has a backup, could then halt the cluster. |
| | Sign only with the founding secret. | No cluster that has changed its secret could be taken over. |
| | Post a forgotten secret's revocation on settlement, where a restore would find it. | It needs the old secret and a transaction, where the operator's word must be enough. It does nothing for a secret that the cluster never had. |
| no room | Hold the block at local-unsafe. | It saves no log, and more consumers wait. |

**A wrong guess.** A low head seemed to need both restores' nodes to be compared. But the later restore already stopped itself when it found the earlier one's takeover.
Only a cluster that had posted none, or had signed with another secret, was hidden from it.

**The cost.** One request to settlement for each halt, until the takeover is final. And an abandoned attempt's takeover, if its operator posts it after all, stops a cluster that was confirmed by `--voters-stopped`.
