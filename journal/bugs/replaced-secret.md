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

**Cost.** One more flag for such a restore, or a transaction and settlement's finality. `--same-secret` is the operator's word, as `--voters-stopped` is. If it is false, the heir still ignores that takeover. That is open as false-same-secret, with a marked test.

## A backup from before the replacement

**How it showed.** A model that was testing the operator's tools restored such a backup with the new secret. That cluster heeded the withdrawn one, and said valid after a later backup's takeover.

**Cause.** The restore kept its saved log's key, and looked for a withdrawal only if it had a takeover to offer.

**Cure.** It also looks if the voter has another secret. If it finds one, it refuses, and names `--forget-old-secrets`. Such a restore reads settlement a second time.

**Test.** `TestTakeover_ARestoreFromBeforeASecretWasReplacedHeedsTheNewOne`.

**Not cured, and not tried.** A restore that has only the withdrawn secret, or that skips settlement, still heeds that secret. That is open as withdrawn-secret, with a marked test for each.

## The first admin secret (open: first-admin-secret)

A cluster from de916af3 keeps its first admin secret as its takeover secret. In one world its operator restores a backup with that secret, and the takeover must stop the old voters.
In the other a former operator has the same two files, and posts the same bytes. The cluster cannot tell them apart until it is told to forget the secret, which is the remedy.

A fresh secret at the upgrade would part the two. But it would be only on the voters' disks, which a disaster takes, and 659892ff has already agreed the old one.
