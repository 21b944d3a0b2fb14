# A block that returned as safe stood by a log that had gone again

**Who found it.** A model that was testing the core.

**How it showed.** B1 fell with A1, and B left it. The log reappeared, and went again while A was unheard. B1's batch then took B back there, and B1 was valid for 3 s.

**The cause.** An `Afresh` record needs the sources' nodes. A head that brings the block back has it judged afresh too, and needed none.

**The cure.** The gate holds such a head back until the sources give the same evidence. The core names them, from the links that a gone block keeps.

**Tests.** `TestDerived_NoBlockThatReturnsAsSafeStandsByALogThatHasGoneAgain`.

**Cost.** The chain's new blocks get retry until each of those sources has been heard, and has moved.
