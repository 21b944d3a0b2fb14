# A voter with a new disk voided a block that the others' indexes showed as finalized

**Who found it.** A model that was testing [finality from the index](finality-in-the-index.md), before its release.

**How it showed.** A log and its consumer were finalized after the backup, the log's chain died, and the agreed log was lost. One voter had a new disk, and two kept their indexes.
A void of the log's block was refused at one of those, and accepted at the first, in 3 of 3 runs. The finalized consumer became invalid.

**Cause.** The refusal read only the index of the validator that was asked.

**Cure.** If a block is unread, and may have been finalized before the restore, every voter is asked about its index. One that does not answer makes the void retry.

| Also considered | Why not |
|---|---|
| Refuse until the chain is abandoned | A voter that is down or slow could still have the block after that. And a live chain would have to be abandoned for a void. |

**Cost.** One more path between validators, `/lost-finality`, which is used only under rules 4. Such a void waits until every voter runs, or is removed.

**What is left.** A voter answers only for blocks that it could give back now: up to 1,024, with no gap after the last block that was read. The status names the first of those.
An index that has lost a block, or its mark, says that it was not final.

**Test.** `TestRestore_AVoterWithANewDiskVoidsNoBlockThatAnothersIndexShowsAsFinalized`.
