# A restore missed two posted rivals, and an abandon then finalized the invalid one

**How it showed.** A model that tested the operator's tools found two cases.

1. B5 was posted and fell, and B5' and its consumer were finalized. During the restore B's node stood below the backup's finalized head, or settlement's was catching up. The restore listed nothing, and B then showed no heads.
   `belay status` advised a forced abandon. That finalized the invalid B5, and made B5' and its consumer invalid for ever.
2. B built the rival of a forged block between `restore` and `confirm`. It then stalled, with no node at fault, and `status` did not say why.

**Cause.** The core doubted a chain's batches only if the command had been told to skip it. But the command sees one moment, through nodes that may be behind. It also took a node below the first batch that it read for one that had nothing to show.

**Cure.**

- Every restored chain is *uncompared* (`internal/safety/uncompared.go`) until its batches are known and hold no rivals, and again if rivals become final while it catches up. `--skip` no longer means anything to the core.
- The first rival may be refuted meanwhile, as no log can have finalized a wrong message. That ends the second case with no operator.
- While the operator is asked about rivals, `status` puts that first, and advises no other void, and no abandon, of a chain that is catching up.
- The command waits 30 s for a chain's nodes to reach its finalized head, and then fails. It fails at once if settlement's are below the block from which it reads.

Three siblings went with it:

- The core *shed* the second rival, as it does any ignored batch, once some 8,000 blocks were posted on it. It then took the first. An uncompared chain now sheds nothing while it has rivals.
- A batch with a real block's hash in the wrong place was offered as a rival, and to void that hash would undo the real block. It is no rival once that block's header has been read. Until then `status` warns if the hash is posted at two heights.
- An uncompared chain with more batches than the core can hold waited for ever. It now goes on once its nodes have shown 262,144 posted blocks with no rival among them, and stops again if one appears.

**Tests.** `TestRestore_NoAbandonChoosesBetweenRivalsThatARestoreMissed`, `TestNodesThatAreBelowWhatIsFinalAreNotCompared`, `TestOnlyTheChoiceBetweenRivalsIsAdvised`, those of `internal/safety/uncompared_test.go`, and the scripts
`restores/rivals-that-the-restore-missed`, `restores/rivals-become-final-while-catching-up` and `restores/forged-rival-needs-no-void`. In the property of restores, the command now misses some of what live chains have left.

**Cost.** After a restore nothing is finalized until settlement has been read whole, and a chain is not digested until its batches are read. An operator must also void a stray sibling batch that is posted after the command has run,
or one with a misplaced hash that the core has not read. Until then that chain and its consumers wait. The core also replays a log of an earlier build differently, from a restore up to the reading of settlement.

**What it does not cover.** If the second rival is not in a final batch, the core cannot tell that the first had fallen, and only the command's comparison keeps it out. Nothing that was finalized is undone by that.
Nor does the core see a rival that the backup had already shed.

A testing model then found [three faults in this cure](a-a-restore-asked-about-false-rivals.md), which changed some of the above.

## Tests that were replaced

No validator records a restored chain's head before settlement has been read, and the core now takes no fall and no digest then. Twelve scripts, `TestNoCursorFromBeforeARestoreSkipsANotice` and
`TestAPieceOfADigestCompletesNoBlockThatHasLostTheOthers` did so, and now read settlement first. In `old-order-is-withheld` and `reprieved-block-that-returned-falls` a chain stays stale for longer. The same blocks are finalized and invalid at their ends.
The scripts' command `skip` is gone, as every chain is treated so.

The model has the new rules. The property's cluster now reads a chain's later batches while a conflict waits for them, as a validator does. The property does not demand that a chain with undecided rivals be finalized before the operator
has chosen, and that now includes chains which were not skipped. It demands it afterwards, as before.
