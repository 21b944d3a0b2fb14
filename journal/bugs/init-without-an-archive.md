# no-archive: `init` made clusters with no archive, and said nothing

**How it showed.** A cluster from `belay init` took a backup, then a halt, and lost its disks. The restore had no halt. No flag was wrong: `init` had no way to name an archive.

**Cause.** The copy of the agreed log needs an archive, and the default was to have none.

**Cure.** `init` demands `--archive` or `--no-archive`, before it asks any node. It does not contact the store, as the machine that runs it need not have the validators' credentials. `belay doctor` does, on each host.
At first it also took an `--archive-credentials` file that did not exist, and the cluster then waited for its archive. A file that is named must now be readable.

**What stays.** If every disk and bucket that held an act is lost, so is the act. In one history the lost log had a halt, and in another it had none, and no later input tells them apart.

**Tests.** `TestInitDemandsAnArchiveOrTheWordThatThereIsNone`, `TestAClusterFromInitKeepsAHaltThatCameAfterItsBackup`.
