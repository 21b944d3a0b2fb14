# A takeover that a replaced secret signed stopped nobody

**Who found it.** A model that was reviewing the design.

**How it showed.** One restore replaced the takeover secret. A later one had an older backup and the old secret. It waited out its takeover and acknowledged a halt, while the first cluster said valid.

**Cause.** A change of secret left no trace that both could read.

**Cure.** `--forget-old-secrets` goes ahead only once a log on settlement, the old secret's withdrawal, is final. Each restore looks for one, and then offers no takeover.
Its topic is a hash of the cluster's key, so no stranger can make one.

It was considered to have the cluster halt, and not stop, at a forgotten secret's takeover. A thief could then halt it at every block, which the flag is there to end.

**Test.** `TestTakeover_NoHaltIsAcknowledgedOnOneThatAReplacedSecretSigned`.

**Cost.** Replacing the secret takes a transaction and settlement's finality. A restore that has a takeover reads settlement a second time, from 256 blocks before its saved log's finalized one.
Whoever has a backup can post a withdrawal, and later restores then need `--voters-stopped`.

## A backup with no key (keyless-backup)

**How it showed.** The heir of a backup of de916af3 took the restoring voter's secret, which was not the one that the lost cluster came to have. A restore of a later backup then offered a takeover that the heir ignores.

**First answer.** Every such restore could post its own key and wait for finality. That was left unbuilt, as it would hold up each for a quarter of an hour. A model that checked the proofs objected that refusing would cure it.

**Cure.** A restore or a recovery from a log with no key refuses, until the operator gives `--same-secret` or `--forget-old-secrets`. The second waits for a final withdrawal of every key but the voter's, and each later restore looks for that kind too.
Its data has a hash of the cluster's key, so a stranger who has seen the topic cannot withdraw the heir's.
A first version read settlement's receipts once for each kind, and timed out under load. One reading now finds both.

**Test.** `TestTakeover_NoneIsOfferedThatTheHeirOfABackupWithNoKeyWouldIgnore`. It replaces a marked test of the core alone, which demanded that the heir heed a key that it never had. Any stranger could then stop it.

**Cost.** One more flag for such a restore, or a transaction and settlement's finality. `--same-secret` is the operator's word, as `--voters-stopped` is. If it was false, the heir still ignored that takeover: see [below](#every-way-round-the-withdrawal).

## A backup from before the replacement

**How it showed.** A model that was testing the operator's tools restored such a backup with the new secret. That cluster heeded the withdrawn one, and said valid after a later backup's takeover.

**Cause.** The restore kept its saved log's key, and looked for a withdrawal only if it had a takeover to offer.

**Cure.** It also looks if the voter has another secret. If it finds one, it refuses, and names `--forget-old-secrets`. Such a restore reads settlement a second time.

**Test.** `TestTakeover_ARestoreFromBeforeASecretWasReplacedHeedsTheNewOne`.

## Every way round the withdrawal

A model that reviewed the known issues found that four of them needed only refusals, and found a fifth. Its trial had 11 new lines, and deleted 42.

| Bug | How a cluster came to ignore a takeover, or stopped for an old one | Cure |
|---|---|---|
| false-same-secret | `--same-secret` was false. | The flag is deleted. A log with no key needs a final withdrawal, even at a voter with no secret, whose cluster would take the first that it is offered. |
| withdrawn-secret | A restore had only the withdrawn secret, and kept it. | Every restore that keeps its key looks for a withdrawal, and refuses. |
| skipped-settlement | A restore that skipped settlement saw no withdrawal, and named no head. | Nothing may skip it, not even a drill: no cluster answers without it. The note of a machine's own takeovers is deleted. |
| a third secret | A withdrawal named only the saved log's key. An old backup went to a third secret, and the second stayed good. | A withdrawal covers every key but the new one. The older kind is still read. |
| a drill's backup | A drill changes its key with no withdrawal, and its backup could be restored in earnest. This was found while curing the others. | A drill's log counts as naming no key. |

It was considered to let the latest withdrawal decide, so that two replacements within 256 blocks do not each withdraw the other's backups. A thief with a backup could then take back the withdrawal of the stolen secret. So any withdrawal counts, and such a backup needs one more new secret.

**Tests.** `test/stories/takeover_secret_test.go`, and `TestTakeoverOfAnotherMachineFromBeforeARestoreThatTriedToSkipSettlementIsHarmless`.

**Cost.** Each of these restores takes a transaction, and settlement's finality. So does every restore of what de916af3 saved. Whoever has a backup can post a withdrawal, and so make the next restore that much slower.

## A new secret that had been withdrawn

**How it showed.** The secret was replaced twice within 256 of settlement's blocks. `--forget-old-secrets` then took the second again, as the withdrawal that had spared it was still recent. [A second model](../breaking-last-copies.md) found that.

**Cure.** The restore also looks for a withdrawal of the new secret, from the block of the one that spared it up to settlement's head.

**Test.** `TestTakeover_NoRestoreTakesAsItsNewSecretOneThatHasBeenWithdrawn`.

**Cost.** Whoever has a backup, and posts a withdrawal after each of the operator's, can keep a restore from going on. Those are the same bytes as the operator's own second replacement. Only a new cluster then helps.

## A withdrawal that was posted again

**How it showed.** The secret was replaced twice. A stranger posted the first withdrawal again. A restore that was given the second secret then took it, and one with the third was refused. The stranger could keep that up for ever.
No wrong answer was seen. But the second secret may have been replaced because it was stolen.

**Cause.** A withdrawal counted as of the block that held it, and its bytes were good for ever.

**Cure.** It carries a date, settlement's next block when it is printed, under the same keyed hash. Only that counts, so a second posting changes nothing.
It was considered to refuse a key that any earlier withdrawal in sight had ended. That misses what is older than the backup, and leaves the stranger able to stop every restore.

**Test.** `TestTakeover_AWithdrawalThatIsPostedAgainBringsBackNoSecret`. Both cases failed before.

**Cost.** The 256 blocks now run from the printing, and not from the posting. 12f1ce31 does not see a dated withdrawal, so its `restore` must not be used after one. Its own undated kind still withdraws, as of its block, but spares nothing.
Whoever has a backup can date one far ahead, and anybody can then post that again. It only makes restores refuse.

**What is left.** An operator who gives a stale secret is shown a new withdrawal, and may post it.

## The first admin secret (first-admin-secret)

A cluster with no `takeover.hex` took its first admin secret as its takeover secret. In one world its operator restores a backup with that secret, and the takeover must stop the old voters.
In the other a former operator has the same two files, and posts the same bytes. The cluster cannot tell them apart.

| Option | |
|---|---|
| Each voter makes a secret at the upgrade | The voters' would differ, and be only on the disks that a disaster takes. |
| A running validator refuses a new admin secret | A stolen admin secret can void blocks, and would stay good for a quarter of an hour. The former operator could stop the cluster as before. |
| **No cluster begins to heed an admin secret** | Taken. A cluster with no `takeover.hex` has no key, and `belay status` says so. A lone validator that makes its admin secret makes this one too. |

A cluster to which an earlier release gave such a key keeps it, as its backups name it. `belay doctor` says so, and `belay admins rotate admin` refuses, until the takeover secret is replaced.
If the admin secret was rotated already, or its file is overwritten, nothing shows where the key came from. The changelog therefore has the step for every such cluster.

**Tests.** `TestTakeover_AnAdminSecretThatWasRotatedStopsNoCluster`, `TestAnAdminSecretThatIsAlsoTheTakeoverSecretIsNotRotated`.
