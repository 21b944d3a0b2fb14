# A voter misjudged whether the store was down

**Who found it.** A model that was testing the cures of the log's copy.

**How it showed.** The store refused as the voters started, and returned. A halt was acknowledged 2.3 s later, unstored. Beside a silent store, a voter that had just started gave retry for a halt for 10 s.

**Cause.** A failed write of the whole log counted until the next try, up to 5 s later, unless a tail had failed too. And it counted from its beginning, so one that hung counted as no time at all.

**Cure.** A failure counts only if it began after the store last began to take tails, and only for half a second, or while the next try hangs. A reply that waits ends the pause before that try.

**Tests.** `internal/logcopy/stored_test.go`. The third is the same mistake long after a start.

**Cost.** Beside a store that takes tails and refuses whole logs, a halt's reply can wait a second longer.

## A restore beside a silent store

Another testing model found that `belay restore` took a minute to fail, since a listing may rightly be that slow. It now first reads one object that does not exist, and gives that 10 s.
The test is `TestRestoreSoonSaysThatTheStoreIsSilent`.
