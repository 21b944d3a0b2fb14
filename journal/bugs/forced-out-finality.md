# No halt came when a retired derived chain left a finalized block

**Who found it.** A model that was reviewing the simulation's seeds.

**How it showed.** A1 was finalized, A was retired, and its nodes then showed a rival of A1. Nothing happened.

**The cause.** The halt comes with the record that sends a chain back. Neither the gate nor the core allowed that for a chain that is forced out.

**The cure.** Both allow it for a retired derived chain, under rules 3. The chain stays retired.

**Tests.** `TestDerived_ARivalOfAFinalizedBlockHaltsThoughItsChainIsForcedOut`.

**Cost.** A retired chain can halt the others for as long as its nodes are configured.
