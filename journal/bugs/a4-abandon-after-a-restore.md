# A4: an abandon after a restore made finalized blocks invalid

**How it showed.** A1 and its consumer B1 were finalized. The cluster was restored while A's nodes were out of reach, and A was abandoned, by an operator or by `abandon_after`. B1 became invalid for ever.

**Cause.** A restore has B1 digested again, so it waits for A1. Waiters were spared only if the abandon came with the backup.

**Cure.** One question, `mayHaveBeenFinal` in `internal/safety/restored.go`, now stands before all that an abandon does, forced or not:

- Nothing falls for waiting on a chain that has yet to catch up.
- A block that may have been final does not fall for want of its source's *final* logs, which go with the disks. The first cure missed this.
- The chain's own blocks are not rolled back while settlement, or one of its batches, is unread.

**Tests.** `TestRestore_AnAbandonAfterARestoreMakesNoFinalizedBlockInvalid`, `TestRestore_AnAutomaticAbandonAfterARestoreUndoesNothingThatWasFinalized`, `TestRestore_AnOutageOfASourceAfterARestoreMakesNoFinalizedBlockInvalid`,
`TestRestore_AnAbandonAfterARestoreSparesTheConsumerOfLogsThatWereLost`, and the scripts `restores/abandon-*`. The property of restores now kills and abandons chains while it catches up, and so does the simulation.

**Cost.** While a dead chain has posted blocks that nobody can read, only a void ends a wait for it. `belay void` warns that the block may have been final.

## What a separate model's review found

A finalized block could still become invalid, with no abandon. After the restore, its source's node restarted on the backup's branch, which had fallen since. The block was linked to the same log there, and fell when settlement's batch displaced that branch.
The gate now records nothing that a restored chain's nodes show until settlement, and that chain's batches, have been read. So digesting begins up to one block of settlement later. Test: `TestRestore_ANodeThatIsBackOnTheBackupsBranchInvalidatesNoFinalizedBlock`.

## Tests that were replaced

The core's model had the same rule (`restoredWith`), and now has the new one. The property of restores, which does not rest on that rule, checks that no finalized block is invalid or named by a notice.

In the simulation, the cascade's clock stands still while a restored cluster has yet to read a chain, as the promise says. No earlier run had such a chain.
