# D-false-declaration: a false declaration did not always bind its chain

A separate model's review found it by [holding the core's model against the contract](../tests-reviewed.md#two-late-edits-to-the-cores-model).

**How it showed.** "If a declared source falls before Belay has the block's digest or batch, the block is invalid, even if the declaration was false."
A block that named a source which had fallen, or was about to, stood if it consumed nothing from it.

**Cause.** Belay recorded a declared link only to a block that was plainly live. It left out one to a block that had fallen, was announced as dropped, or had yet to come.
It dropped the whole declaration if a source's fall was due, or overtook it with [a moment before the block came](b-consumer-after-batch.md).
To record such a link like any other would fell a sound block, if the source's chain had gone back before the block was built. That was [B-declared-consumer](b-fourth-attack.md).

**Cure.** Such a link is recorded as *unsure* ([`unsure.go`](../../internal/safety/unsure.go)). It fells nothing by itself.

- While its source is fallen, the core takes no digest of the block that does not wait for that source. So the block cannot rise, whichever validator reads it.
- The digester refutes it with the proof that a late consumer's message needs: the source's nodes, asked a second after the block was seen, and moving. A source that is invalid, or whose rival is final, needs no nodes.
- If the source returns first, the block goes on. The core refuses a refutation that comes after that, or that names a link which the block's own sequencer did not declare.
- If the declared block had the log of the block's highest message of that chain, the declaration is true, and the messages decide as before. Their logs may have reappeared.
  At first the height alone was compared. A model that tested the cure showed a block that stood, though it consumed another log from the declared block's rival.
  Now the fallen block's logs must bear the declaration out, and if nobody can get them it binds. `TestDeclarationOfAFallenBlockBindsUnlessThatHadTheLogConsumed` has both cases.
  This exception has since been [narrowed twice more](d-lost-declaration.md#three-gaps-in-that-cure).
- Once the block is posted, only the sources that had fallen by then still bind it, and only until they return.
- A small block's digest could overtake its declaration. So links to fallen blocks are recorded without waiting for the block ([`ahead.go`](../../internal/safety/ahead.go)).
- A restore forgets unsure links, and takes no new ones for a block that may have been final.

**Tests.** `TestAFalseDeclarationBindsThoughItsSourceIsAlreadyAnnounced` is no longer marked. `TestAnUnsureLinkInvalidatesABlockOnlyIfItsSourceIsGoneBeforeItsDigestAndItsBatch` has the orders of events.
The stories `TestDeclaration_ABlockFallsThatFalselyDeclaresAFallenSource`, `TestDeclaration_AFalseDeclarationInvalidatesNothingIfItsSourcesRollbackIsTakenBack` and `TestDeclaration_AFalseDeclarationThatComesBeforeItsBlockIsRecordedAtOnce` have a real validator.
The core's histories now also declare fallen and unseen blocks, and must meet both the wait and the fall.

**Cost.**

- Digests, refutations and checkpoints have new optional fields, which an earlier version cannot read.
- A declaration with no plainly live link used to need no record, and now takes one or two.
- A falsely declared block gets retry until its source's nodes decide. It falls in a notice of its own, and only once its receipts have been read.

A declaration could still be lost before it was recorded. That was [D-lost-declaration](d-lost-declaration.md).

## Tests that were replaced

Three tests wanted no record of a link to a fallen or announced block, which was the bug. They now want it recorded as unsure, and still not as a link:
`TestNoLinkIsDeclaredToAnAnnouncedBlock`, the script `rollbacks/declared-source-is-announced`, and `TestADeclarationWaitsForNewBlocksAndLeavesFallenOnesToTheDigest`, which is now `…AndIsUnsureOfFallenOnes`.
The core's model has the new rule, in `model_unsure_test.go`, and must still agree exactly.
For a while the model followed the core in one corner: a block with no messages that left its branch in the record of its own digest counted in `blocksUncounted`. A testing model objected.
The model is as strict as before, and the core now knows such a block to be empty. Without that, `TestAgreesWithModel` fails with `-rapid.seed=10046739553207507472`.
In a script, `digest` stands for the source's nodes too, as it does for a message.
