# Trying to break the seal, the log's copy and the takeover

The [seal](seal.md), the [log's copy](log-copy.md) and the [takeover](takeover.md) were tried with real processes, by a model that had written none of them.

## What broke

| Case | What happened | Cure | Test |
|---|---|---|---|
| A drill that has its own admin secret is restored for real. | The command printed a takeover that the real cluster ignored. That one said valid after the new one's halt. | A drill's log yields no takeover. | `TestARestoreOffersOnlyATakeoverThatAllOldVotersHeed` |
| A given-up voter's settlement node is frozen, restarts behind, and comes back to the same head. | Each change of head counted as a sign of life, and the voter said valid after the new cluster's halt. | A head that the node had shown before is no such sign. | `TestTakeoverOutwaitsAClusterWhoseSettlementNodeHasFrozen` |
| A second restore goes on from the first one's log, while settlement's nodes are behind. | It named the lower head. So the first one's takeover stopped it, and its own stopped nobody. | A restore names no lower head than the one that it continues. | `TestARestoreIsLaterThanTheOneWhoseLogItContinues` |
| The command asks for `--copy NAME`, and the backup has more than that copy. | It lost an acknowledged halt. `recover` chooses in the same way, and writes over the disk. | The name picks the cluster, and the later log of that cluster is taken. | `TestRestore_NamingACopyLosesNothingOfALaterBackupOfItsCluster` |
| The store comes back after `--copy none`, and the operator restores again. | It took the first attempt's stale log for the latest copy. | Such a restore replaces no copy until it is confirmed. | `TestRestoreThatSkippedTheArchiveReplacesItsCopyOnlyOnceConfirmed` |
| The latest copy's whole log is missing. | An earlier copy was taken, with no warning. | The command fails, and offers the others. | `TestRestoreOffersTheCopyBeforeOneThatCannotBeRead` |
| A whole log from before a restart is damaged. | Every restore failed, and advised only `--copy none`. | A copy that a sound one follows need not be readable. | `TestRestore_DamageToACopyFromBeforeARestartHindersNoRestore` |
| The store takes 1.6 s over a request. | The cluster could never be confirmed: each call began a listing and a write afresh, with 3 s for both. | An attempt outlasts its call. | `TestRestoredClusterIsConfirmedThoughItsArchiveIsSlow` |
| A listing takes over 10 s in all. | It failed. Nothing is renewed, deleted or restored without one, so it could only grow. | The limit is for each page. | `TestAListingGoesOnForAsLongAsItsPagesCome` |
| The store takes tails, and refuses the whole log. | There was no usable copy, and `belay_log_copy_failing` was 0. | It covers the whole log too. | `TestAWriterWhoseTailsHaveNoWholeLogIsFailing` |

Old objects are now deleted 16 at a time. Three voters write six a second, so one at a time falls behind once a request takes 170 ms. That was reckoned, and not measured.

**A wrong cure.** The first cure for the slow store retried until it succeeded. A confirmation that had failed in an outage then replaced the later copy as soon as the store came back,
which undid the cure for `--copy none`. Now each call begins at most one attempt, and none before the whole log is stored.

## What held

- Four clusters of three voters and a reader each took ten faults, drawn from these: two or three voters set to crash before a seal, with a lost disk or none; a paused leader; the store and the leader killed together.
  Three chains kept rolling back, and halts kept coming. They told 288 notices and acknowledged 236 halts. No notice changed, and no cursor got an error.
  Each then lost every disk three times, and was restored from a backup of its first second. Every notice and halt came back.
- A given-up voter said nothing valid, and opened no gate, when it was paused through the takeover, cut off from settlement, or restarted or woken on a frozen node. Nor did it once settlement dropped a takeover that it had read.
- `restore`, `status`, `halt`, `chains confirm`, `notices` and `undone` did as the manual says beside `meridian up`. A wrong `--void` or `--copy` was refused.

## What remains

- A restore reads tails one by one: 4 s for 100 s of log, from a store that takes 30 ms, on a busy machine. If old voters still run, they may delete one meanwhile. The command then fails, and can be repeated.
- A restore from an earlier cluster's backup, on settlement nodes that are rising but still below the last restore's head, makes a takeover that the last cluster ignores. Such nodes count as lying.
- A given-up voter that restarts forgets which heads its node had shown. If that node then rises through old blocks, it counts as lying too, and the voter may say valid until it is frozen again. That was not tried.
