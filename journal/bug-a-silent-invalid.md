# A-silent-invalid: a backup held invalid, with no notice, what another restore had finalized

**How it showed.** The property of restores found it, once in about 17,000 histories. A1 has consumed from B1. A1 is rolled back, and then B1 is. A posts A1, which is invalid, as its source has fallen.
A does not show it, so it is skipped with no notice, and backup K is taken. Both chains then go back to their blocks. An older backup is restored, which never knew of the fall, and finalizes both.
That log is lost too, and K is restored. A1 was invalid, and A's finalized head was below it.

**Cause.** [What a backup holds invalid stays so](anchors-and-restores.md#several-restores), because a chain that returns to such a block has disobeyed a notice. But here no notice called A1 invalid.
Its fate rested only on a link of the backup, and those are not facts.

**Cure.** A restore *reprieves* such a block (`safety/reprieve.go`): it is only rolled back, and its batch is taken again. The core keeps that batch until another block is final at that height.
If the chain has left the block, the operator voids it, like any posted block that fell. Once the chain's batches have been read, a reprieved block that is in no final batch is invalid again.

The other cure was a notice for each posted block that is skipped. It would only have put this case outside the promise, and a chain would be told to leave a block that it is not on.

**Tests.** `TestNoBackupHoldsInvalidWithoutANoticeWhatAnotherRestoreHasFinalized`, and the scripts `restores/reprieved-block-*`. The core's histories now draw such a block often, and the property of restores fails unless one is reprieved.

**Cost.**

- A checkpoint's chains have one more optional field.
- If the block's batch is final and its chain has gone back to it, it stands, even if no other restore has finalized it. The two worlds are those of [B13-restore](bug-b13-restore.md#what-stays-open), under which that is listed.
- The operator has one more block to void. If the chain has posted a rival, that is not cross-safe until then, and its digest is [set aside](bug-a21-dead-chain-after-a-restore.md).

**Not covered.** A backup from before this cure may have dropped the batch. So may a chain's backlog, if the block is not the first of its batch and the chain has since posted 8,192 hashes that settle nothing.

## What stays open: A-reprieve-waits

The cure has made one new wait. If the backup holds a rival of the reprieved block, its batch is in conflict, and a dead chain cannot resolve that. The batch's lower blocks, and later batches, were cross-safe in the backup, and are not finalized
until the nodes return or an operator voids the block. Nothing wrong is said meanwhile. Splitting the batch at that block would free the lower ones, and is not built.
`TestADeadChainsCrossSafeBlockIsFinalizedThoughItsBatchHasAReprievedBlock` is expected to fail.

## Tests that were replaced

The core's model kept such a block invalid through a restore. It now has the same rule, in `model_reprieve_test.go`, and must still agree exactly.

The property of restores wanted all that was cross-safe to be finalized without a dead chain's nodes. Of a block whose batch stops at a reprieved one, or follows such a batch, it now wants that only once its chain's batches could all be taken. That is the open bug.
