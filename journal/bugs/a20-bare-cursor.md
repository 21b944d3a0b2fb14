# A20-bare-cursor: a cursor that the new notices had reached got a gap

**How it showed.** Every data folder went back, and notices were numbered again from there. A subscriber returned once they had reached its number. It missed those, and got no error.

**The cause.** Nothing outside the data folders knew how far the numbers had gone.

**The cure, in part.** Each validator notes the latest notice's number in a file beside its configuration, before anyone can be given that notice. Voters report those counts for a bootstrap,
whose [first record](a17-old-disks.md) holds them. If any is beyond the log, notices were lost, and the numbers leap before another is made. One voter's file is enough, and an old file does no harm.
A lost cursor then gets -32010. The notices that the disks did hold are still served, up to the leap, where the cursor gets -32010 too.

**Tests.** The stories `TestNotice_ABareCursorThatTheNewHistoryHasReachedGetsNoGap`, `TestNotice_OneVotersCountShowsThatNoticesWereLost` and `TestNotice_ALoneValidatorWithAnEmptyDiskUsesNoNumberAgain`.
`TestNoticesLeapOnlyIfSomeAreKnownToBeLost` and `TestFormerNoticesAreServedUpToEachLeap`.

**Cost.** Each notice waits for one small write, but not for its sync, and for at most 100 ms. After a leap every subscriber starts again, even one that had none of the lost notices.
Checkpoints have two more optional fields, and a voter's report has its counts.

**What stays open: the counts go back too,** as when whole machines do. Take two worlds, with one notice so far. In the first, every voter just restarts. The next notice must be number 2, as notices have no gaps,
and the cursor 2 must then be served. In the second the cluster has made a notice 2, and every machine goes back to before it. The cursor 2 must then get an error. Every file, every reply and the request are the same in both.
Numbers that leap at every restart would be right in the second world, and a gap in the first. `TestNotice_ABareCursorGetsNoGapThoughTheWholeMachineWentBack` is marked.
A subscriber that keeps its last notice can tell, [by asking from one number before it](../../docs/using/api.md), and both clients do.

**A leap at the founding,** which cures [the halts](a17-old-disks.md), does not cure this. A disk that goes back to any time after the founding keeps the founding's number, so both worlds stay as they are.
It would help only if the machines went back to before the cluster first served. It was tried, and the marked test failed sooner than before: a new cluster gave no notice to the cursor 0, from which every subscriber begins.
To serve that cursor across the leap would be a gap, which Order forbids. A halt's number has no such promise.

## Tests that were replaced

No assertion changed. The stories that put every disk back were written for numbers that are used again, so their `keepDisks` now loses the counts too, and they keep that case.
`keepFolders` does what it used to.

## Since closed

[A copy of the log in the archive](../log-copy.md) cures what stayed open. With no archive it is [a stated limit](../what-no-system-can-do.md).
