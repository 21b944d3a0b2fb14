# A12: a sequencer was told to leave finalized blocks, after a reconnection

This is the clients' part of A12.

**How it showed.** A sequencer was cut off. Its chain left a block and returned to it, and the block was finalized. On reconnecting, `FollowRebuilds` replayed the old notice, and the guide said to rewind.

**Cause.** Both clients, Meridian's sequencer and the guide took orders from notices. A notice says what was owed then. Only the gate says what is owed now.

**Cure.** A notice is only a reason to ask the gate, in all three, and the guide says so. That holds for an invalid block too: it stays invalid, but the place to rebuild on may have moved.

**Tests.** `TestNotice_ASequencerThatWasCutOffIsNotToldToLeaveFinalizedBlocks`, `TestOnlyTheGateSaysWhatToRebuild`, Meridian's `TestANoticeOfARebuildThatIsNoLongerOwedIsNotObeyed`,
and TypeScript's "a chain is not told to leave blocks that it rolled back and has returned to".

**Cost.** An order comes one round trip to the gate after its notice. A chain in Meridian that flaps no longer rebuilds at the notice of its own flap, but goes on from the block that it returned to.

## Tests that were replaced

Their scripted validators gave a notice of a rebuild while their gates owed none, or owed another, which is the very case that must not be obeyed.

- `TestARebuildIsHeardThoughAFlappingChainPushedOutItsNotice`: the gate now owes the last rebuild too. Its assertions are the same.
- TypeScript's "rebuilds start with what is owed, and go back to the gate when notices were missed": the gate follows the notices, and repeats of an order count once. It wants the same three orders, and the same cursor.
- In Meridian's sequencer, `tell` also makes the rebuild owed. `TestNoticeRewindsEvenPostedBlocksOnce` gives its second order after the first was obeyed, since the gate has one at a time,
  and waits for notice 2 where it counted two.

A separate model's review found those tests weaker in one way. As the gate is also asked every second, they passed even if a notice prompted nothing.
`TestANoticeHasTheGateAskedAtOnce`, in the Go client and in Meridian, and its like in TypeScript, now fail then.

`TestSettleOtherBlocks` panicked once on a busy machine, for a reason of its own: the tests' `read` could see a head, and not yet its block, which is in another file. It now reads the blocks again.
