# B-held-record: a record that was held up gave a notice long after its cause had ended

**How it showed.** In history 100168 of the gate's model, a validator judged that a chain must be sent back, and was paused before that record reached the log. The chain went back by itself.
Twelve seconds later the record landed, and gave a notice that was true of no recent moment. A rollback could do the same, and make sound consumers invalid for ever.

**Cause.** The core refuses a record once the agreed state has changed under it. A chain that goes back to its agreed head changes nothing until it builds a block. If it is idle or slow, the record stayed good.

**Cure.** A validator whose proof ends with nothing else to record says so, a second later, with a `Lapse`. The core then refuses every rollback and sending back of that chain that was judged before.
So does one that sees a peer fall silent, for each chain that builds nothing in the next 3 s: only that peer may have seen the chain leave.
A lapse restarts no wait: a proof that still holds is given again at the next look. So one that is wrong, or is itself held up, costs one append.

**Tests.** `TestARecordThatWasHeldUpIsRefusedOnceItsChainHasLongBeenBack`, `…OnceItsValidatorHasFallenSilent` and `TestARetractionMakesNoWaitBeginAgain`.

**Cost.** A new kind of record, at most one a second for a chain, and a new optional field in two records and in checkpoints.

**A peer that fell silent unseen.** A separate model's review noted that validators which restart, or are paused, never see that happen, and so gave no lapse. A start or a pause of over 2 s now counts as such a loss.
It costs one record for each chain that then builds nothing for 3 s. `TestARecordThatWasHeldUpIsRefusedOnceTheOtherValidatorsHaveRestarted` shows it.

A record that lands in the second or two before the lapse is still true of a recent moment. It may name newer blocks, which is [B13-held-notice](b13-held-notice.md).
`…OnceItsValidatorHasFallenSilent` now gives its new gate a last look, so that it still passes only by the silent peer.
