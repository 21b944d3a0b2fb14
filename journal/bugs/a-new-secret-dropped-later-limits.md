# A new takeover secret dropped later limits, with no warning

**Who found it.** A model that tested the operator's tools, by reading.

**How it showed.** In a story. An operator took a backup, and then set `auto_halt`. The backup was restored with `--forget-old-secrets`, at a voter that remembered nothing.
The other two voters remembered the limit, and dropped it. The confirmation asked about no setting, as the backup had none that an operator had chosen.

**Cause.** A voter took nothing but revocations from a memory that named another key, though only nodes and credentials are encrypted.

**Cure.** It also takes the limits, and the time of the last change. That time makes the confirmation ask about the nodes, as it does if the restoring voter remembers.

**Cost.** None. If no voter remembers, the change is lost with the rest of what came after the backup.

**Test.** `TestSettings_ANewTakeoverSecretDropsNoLimitThatAVoterRemembers`, which failed before.
