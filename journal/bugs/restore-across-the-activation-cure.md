# A restore undid blocks that 659892ff had finalized

**Found by** a model that was testing upgrades. [The cure of the activation block](activation-block.md) caused it.

**How it showed.** 659892ff finalized a consumer of an activation block's log. After the upgrade, a backup from before that block was restored, with no archive. The consumer and all above it fell.

**Cause.** That cure changed which messages are right, outside the core, and so under no rules. A restore judges again what its backup lacks.

**Cure.** A restore from earlier rules notes its time. Blocks up to that timestamp are judged as 659892ff judged them. If the lost log had felled such a block by the new rule, its chain has left it, and the restore asks the operator as for any other.

**Test.** `TestUpgrade_ARestoreUndoesNothingThatTheLastReleaseFinalizedAroundAnActivation`.

**Cost.** One number in the checkpoint. It comes from the restoring machine's clock, and a wrong one only moves the line between the two releases' rules.
