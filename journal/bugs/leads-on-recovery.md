# Three leads on recovery that were real

**Found by** a model that read the cures of restores. Each test failed before its cure.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| A restored voter stopped a serving cluster when its leader paused. | Its review had passed just as it first heard that leader, and was kept while the cluster acknowledged more. | Hearing a leader ends a review. | `TestAReviewFromBeforeTheLeaderWasHeardStopsNoCluster` |
| A log seemed to lack an act of its own start, which would halt every chain after a plain restart. | A copy that ends before a seal drops a void, and the next act takes its number. | Acts, halts and notices are compared without their numbers. | `TestALogLacksNothingOfItsOwnStartThoughThatEndsBeforeASeal` |
| A lost halt in the store halted nothing, and would be deleted. | Tails with no whole log, or beyond a gap, counted as held. | Each part names its writer's last halt, act and notice, and the log must have those. | `TestACopyThatNoRestoreCanReadStillShowsALoss`, `TestASummaryShowsALostActHaltOrNoticeAndNothingElse` |

**A failed try.** The last cure first searched the tails' records for acts that the log lacked. A testing model showed that this halted a cluster after a clean restart:
several voters propose each automatic abandon, and all but one are refused.

**Cost.** About 50 bytes in each part. An earlier release's tails have no summary, and still count as held. A restore can neither list nor take what such tails hold.

**Dismissed: an unreadable memory file counts as empty.** The log's state file has the same histories and revoked names. With both gone, histories count as parted, and the voters wait.
Four in five seeds of the protocol's simulation run with no memory at all. An unreadable mark does not vouch for [a copied folder](copied-folders.md). To refuse the start would let one damaged side file stop a voter.
