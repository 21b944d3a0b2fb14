# Three leads on recovery that were real

**Found by** a model that read the cures of restores. Each test failed before its cure.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| A restored voter stopped a serving cluster when its leader paused. | Its review had passed just as it first heard that leader, and was kept while the cluster acknowledged more. | Hearing a leader ends a review. | `TestAReviewFromBeforeTheLeaderWasHeardStopsNoCluster` |
| A log seemed to lack an act of its own start, which would halt every chain after a plain restart. | A copy that ends before a seal drops a void, and the next act takes its number. | Acts, halts and notices are compared without their numbers. | `TestALogLacksNothingOfItsOwnStartThoughThatEndsBeforeASeal` |
| A lost halt in the store halted nothing, and would be deleted. | Tails with no whole log, or beyond a gap, counted as held. | Their records are searched for acts, halts and seals that the log lacks. | `TestACopyThatNoRestoreCanReadStillShowsALoss`, `TestRecordsWithNoWholeLogShowALostActHaltOrNotice` |

**Cost.** Such tails cannot be applied. So an act in them that was refused may halt needlessly, and a lost notice whose number was used again is missed.

**Dismissed: an unreadable memory file counts as empty.** The log's state file has the same histories and revoked names. With both gone, histories count as parted, and the voters wait.
Four in five seeds of the protocol's simulation run with no memory at all. An unreadable mark does not vouch for [a copied folder](copied-folders.md). To refuse the start would let one damaged side file stop a voter.
