# A restore failed with under 256 MB free

**Found by** a model that was testing the record of transfers.

**How it showed.** On an empty disk of 200 MB, `belay restore` refused a backup with 64 undone transactions: "the disk has under 256 MB free". The log was not restored.

**Cause.** [The cure that restores undone blocks](undone-hashes-lost.md) wrote them by the rule of a running record, which leaves 256 MB to the agreed log and the log index.

**Cure.** A restore may use that reserve. To warn and go on was rejected, as the backup may have the only copy of those blocks.

**Test.** `TestARestoreKeepsUndoneBlocksOnADiskWithLessThanTheReserve`.

**Cost.** The blocks take up to a quarter of `transfers_budget_mb`, even if that leaves the log little room. A restore still fails if they do not fit at all.
