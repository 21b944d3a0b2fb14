# Voters on old disks served though they knew of a loss

**Who found it.** Models that were testing the operator's tools and the object store, and one that read the code.

**How it showed.** With every data folder put back, the cluster finalized a finalized block's rival, undid a finalized consumer, or lost a halt. One SlowDown from the store had a notice's number used twice.

**Cause.** A known loss only made the notices' numbers leap. Acts were not noted, and the store was asked once.

**Cure.** Each validator also notes its last act, in `belay.yaml.memory.acts`. Before a bootstrap, the best log is held against every voter's notes and the store's listing, which is retried for 5 s.
On a sign of loss the voters wait for `belay recover`. If the store shows lost acts or notices only later, the cluster halts.

**Tests.** `test/stories/disk_known_loss_test.go`.

**Cost.** Such a start needs an operator. Every start of the whole cluster replays the log once more, and takes 5 s longer while the store is down. A single validator's start no longer asks the store.

**Left open.** With no memory files and a silent store nothing shows the loss, and the later halt does not undo what was decided meanwhile.
