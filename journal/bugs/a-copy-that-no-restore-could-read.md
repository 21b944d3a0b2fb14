# A copy counted though no restore could read it

**Who found it.** Models that were testing the operator's tools and the object store, and one that read the code.

**How it showed.** A restore lost an acknowledged halt after the store had come back empty, a gateway had answered a write with a page, a listing had taken 12 s, or a write 2 s.

**Cause.** The writer took any status 200 for a write, never looked at its objects again, and listed before it wrote a whole log. A halt's reply waited 80 ms at most.

**Cure.** `internal/logcopy/stored.go` says when an entry is stored, and audits that. A write needs an ETag. Listing follows writing. A halt's reply waits until the halt is stored.
A trial said retry for as long as the store was down. That was not taken, as an operator must be able to halt during that outage and know it.

**Tests.** `test/stories/restore_log_copy_stores_test.go`, and `TestAnAuditCallsForAWholeLogOnlyIfARestoreWouldFallShort`.

**Cost.** Each voter lists its copy every 10 s. A halt's reply waits for a slow store, a second for one that refuses, and 5 s for one that hangs.

**Left open.** Notices and other acts wait 80 ms at most. The audit reads names, so it misses damage inside an object.
To read each object back was weighed, and not built. It would double the store's requests, and find only damage that came within seconds of the write. A new whole log mends any damage within 1,200 tails, and a restore says when it meets some. It is listed as `damaged-copy`.

**The first cure had bugs of its own,** which a model that was testing it found. A listing that was lost in an outage held every halt's reply for a minute; a whole log now ends the doubt too.
Each repeat of a halt waited for a later entry, so none was acknowledged beside 3 s writes. One refused write, or an old failure of a whole log, made the store count as down. A route's level did not wait at all.
