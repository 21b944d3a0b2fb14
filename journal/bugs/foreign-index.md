# A drill's index is believed by the real cluster (C-foreign-index)

Found by a model that tested [the notes of digests](forgotten-digests.md).

**How it showed.** A drill, started from a backup, finalized a fork of chain A. The real cluster was then restored on that machine, with `index` left there. With A dead, the drill's log was
"valid finalized", and the real one "invalid no-such-log". With A alive the disk healed, but the drill's logs had been written to the real archive under an agreed digest, and gave the same answers.

**Cause.** Marks of finality are believed, whatever history wrote them. Checks use them. `assemble` in `internal/logindex/upload.go` begins at the mark for a segment's top, which the backfill may not yet have put right.

**Why it is open.** Two cures were weighed, and neither was built. To drop a chain's marks when one contradicts the agreed finalized head misses a drill that stopped below that head. To believe only what parent links
have reached withholds answers after every start until the backfill has walked a week, and for ever below a gap in a dead chain. A sound cure would record which history wrote the marks, which changes the index's format.

Until then, [never give a drill's `index` to the real cluster](../../docs/running/operations.md). `TestArchive_ADrillsIndexIsNotBelievedByTheRealCluster` is marked for it.

**Cured later,** by [naming each mark's writer](../only-copies.md#marks-of-finality). That test is no longer marked.
