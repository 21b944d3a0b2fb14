# A-silent-invalid: a backup holds invalid, with no notice, what another restore has finalized (open)

**How it shows.** The property of restores found it, once in about 17,000 histories. A1 has consumed from B1. A1 is rolled back, and then B1 is. A posts A1, which is invalid, as its source has fallen.
A does not show it, so it is skipped with no notice, and backup K is taken. Both chains then go back to their blocks. An older backup is restored, which never knew of the fall, and finalizes both.
That log is lost too, and K is restored. A1 is invalid, and A's finalized head is below it.

**Cause.** [What a backup holds invalid stays so](anchors-and-restores.md#several-restores), because a chain that returns to such a block has disobeyed a notice. But here no notice called A1 invalid, and a chain may go back to a posted block.

**Cures that were considered.** None was built.

- Forget that fate in a restore. The core has already dropped A1's batch as spent, and does not know from where to read settlement again. A would still have a lower finalized head.
- Have `restore` stop if a chain's nodes show such a block. That does nothing for a chain that is skipped.
- Give a notice whenever a posted block is skipped as invalid. A chain that goes back has then disobeyed. This is the one to try. It changes which notices there are, so the core's model and every judge must learn it.

**Test.** `TestNoBackupHoldsInvalidWithoutANoticeWhatAnotherRestoreHasFinalized`, expected to fail. `TestARestoredClusterFinalizesWhatWasFinalized` draws 200 histories, so it may meet this bug in about one run of a hundred.
