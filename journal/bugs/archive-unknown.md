# A restore knew of no archive, and did not ask

**Who found it.** A model that read the rules of recovery.

**How it showed.** The archive was set up after the backup, and the new machine's file lacked it. The restore took the backup alone, and lost a halt that the store had. With a backup of de916af3, a wrong prefix did the same.

**Cause.** A missing setting counted as "there is none". The backup and the file are the same whether or not an archive came later, so only the operator can know.

**Cure.** `belay restore` with no archive, or with one that has no copy, needs `--copy none`. A drill does not. Nor does `belay recover` with no archive, which has its voter's own file.

**Tests.** `TestRestoreAsksForAnArchiveThatWasSetUpAfterItsBackup`, `TestUpgradeRestoresAReleasesBackupAndReadsItsArchive`.

**Cost.** A script that restores a cluster with no archive needs that flag. [An earlier cure](a-restore-passed-over-the-archive.md) had shunned this cost.

## With no archive, a restore loses what came later (open: no-archive)

Take a backup. In one world an operator then halts a chain and revokes a key, and in the other nobody does. Every disk is then lost. The backup, the chains and settlement are the same in both, now and for ever.
The first demands the halt and refuses the key, and the second demands the opposite. So no restore can be right in both. It comes up halted, and the operator, who does know, repeats the acts.

To revoke every key at such a restore would be safe in the first world. In the second it cuts off every sequencer's announcements and declarations, so it was not built. [The confirmation asks instead](revoked-key-came-back.md).
