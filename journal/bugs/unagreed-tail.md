# A halt that was never acknowledged halted every chain when a skipped voter returned

**Who found it.** A model that was testing the core, at 12f1ce31.

**How it showed.** The leader was cut off during a call to halt one route, and died. A second voter went down, and the operator truthfully skipped the first. When that returned, every chain was halted as if the cluster had started from old disks.
The notices' numbers leapt, so current cursors got an error, and the unacknowledged halts came into force.

**Cause.** The returning voter compared its whole old log with the cluster's, and took its uncommitted tail for agreed.

**Cure.** A start that skips a voter records the history and the last term of the log that it goes on from. A log that ends in an earlier term of that history has nothing agreed that this one lacked, as in any raft election. It is deleted with no halt.
A log that ends in an unfinished start gives no term, as that term outranks entries which the log may lack.

**Cost.** One optional field of a record and of the checkpoint, under rules 4. The name of a displaced log's backup has its term.

**What is left (unagreed-tail).** The tail is of the last term that the others saw, or a later one. In one history it was never agreed. In the other it was acknowledged, and a voter that held it has gone back to an old disk. Every log is the same in both, and the second demands the halt.

**Tests.** `test/stories/disk_unagreed_tail_test.go`. The finder's case holds on real processes, and failed before. Its second voter must now reboot, as a crashed one needs no skip.
