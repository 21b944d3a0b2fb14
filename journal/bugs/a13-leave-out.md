# A13: a sequencer that followed the guide sealed a withdrawn message

**How it showed.** A draft had messages from A and C. A was rolled back, and C was halted. `BeforeSeal` said to leave out C's, and the guide said to seal the rest.
Go's also said `Seal` to the reply `null`.

**Cause.** A halt of one source hid a notice about another. And a reply with no halts in it read as "nothing is halted".

**Cure.** In both clients `Recheck` comes first, unless every source is halted. The guide says that only `Seal` lets a message be sealed, as only that decision is timed.
Go's `Gate` refuses a reply without the list of halts. Meridian's sequencer always asked again.

**Tests.** `TestHalt_LeavingOutAHaltedSourceKeepsNoMessageThatANoticeWithdrew`, `TestAReplyThatIsNoGateLetsNothingBeSealed`, a row of `TestBeforeSeal`, and the first of TypeScript's `guide.test.ts`.

**Cost.** None.
