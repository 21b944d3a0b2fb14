# A stopped voter left with the last copy of a log, and a low disk let no voter leave

**Found by** a model that was trying to break [an earlier cure](last-copies.md). The third row was a lead, by reading.

| How it showed | Cause | Test |
|---|---|---|
| Two voters were each stopped and then replaced, beside nodes that had pruned. Both commands succeeded, and a segment of finalized logs was on no disk. | Only a running voter was held back. | `TestMember_AStoppedVoterIsNotReplacedWhileItHasTheLastCopyOfALog` |
| While one voter's disk was low, no other could be replaced. The refusal said that it was "still copying". | The earlier cure took a low disk to lack its share, whoever else had the logs. | `TestMember_ADiskThatTakesNoLogsHoldsUpNoReplacementThatLosesNone`, `TestALowDiskSaysThatWaitingWillNotFillIt` |
| A new disk that restarted in mid-copy was ready without what only a stopped voter had. | It counted as new only while it had no segment. | `TestANewDiskThatRestartsInMidCopyStillWaitsForAVoterThatIsDown` |

**Cure.** One rule, in `internal/retention/leaving.go`, for a voter that runs or not. It may leave once each running voter that stays holds its share, and has asked it for whatever it could not get.
If it has stopped, or a disk is low, waiting may not help. Then the validators list the final blocks that they have. It may leave if those who stay, the newcomer and the archive have all that it has.
A stopped voter counts as having every unexpired block.

Belay cannot tell a stopped voter from one whose disk is gone, and the second must be replaceable. So `--disk-lost` gives the operator's word.

A new disk keeps the empty file `index/unfilled` until it has had its share.

**A failed try.** At first the others were told who was leaving only if it had stopped. The story lost its log all the same, when the voter was started and replaced at once.
By reading, a voter that had yet to ask the returned one said that no live peer had anything more. Now each must have asked it.

**What a testing model found in the cure.** A voter that was down counted as holding its share, so a running one left with the last copy (`TestAVoterThatIsDownDoesNotCountAsHoldingItsShare`).
No running voter could be replaced during a first filling from the nodes either. That was [mended later](no-replacement-while-filling.md). To spare `mayNeed` a voter that has just been asked did not cure it, perhaps as the voters are never equally far.

**Cost.** A dead voter's replacement is refused while the history is incomplete and a voter is still filling it, as in a cluster's first hours. So it is if some unexpired block is nowhere, and a voter has restarted since the death.
The operator then waits, or gives `--disk-lost`.

**Not covered.** Nothing stops an operator from destroying a disk before the command. A voter of 659892ff cannot say whether it holds its share, and is taken to.
A copy that was counted may later make room, if it is among the oldest on a disk that is full.
