# D2: one call with no key crashed a validator

**How it showed.** A batcher once posted a hash of zeros, and a restore later voided it. From then on `belay_block` for that number panicked, on every validator.

**Cause.** `belay_block` used the zero hash to mean "by number", and took the voided block for the one asked about. And nothing recovered from a panic in a method.

**Cure.** A question by number has a function of its own, so no hash has a second meaning. The front door recovers from a panic in any work for a client: a method, a check, a held check, a subscription, a page or `/readyz`.
The caller gets -32603, or retry if it is an OP Stack client. The log gets the stack, at most once a second after the first 16, and `belay_rpc_panics_total` rises.

To go on is safe because the agreed state is immutable. Even a method that changes something only tries a record on a copy, and proposes it, so those are covered too. Records are applied on another goroutine, where a panic still stops the validator.
The agreed log's engine and the read barrier do change in place, and run on their callers' goroutines. A panic there ends the process whoever called (`internal/base/fatal`). net/http used to swallow those on the admin and peer listeners.

**Tests.** `TestBatch_AskingAboutAHeightAtWhichAZeroHashWasPostedCrashesNothing`, `TestAPanicInAReadIsAnErrorForItsCallerAlone` and `TestNoCallerCanRecover`.

**Cost.** One more metric and alert. A panic in one check fails all the checks of its request.

## What a separate model's review found

Nothing. A validator got 85,000 random reads during four random histories, with zero and repeated hashes in batches, voids and abandons. No method panicked.
