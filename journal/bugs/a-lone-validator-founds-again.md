# A-lone-founding: a lone validator founded a new cluster whenever its folder was missing

**How it showed.** A model that tested the operator's tools found it. A validator with no `voters` started once while its data folder was not mounted.
It had forgotten a halt, said `valid finalized` for an invalid block's log, and `invalid` for a finalized one's.

**Cause.** It took a missing folder for a first start. It even deleted the memory file, which showed otherwise.

**Cure.** It founds a cluster by itself only if the two files beside its configuration are missing too, and it could have written them. Otherwise it refuses to start, touches nothing,
and says to put the folder back, to run `belay found` or to restore a backup. If the folder and those files are all gone, nothing tells that from a first start.

**Tests.** The story `TestDisk_ALoneValidatorThatHasRunFoundsNoClusterWhenItsFolderIsMissing`, and `TestAValidatorHasNeverRunOnlyIfItWouldHaveLeftAMark`.

**Cost.** A lone validator needs `belay found` after its folder is deleted on purpose, and before its first start if its configuration's folder is read-only.

## What a separate model's review found

A lone validator may have been given more voters, while its file still lists none. It was told to restore or to run `belay found`, which would have made a second cluster that knew of no halt.
It is now told first to list the other voters, and then rejoins them. `TestMember_ALoneValidatorThatWasGivenMoreVotersIsToldToRejoin` follows that advice.

## Tests that were replaced

`TestNotice_ALoneValidatorWithAnEmptyDiskUsesNoNumberAgain` relied on the bug. It now runs `belay found` after the folder is lost, and asserts the same.
