# `auto_halt` missed its limit, or halted below it, while most chains were silent

**Found by** a model that was recording clients' answers.

**How it showed.** Two of three chains were unheard for 25 s. The third rolled back just before their return and just after, and no halt came. With two chains retired, rollbacks never aged, and two that were 28 s apart counted as within 5 s.

**Cause.** The only clock was the median of the chains' newest timestamps. It stands still, and then leaps.

**Cure.** A span is the middle one of three clocks' spans. To leave out retired chains would have cured only the second case.

**Tests.** `TestChainsThatAreHeardAgainHideNoRollback`, `TestARollbackAgesThoughMostChainsStandStill`, `TestAWallClockThatLeapsChangesNoCount`.

**Cost.** Under rules 3 a checkpoint keeps one more number for each notice. While every chain is idle, no time passes, as in 659892ff.

**A flaw in the first cure.** Of two chains, the upper median is the latest, so one chain could set two clocks. A testing model found that, and it is now the lower (`TestOneChainOfTwoCannotHideARollback`).
