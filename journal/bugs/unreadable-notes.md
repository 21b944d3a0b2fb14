# A memory file that could not be read passed for none

**Who found it.** A model that [searched the source](../what-passed-for-well.md) for errors that are taken for "none".

| How it shows | Cause | Cure | Test |
|---|---|---|---|
| Every voter has an old disk, and the system refuses to read the memory files, as after a command that ran as root. The cluster starts without its halt, and writes new ones. | Any error gave an empty note. | A validator or a restore does not begin while one of those files is there and cannot be read. | `TestDisk_AMemoryFileThatCannotBeReadIsNotTakenForNone` |
| A skipped voter returns with a lost halt, and fails once to list or read the log that it has set aside. The halt is not put back until its next start. | It looked only when a log was set aside. | It looks again every 10 s, at those that it has not read. | `TestDisk_ADisplacedLogThatCannotBeReadIsReviewedOnceItCan` |

**Cost.** A voter whose memory files are on a failing disk stays down until an operator mends or deletes them.

**What is left.** A file that fails only just after that check, or is damaged, still counts as lost.
