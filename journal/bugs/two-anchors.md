# Two anchors for one chain, and the first won

**How it showed.** A separate model's review. A chain can be given up in a restore, and added anew with another anchor. A validator that was down meanwhile, or whose machine goes back to an old image, still has the first one in its note.
After a further restore, `chains add` took the anchor of whichever validator it asked first, and refused the right one. `belay restore` took that of its own files, and the peers then wrote it over their notes.
From a lower anchor, history that was trusted is judged, and [finalized blocks can become invalid](anchor-after-a-restore.md).

**Cause.** The notes were merged as if they could not differ.

**Cure.** Nothing proves which anchor is the later: the new one may be higher or lower, and no clock is trusted. So the operator must say.

- `chains add` refuses while two notes differ, or, for a chain that no note has, two configurations. It names both validators and both blocks, and says which file to edit.
- Until the confirmation a validator keeps its noted anchor, whatever the cluster has. The confirmation is refused while a note differs from the cluster.

**Tests.** `TestRestore_AChainWithTwoAnchorsInTheNotesIsAddedWithNeitherUntilTheOperatorChooses` and `TestRestoreThatTookAnOldAnchorIsNotConfirmed`. Each fails without its part of the cure.

**Cost.** Two more refusals after a restore, each ended by editing a file. If every note of the later anchor is lost, nothing shows that the one which is left is old.
