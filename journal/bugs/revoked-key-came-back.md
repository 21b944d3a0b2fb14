# A revoked key worked again after a restore

**Who found it.** Models that read the rules of recovery. One objected that the proof of [no-archive](archive-unknown.md) does not cover keys.

**How it showed.**

1. A key was revoked after the backup. From the confirmation on, its holder could announce rewinds again.
2. A revocation was acknowledged while the store was slow, and was lost with the disks.
3. The cluster started from old disks. A returning voter put its halts back, but not its revocations. It logged only the first 20 lost acts, so it might not even name them.

**Cause.** A revocation counted as an act that an operator can repeat at leisure. But the restore's halt does not stop a key.

**Cure.** The confirmation refuses while any key is in force, until the operator gives the code of just that list. It asks after a restore from the archive too, as the store may have been down.
A revocation's reply waits for the store, as a halt's does. A returning voter revokes its keys again, and logs each lost act on a line of its own.

**Tests.** `TestRestoreIsNotConfirmedUntilItsKeysAreVouchedFor`, `TestRestore_AnAcknowledgedRevocationIsInASlowStore`, `TestDisk_AReturningVoterLogsEveryLostActAndRevokesItsKeysAgain`.

**Cost.** A script that confirms a cluster with keys must pass on the code. A revocation's reply takes one write, and is retry if that takes over 1.5 s. Belay still cannot know what was revoked: it relies on the operator's answer.
