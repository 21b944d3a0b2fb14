# B-abandoned-twin: a log was called invalid just after an abandon, though it had just been posted

**How it showed.** Seed 5100466 of the simulation, at 91bc0b2. A chain rewound, built the same log again, and posted that block. A third of a second later an operator abandoned the chain by force.
Settlement's nodes trailed by 0.6 s, so a check of the log got `invalid`. It had been canonical throughout.

**Cause.** The answer took the abandon as of now, and settlement as of a moment before it.

**Cure.** Such a log is invalid only by a reading of settlement that was asked for a second after the validator learnt of the abandon.

**Test.** `TestAnAbandonedLogIsInvalidOnlyOnceSettlementIsKnownAsOfTheAbandon`.

**Cost.** The logs that an abandon undoes get retry for a second after its notice, and after a validator starts.
