# B12: an announcement had no basis, and died with its call

**How it showed.** It was found by reading. A record that was held up across a reorganization could fell a posted block. While settlement was slow, each call timed out and the next began the wait again.

**Cause.** The validator that took the call did the waiting, and then proposed a record that named no revision.

**Cure.** Rule 4 of [the gate's rules](../read-or-unreached.md). The announcement is recorded at once, and its blocks get retry on every validator. Any validator's gate then fells them, with a basis.

**Tests.** `TestAnnouncementOutlivesItsCallAndItsValidator`, `TestAnnouncementOfABlockThatProvesPostedIsDroppedForGood`, `TestAnAnnouncementThatIsHeldUpAcrossAReorganizationIsRefused`, and the scripts `nodes/announcement-waits` and `nodes/announcement-is-dropped-for-good`.

**Cost.** The call takes about a second. There is a new record, `Announce`, and checkpoints have a new field. At most 64 announcements of one chain wait at once.

## A gap in the core's model

About one random history in 60,000 failed `TestAgreesWithModel`. Two announcements can leave a block known as shown, and its parent unknown. When both are posted, the core reads the child's header again, as the parent
may be misplaced. The model lacked that rule, and now has it. The script `settlement/shown-block-above-an-unread-one` fails without it.

## A test that could not fail

A separate model's review undid each of the digester's rules in turn, and those breakages are now in `scripts/guards.sh`. Every test noticed its own but `TestAnAnnouncementHoldsUpNoConsumerOfALowerBlock`.
Its message had expired, so its block was decided by being refuted. The message is now sound, and the test demands that the block is matched.
