# B12: a second copy of a forced abandon undid its readmit

**How it showed.** In the core alone. The agreed log may take a record twice. A copy that came after the readmit abandoned the healthy chain again, and its consumers became invalid.

**Cause.** A forced abandon ignores its basis, and a readmit left no trace.

**Cure.** The core keeps the revision that the last readmit gave, and refuses any abandon that was judged before it.

**Test.** `TestASecondCopyOfAForcedAbandonDoesNotUndoItsReadmit`.

**Cost.** One optional field in a checkpoint, `Readmitted`.

## Tests that were replaced

The core's model took such a copy, and so `TestAgreesWithModel` demanded the bug. The model now counts readmits, and demands that the copy is refused (`observeSilence`). Nothing else in it changed.
