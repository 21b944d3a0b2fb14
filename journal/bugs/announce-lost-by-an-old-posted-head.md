# `AnnounceLost` went by a posted head that was out of date

**Who found it.** A model that was trying to break [the first cure](announce-lost-while-behind.md).

**How it showed.** A block was posted while a derived chain's op-nodes were unheard, or while settlement was and all earlier batches were final. A sequencer that lacked it got no `ErrBehind`, and its announcement felled a sound consumer.

**The cause.** The first cure took any `posted` in the status for proof that nothing higher is posted. It is only a lower bound.

**The cure.** The status says `mayHavePostedMore` unless readings of the last second bear the posted head out, and both clients wait for a validator that does not say so. To make `posted` null then was weighed and dropped: `supervisor_syncStatus` would fail at each batch.

**Tests.** `TestAnnouncement_APostedHeadThatIsOutOfDateLetsNothingBeAnnounced`, and the same in `sequencer.test.ts`.

**Cost.** A sequencer that has lost blocks waits for settlement and its op-nodes. A batch that lands in that last second, or later, is still unknown. Validators of 659892ff do not give the field.
