# The last copies of finalized logs were deleted

**Found by** a model that was testing storage, and one that was looking for guesses.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| `members replace` lost the oldest segments. | With two voters no segment is spare. Both copied newer ones, and dropped the oldest. | Halfway through a replacement, second copies make room first. Nothing makes room until another voter has said what it has. | `TestSecondCopiesMakeRoomBeforeTheOldestWhileAVoterIsBeingReplaced` |
| 7 s of low disk space emptied the index, which said `done` and never refilled. | It deleted anything to restore its reserve, and only a restart walked again. | `squeeze.go`: for five minutes no last copy goes for other files' sake. The backfill begins again once there is room. | `TestOtherFilesPushNoLastCopyOffTheDisk` |
| Disks that were replaced in turn lost what the node had pruned. | A node with the finalized head was taken to have every receipt. | `share.go`: readiness waits for the disk's share of what the peers have, also below a hole. An empty disk waits for a voter that is down. | `TestANewDiskIsNotReadyWithoutWhatOnlyItsPeersHave`, `TestANewDiskWaitsForAVoterThatIsDown`, `TestArchive_ANewDiskCopiesLogsThatTheNodesHavePruned` |
| A voter was removed with the only copy of what the node had pruned. | A removal waited only for dead chains' logs. | A running voter leaves only once each that stays holds its share. | `TestArchive_AVoterIsNotRemovedUntilTheOthersHoldTheirShares` |
| Logs of the last two days expired. | A segment was dated by its highest block, which had been rolled back long before. | It is dated by its latest, and none expires while it reaches an unexpired finalized head. | `TestAnOldRollbackExpiresNoNewLog` |

**A bug in the cure,** found by a model that was testing the operator's tools. `belay chains add` made every validator unready at once, as each lacked its share of the new chain.
Readiness now waits only for the chains that there were when the validator was first ready (`TestArchive_AnAddedChainMakesNoValidatorUnready`).

**Cost.** `/readyz` waits for a new disk's whole share, which may take hours, and after a restart for a walk of the seals. In a shortage, new blocks may use half of the reserve, or go unwritten for five minutes.

**Not covered.** The budget, and a shortage that lasts, still drop the oldest segments. Voters' lists of segments are up to 20 s old, so in a very fast filling a holder drops its oldest before its spare copies.
A voter of 659892ff cannot say whether it holds its share, and is taken to. A removal does not ask whether the voters that stay have room for their larger shares.
The rule for a voter that leaves was [mended further](a-voter-left-with-the-last-copy.md).
