# D-lost-declaration: an acknowledged declaration could be lost

It was left open by the cure of [D-false-declaration](d-false-declaration.md), which a separate model's review found.

**How it showed.** A sequencer declared a link that its block did not have, and the call returned. The validator restarted, the source fell, and the block stood.

**Cause.** `belay_declareLinks` returned at once, and one validator held the declaration in memory until its block was agreed. It had three siblings:

- Of the declarations that were recorded ahead of their blocks, the 17th pushed out the first.
- A block that was rolled back lost its declared links, and returned without them.
- A second declaration of a block, or a second link to one chain, was acknowledged and ignored.

**Cure.** The reply goes by the agreed state alone ([`Declaration.Settled`](../../internal/safety/declaration.go)). It is `null` if each link is recorded,
or if the block has its whole digest or its batch, is invalid, or is at a final height. Otherwise it is retry, after a second at most.

- A declaration that must wait for its block or a source is recorded at once, with all its links as unsure ones ([`ahead.go`](../../internal/safety/ahead.go)). So the reply waits for one append, and never for the block.
  The validator records the plain links later, as before. If it dies first, the block falls only once its receipts are read, and its source's nodes bear the fall out.
- Every declared link is also kept as an unsure one, and a block keeps those while it is rolled back. An unsure link fells nothing without the source's nodes, so this adds no way for a sound block to fall.
- A chain has room for 64 blocks that are yet to come, and none gives way until its height is final. That also bounds the records that made-up blocks take. A chain that fills its room gets retry until each block is agreed.
- Both clients ask one validator at a time, and rate none by the reply. After the second failure they pause 250 ms between tries. Meridian's sequencer already declared in the background, with a deadline.

One that comes after the digest cannot bind in any design, as the block may be final by then. A restore forgets declarations, as it does other links of blocks that may have been final.

**Tests.** `TestDeclaration_AFalseDeclarationBindsThoughItsValidatorRestartsBeforeItsBlock` is no longer marked. New are `TestDeclarationThatIsNotRecordedIsNotAcknowledged`,
`TestADeclarationGoesToOneValidatorAtATimeUntilItIsRecorded` and its TypeScript twin, and two orders of events in `TestAnUnsureLinkInvalidatesABlockOnlyIf…`.
The core's model has the new rules, and the histories compare with it whether each declaration would be acknowledged.

**Tests that changed.** `TestDeclarationsOfBlocksThatNeverComeTakeBoundedRoom` wanted every record taken, and the oldest pushed out. It now wants the 65th refused, and the first 64 kept.
The audit still wants `null` for a made-up block at every validator, but asks them all before it begins to flood them, as the flood fills the chain's room.

## Three gaps in that cure

A model that tested the cure found them. In each, a block stood that section 4 of the contract calls invalid.

| Gap | Cure | Test |
|---|---|---|
| A block that left the branch before its header was read was forgotten, with its links. A batch that settlement drops does that. | The links go back among those declared ahead. | `TestADeclarationBindsThoughItsBlockHasLeftTheBranchUnread` |
| A declaration of a fallen block passed for true if that had the log of the *first* message at its height. | It must have had the logs of all the messages at its height. | `TestDeclarationOfAFallenBlockBindsIfThatLackedAnyLogConsumed` |
| A source stood as it was declared, fell while the link was only unsure, and its log reappeared. The messages then decided. | A link notes whether its source had fallen as it was first recorded. If not, or if the source has been back since, it binds in any case. | `TestDeclarationOfAStandingBlockBindsThoughItsLogReappears`, `TestADeclarationIsLateOnlyIfItsSourceHasBeenFallenEverSince` |

**What is still left to the messages.** A block that is declared only *after* its source's notice stands, if that source had the logs of all its highest messages of that chain, and they have reappeared.
Its lower messages are not compared with that source's ancestors. The testing model proposed to fell such a block too. But the contract also says that a consumer "that drew on the new block after the notice stands",
and an honest sequencer can name the old hash: Meridian's takes it from its own feed of the source, which may trail Belay. A block that was declared before the notice falls, as section 4 of the contract demands, even if it is published only afterwards and its logs have reappeared.

**Tests that changed.** The core's model has the three rules. Two orders of events in `TestAnUnsureLinkInvalidatesABlockOnlyIf…` never brought their block back, and so could not fail. They do now, and a block that should fall must be invalid.
A new one shows that a restore forgets the unsure links of a block that is off the branch.

## Cost

- Most declared blocks take one more finding in the agreed log, of about 45 bytes a link. The reply takes an append longer.
- The agreed state holds up to 64 declarations for each chain, where it held 16. That is about 400 kB for a hostile chain among 120.
- A declaration that goes to a silent validator, which the client still trusts, waits out the client's timeout of 2 s. It used to be sent to another within milliseconds. Meanwhile its block falls by its digest.
- Links that go back among those declared ahead may overfill the chain's room. It then takes no more until they have come, or their heights are final.
- A digester keeps all the messages of a block that waits, and not only the unmatched ones.
- Checkpoints hold unsure and early links in a new form, and an earlier version applies the same records differently. Upgrade every validator together.
