# A voter with a frozen or full disk looked well

**Who found it.** Two models, at 12f1ce31: one staged faults of the machine, and one played an operator on call.

**How it showed.** A follower's disk was frozen for 60 s. It was ready, and no voter had a trouble. Another voter was then restarted cleanly, and a halt failed.
With a full disk, only that voter said so, and `belay doctor` passed its data folder. When a second disk filled, the trouble gave way to "no quorum", whose advice is to start voters or to recover.

**Cause.** Only a write that had failed counted, no heartbeat told of it, and a validator listed only its first reason to be unready. The doctor made an empty file, which a full disk takes.

**Cure.** A write that has taken 10 s makes the voter unready, as a full disk does. Heartbeats carry both, and each peer lists the trouble with the voter's name. It stays listed with no quorum. The doctor writes 64 KiB, and syncs them.

**Cost.** One optional field of a heartbeat. A voter whose disk needs over 10 s for a whole log is unready meanwhile.

**What is left.** `belay members` still calls such a voter alive, and the page does not name it.

**Tests.** `test/stories/disk_failing_crashpoints_test.go`. The finder's case of a frozen file system holds on real processes. That of two full ones was not run again, and no test has the doctor's write.
