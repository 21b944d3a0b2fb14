# Voters that had truly stopped booted again, and said valid during a halt

**Who found it.** A model that was testing the operator's tools, at 12f1ce31.

**How it showed.** Three voters lost power. The operator restored elsewhere, confirmed with a truthful `--voters-stopped`, and had a halt acknowledged. The old machines then booted, said valid, also of new logs, and that all was well.

| The old voters | At 12f1ce31 | Before this cure |
|---|---|---|
| had no archive | valid | valid |
| had an archive, and their folder was deleted from it, as the manual allows | valid | valid |
| had last restarted while the store took no writes | valid | valid |
| had an archive that took 30 ms a request | valid | silent, as a start now waits for the store |

**Cause.** The flag spared the takeover, though the operator's word is only about the present. And a start looked for an heir only by way of its own copy in the store.

**Cure.**

1. The flag skips the wait, and not the takeover. The confirmation carries the block that has it. If settlement drops that block, the cluster acknowledges no halt until it is posted again.
2. A confirmation writes one small object under `given-up` for each cluster that it replaces. A start waits for that listing, and a running voter makes it every 10 s, and halts. An error or a damaged object is never taken for none.

Voters that have all stopped start only together. So a restore on one of their own machines needs no takeover: that voter has left them. The machine must show this by its memory files, which must be no copies.
A machine that became a voter's only by an unconfirmed restore notes that it owes the takeover, or a second restore there would be spared. [So does a drill's](drill-passed-for-an-old-voter.md).

| Also considered | Why not |
|---|---|
| Demand the takeover after every restore | It would also cover a machine that had missed its own removal. But every restore in place would need a funded account, though no old voter can start. It is the next step if that case is ever met. |
| Spare it if the voters keep their names and addresses | A second site, or a second Kubernetes cluster, has the same ones. |
| Spare it if there is an archive | Voters of 12f1ce31 do not read the new object. |
| Confirm, and only withhold the replies to halts | The old voters would still say valid after the heir's notices. |
| Sign the object with the takeover secret | It matters most when the heir lacks that secret. It is sealed with the cluster's key, like the copies, with which whoever has a backup and the bucket could already cause a halt. |

**Cost.** A restore on a new machine needs one transaction on settlement before its confirmation. On real processes, with 1 s blocks, that took 3 s more. A start makes one more listing, and each voter one more every 10 s.
A staging copy that is restored without `--drill`, and shares the real cluster's prefix, now halts that cluster.

**A machine that had missed a change.** The restore ran on a voter that the others had replaced while it was down. Or it ran on the first machine, after an heir elsewhere had stopped. Neither asked for the takeover, and the others said valid when they started again.
It is now asked for if the cluster has no archive and `voters` leaves out any that the machine knows of. A voter that is kept must take part in the start, and so has left the old cluster.
It is also asked for if settlement has a takeover that the saved log lacks, which the search for withdrawals finds on its way. The cost is a transaction for a recovery onto fewer or new voters with no archive.
A third way, a skip of the restoring machine, needs an archive now. The tests are `TestTakeover_ARecoveryOnAMachineThatMissedItsRemovalNeedsIt` and `TestTakeover_ARestoreOnAMachineThatMissedAnotherNeedsIt`.

**What is left (old-voters-return).** With no takeover and no archive, the old voters see the same disks, chains and settlement as after a plain power cut, when they must serve.

**Tests.** `test/stories/takeover_stopped_test.go`. The finder's four cases hold on real processes, once they post the takeover that they are asked for.
