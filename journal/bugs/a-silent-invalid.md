# A-silent-invalid: a backup held invalid, with no notice, what another restore had finalized

**How it showed.** The property of restores found it, once in about 17,000 histories. A1 has consumed from B1. A1 is rolled back, and then B1 is. A posts A1, which is invalid, as its source has fallen.
A does not show it, so it is skipped with no notice, and backup K is taken. Both chains then go back to their blocks. An older backup is restored, which never knew of the fall, and finalizes both.
That log is lost too, and K is restored. A1 was invalid, and A's finalized head was below it.

**Cause.** [What a backup holds invalid stays so](../anchors-and-restores.md#several-restores), because a chain that returns to such a block has disobeyed a notice. But here no notice called A1 invalid.
Its fate rested only on a link of the backup, and those are not facts.

**Cure.** A restore *reprieves* such a block (`safety/reprieve.go`): it is only rolled back, and its batch is taken again. The core keeps that batch until another block is final at that height.
If the chain has left the block, the operator voids it, like any posted block that fell. Once the chain's batches have been read, a reprieved block that is in no final batch is invalid again.
So is one with a source whose chain has nothing final at that source's height.

The other cure was a notice for each posted block that is skipped. It would only have put this case outside the promise, and a chain would be told to leave a block that it is not on.

**Tests.** `TestNoBackupHoldsInvalidWithoutANoticeWhatAnotherRestoreHasFinalized`, and the scripts `restores/reprieved-block-*`. The core's histories now draw such a block often, and the property of restores fails unless one is reprieved.

**Cost.**

- A checkpoint's chains have one more optional field.
- If the block's batch is final, as is one at each of its sources' heights, and its chain has gone back to it, it stands, even if no other restore has finalized it. The two worlds are those of [B13-restore](b13-restore.md#what-stays-open), under which that is listed.
- The operator has one more block to void. If the chain has posted a rival, that is not cross-safe until then, and its digest is [set aside](a21-dead-chain-after-a-restore.md).

**Not covered.** A backup from before this cure may have dropped the batch. So may a chain's backlog, if the block is not the first of its batch and the chain has since posted 8,192 hashes that settle nothing.

## What a separate model's review found

A reprieved block in a final batch stood, though its source's chain had posted nothing. No restore can have finalized it, and the backup had reported it invalid. Its reprieve now ends: see the script `restores/reprieved-block-with-a-source-that-was-never-final`.

The core kept only one fallen source of such a block, and asked only about that one. That was a wrong answer: A1 had consumed from B1 and C1, both had fallen, and only B had a final batch.
No restore can have finalized A1, yet it became cross-unsafe again once both logs reappeared. A skipped block now keeps its links, and its reprieve ends if any of them was never final.
The test is `TestAReprieveEndsIfAnyOfItsBlocksSourcesWasNeverFinal`, and the model has the same rule. It costs a checkpoint two optional fields. A backup from before it still has only the one source.

If the backup holds a rival of the reprieved block, its batch is in conflict, and a dead chain cannot resolve that. The batch's lower blocks were cross-safe in the backup, and were not finalized again. That part of the batch now counts.
Tests: `TestADeadChainsCrossSafeBlockIsFinalizedThoughItsBatchHasAReprievedBlock` and `TestADeadChainShowsItsHeadsIfItsReprievedBlocksSourceWasNeverFinal`.

## What random histories found later

The part of a batch below a reprieved block counted for finality, but not when settlement dropped a later block of the backup. Those blocks then lost their digests, and a dead chain could not give them again.
Both now go by one rule, in the core and in the model. The test is `TestAReorganizationSparesTheBlocksThatAreBelowAReprievedOneInTheirBatch`.

## What stays open: A-reprieve-waits

A has posted A1 and the reprieved A2 in a final batch, and the backup holds A2'. B1', a rival of A2's source, is final too. No node of A is left.

1. No other restore has run. A2 is invalid, and A's finalized head is A1, or A2' once that is in a final batch. It should be shown.
2. A went back to A2, and a cluster that was restored from an older backup finalized it, as B1' has the same log. To show A1 is to show a lower finalized head, and to finalize A2' is worse.

The backup, settlement and B are the same in both. So A shows no heads, until its nodes return or an operator voids A2. Nothing wrong is said meanwhile.
`TestADeadChainShowsItsHeadsThoughItsFinalBatchHasAReprievedBlock` is the first world, and is expected to fail.

## Tests that were replaced

The core's model kept such a block invalid through a restore. It now has the same rule, in `model_reprieve_test.go`, and must still agree exactly.

The property of restores wanted all that was cross-safe to be finalized without a dead chain's nodes. Of a block whose batch follows one that stops at a reprieved block, it now wants that only once its chain's batches could all be taken. That is the open bug.

`TestADeadChainsCrossSafeBlockIsFinalizedThoughItsBatchHasAReprievedBlock` was marked. It demands the same, now both with and without a final batch of B. The model has both new rules.
