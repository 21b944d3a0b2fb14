# `abandon_after` ended early

**Who found it.** A model that was running new seeds of the simulation.

**How it showed.** A chain was abandoned after 3.7 s of 5 s. With settlement cut seven times, it took 6.4 s of 10 s.

**The cause.** A head counted as still across a gap in the watch. And each loss of settlement was noticed a second late.

**The cure.** For an abandon, a freeze is timed from the last gap. The count begins again whenever settlement is unheard.

**Tests.** `TestAbandon_AHeadDoesNotCountAsStillWhileNobodyWatchesIt`, `TestAbandon_TimeWithoutSettlementDoesNotCountHoweverOftenItIsCut`.

**Cost.** There is no automatic abandon while settlement flaps.
