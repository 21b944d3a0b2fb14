# A rollback in the middle of an upgrade paged "two readings differ"

**Found by** a testing model, on real processes at d86e8271, in two of three upgrades with rollbacks.

**How it showed.** The upgraded voter raised `BelayReadingsDiffer`, whose runbook says to empty a disk. No answer was wrong.

**Cause.** A block was undone while it awaited a hashing, so the voter's own failed, and it asked a peer of 12f1ce31. That gives no sum of fingerprints, and its zero was taken for another sum.

**Cure.** Such a reply says nothing of the fingerprints, and the next validator is asked. It never could serve as the first hashing, so this costs nothing.

**Test.** `TestAPeerThatGivesNoFingerprintsIsNotSaidToDiffer`.
