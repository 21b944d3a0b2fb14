# B2: a chain that a distant voter heard was abandoned

**How it showed.** One voter heard the chain, 300 ms from the others. They abandoned it.

**Cause.** A voter that had not answered in 500 ms counted as not hearing the chain.

**Cure.** A peer has 4 s to answer for as long as its heartbeats come. If it is alive and has not answered, the abandon is refused.

**Tests.** `TestNoFalseNoticeIfTheVoterThatHearsAChainIsFarAway`.

**Cost.** A voter that sends heartbeats but answers nothing prevents an abandon without force.
