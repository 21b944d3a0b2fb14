# C11: forged batches in a row outlasted Recovery's 20 s

**How it showed.** Behind twenty forged batches, a chain's real block took 40 s to be cross-safe.

**Cause.** A refutation waits for a sign of life from after its block was seen. Each block counted as seen only once it joined the branch, so each waited for its own.

**Cure.** A posted block has existed since its batch. It now counts as seen from when that settlement block was agreed (`digest/settled.go`), so all share one wait. This replaces the same rule for a conflict's block alone.

**Tests.** `TestForgery_TwentyForgedBatchesInARow`, which now takes 2 s, and `TestABlockBehindAnInvalidBatchCountsAsSeenFromWhenItsOwnWas`.

**Cost.** None. Each forged block is still read twice and has its own notice, one after the other, so enough of them take over 20 s.
That stays open as C-many-forged-batches: a chain can post more than any validator reads in that time.

Take any number of batches in a row, before the real one. In one world all are forged, and the real block must be cross-safe in 20 s. In the other the last is sound, and settles in its place.
Settlement looks alike in both, so every one must be read first. To read four at once would move the bound from about 40 batches to about 160 on the test's node. That is work on speed, and was not built.
