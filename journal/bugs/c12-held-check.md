# C12: a held check was not released while another of its batch was in doubt

**How it showed.** Two checks with `wait` were in one batch. One turned invalid, but was held for its whole wait and then told retry, 13 s after a new check was told invalid.

**Cause.** Held checks are looked at every 500 ms, in case what they wait for moved no head. That timer began anew with each call of `Await`, and a check in doubt ends the call every 10 ms.

**Cure.** The held questions carry the time of their next look. To look whenever a multiple of 500 ms passes during a call was tried first. It misses those that pass between two calls, while a silent node is waited for.

**Tests.** `TestCheck_AHeldCheckIsAnsweredThoughAnotherOfItsBatchIsInDoubt` and `TestALookAtHeldChecksIsDueHoweverTheCallsFall`.

**Cost.** 24 bytes for each question.

## What a separate model's review found

Nothing. One check was held among 199 that were in doubt, and whose waits ran out one after another. It was answered half a second after its source's block.
