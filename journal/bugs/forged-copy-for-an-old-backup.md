# A restore of an old backup took a forged copy of the log

**Who found it.** A model that listed the limits in the threat model.

**How it showed.** The backup was from before the upgrade. Somebody who had it, and the store's credentials, wrote a later copy with a halt of their own. The restore took that copy unasked.

**Cause.** Signatures were checked only if the backup's own release had made them, so that 659892ff's copies would pass.

**Cure.** They are always checked: by the backup's key, or by the restoring voter's if it has none. A later copy that is not signed must be named.

Each copy that a restore offers now also lists what it has beyond the backup or disk. That helps to tell a forged one. The halt for a late loss had promised such a list, where `belay recover` only asked for a name.
Tails with no whole log cannot be applied, so nothing lists their acts. That halt now says that the command lists what it can read.

**Tests.** `TestUpgrade_ARestoreOfAnOldBackupAsksBeforeItTakesACopyThatNoVoterSigned`, and `TestUpgrade_ARestoreOfAnOldBackupTakesTheCopyThatTheUpgradedVotersSigned` for what must still work.

**Cost.** A copy that 659892ff wrote looks just like a forged one. So it needs `--copy NAME`, if it is later than the backup or disk.
