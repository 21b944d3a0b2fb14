# A log displaced one that held more

**Who found it.** Models that were testing the operator's tools, and one that read the code.

**How it showed.** An acknowledged halt or revocation was gone after a `recover` that the old cluster had overtaken, after a second restore, when stopped voters joined a restored one,
or when old voters had acknowledged it between a restore and its confirmation.

**Cause.** A history that lists another counted as holding all of it, wherever it had forked.

**Cure.** `lacks`, in `internal/recovery/loss.go`, compares two logs by their halts, acts and notices. A bootstrap, a restore, a confirmation and a deletion in the store all ask it.
A restored voter says nothing until its log has passed, so it stops no cluster that has gone on. `spec/displaced_log.pml` checks the bootstrap's rule.
The position of each fork was considered instead. Released formats have no room for it, and it would count lost observations, which the chains give again.

**Tests.** `test/stories/restore_displaced_test.go`, and `TestDisk_AClusterHaltsWhenTheStoreShowsALossAndKeepsThatCopy`.

**Cost.** A restore beside later logs waits until they are moved away. A confirmation may need `--give-up`. After a start of the whole cluster, each voter reads the earlier copy from the store once.

A voter that rejoins a running cluster [was cured later](rejoin-erases.md).

**Left open.** A voter of an earlier release cannot show its log.

**A story that failed now and then.** In `TestRestore_ARecoveryThatWasOvertakenLosesNoLaterHalt` the recovered voter could start before the old ones had elected a leader.
They had acknowledged nothing, so it rightly took their place. The story now waits until they have agreed a block.
