# C9: a node 700 to 800 ms away was never heard after a restart

**How it showed.** The validator had no head from that node in 60 s.

**Cause.** A poll has 2 s. Connecting took 1.5 s of them, so the request for the head timed out, and that closed the new connection. Each poll did the same.

**Cure.** If connecting has left a call under a second, and less than it took, the call fails at once and the connection is kept for the next (`ethrpc/pool.go`). That goes for headers too.

**Test.** `TestRollback_NoFalseNoticeNeedsAFarNodeToBeHeardAtAll`.

**Cost.** The first poll of such a node fails, with a line in the log.

## What a separate model's review found

Nothing. With every node 500, 650 or 900 ms away, a restarted validator finalized a new pair of blocks within 9 s.
