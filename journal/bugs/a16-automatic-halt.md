# A16: a checkpoint lost an automatic halt

**How it showed.** With `rollbacks: 3`, two rollbacks, a checkpoint, a restart and a third gave no halt. A halt that was due was lost too, if a checkpoint passed its notice before the halt was written.

**Cause.** The tripwire's state was only in memory, and came from replaying records.

**Cure.** A voter saves no checkpoint while a halt is due. Each kept notice has a *stamp*, with the chains' time and the halts as they then were, so a checkpoint's rollbacks are counted again with no wall clock.
They begin no halt by themselves, or new limits would halt the cluster for an incident of last month.

**Tests.** `TestACheckpointLosesNoAutomaticHalt`, `TestHalt_RollbacksBeforeACheckpointCountTowardsAnAutomaticHalt`, and `internal/validator/autohalt/checkpoint_test.go`.

**Cost.** A checkpoint has an optional list of stamps, of about 8 bytes a notice. Rollbacks in a checkpoint of an earlier version, or from before a restore, are not counted.

## What a separate model's review found

Nothing. Three voters kept their count through a checkpoint, the loss of each disk in turn, and a restart of all. They halted at the third rollback though all were killed just after it, and did not halt again after the resume.

## Tests that were replaced

`testdata/checkpoint-v3` was written again. The old file is kept as `checkpoint-v3-without-stamps`, and must still be read.
