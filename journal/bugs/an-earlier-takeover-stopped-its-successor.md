# An earlier takeover stopped the new cluster

**Who found it.** A model that was testing the operator's tools.

**How it showed.** After two restores, the second cluster read the first one's takeover, which was not yet final, and stopped for good.

**Cause.** A record that was cut short still said that settlement was read whole. The core takes a takeover in any later block for a new one.

**Cure.** Only a record with all the blocks that the nodes showed says so.

**Tests.** `TestTakeoverFromBeforeARestoreIsHarmlessThoughItIsNotFinal`.

**Cost.** A restored cluster reads settlement's open blocks before it catches up.

**Left open.** [A restore that skips settlement](skipped-settlement.md) names no head, so nothing shows that it is the later.
