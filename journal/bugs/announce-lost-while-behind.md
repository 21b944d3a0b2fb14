# AnnounceLost felled the blocks of a sequencer that was only behind

**Who found it.** Models that were testing the clients, the core and the connectors.

**How it showed.** A sequencer started below a cross-safe block, while settlement was unheard or on a derived chain. Both clients announced, and sound consumers were invalid for ever.

**The cause.** A null cross-safe head means that the validator cannot vouch. The clients went by the finalized head instead.

**The cure.** They go by the posted head, from any validator that vouches for it, and wait while none does. If time runs out, or the blocks prove posted, the error is `ErrBehind`. To wait for cross-safe would not do: on a derived chain it is null just because the node is behind.

**Tests.** `TestAnnouncement_ASequencerThatIsBehindAnnouncesNothingWhileSettlementIsUnheard`, `TestAnnouncement_ADerivedChainsSequencerThatIsBehindAnnouncesNothing`, and `sequencer.test.ts`.

**Cost.** A sequencer that has lost blocks does not build while no validator hears settlement.
