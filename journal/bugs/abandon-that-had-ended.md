# A restore brought back an abandon that had ended

**How it showed.** A model that tested the operator's tools abandoned chain A by force, took a backup, and readmitted A. Later the backup was restored and confirmed.
Within a second, every block that had consumed A's unposted logs was invalid for ever, though A was healthy.

**Cause.** The readmit was lost with the log, and the confirmation put the backup's abandon in force with nobody asked. `recover` did the same. So did an ordinary abandon of a chain that had come back, if its nodes were down at the confirmation.

**Cure.** The cluster cannot tell whether an abandon has ended, so it does not guess. The confirmation is refused until each abandoned chain is readmitted, or named in `--still-abandoned`. Until then an ordinary abandon can be readmitted too.
A retirement cannot end, and needs no word. The core is unchanged.

The restore could have dropped the abandons instead. But that would silently lose a decree which the backup holds, and which is promised to last until a readmit.

**Tests.** `TestARestoreDoesNotUpholdAnAbandonThatHasEnded`, and `TestRestoreDoesNotUpholdTheAbandonOfAChainThatCameBack` for an ordinary abandon.
The operators of the stories, the simulation and the strict check now name every abandoned chain when they confirm, so they meet the same states as before. No judge has changed.

**Cost.** `admin_confirmChains` with no parameter is refused if the backup has an abandoned chain. That is one more step for the operator.
