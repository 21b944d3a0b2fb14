# A late `admin_setFailsafeEnabled(false)` lifted a later halt

**Found by** two models, which were following leads and looking for guesses.

**How it showed.** The call waited at a paused validator, or in a proxy. An operator resumed, and halted for a new reason. The call then lifted that halt.

**Cause.** The call names no halt, so it lifted those in force when it was read.

**Cure.** It lifts nothing unless its token shows that it is later than every such halt. The listener allows a clock to be a minute ahead, so a halt must be a minute older than the token. A tool must be able to clear at once what it has set, so a halt of the failsafe needs only the same second, or the same WebSocket.

**Tests.** `TestHalt_ALateFailsafeCallLiftsNoLaterHalt`, `TestHalt_AWebSocketClearsOnlyTheFailsafeThatItHasSet`. The audit lifted two new halts of an operator with this call. It now sets the failsafe for the first, and demands the refusal for the second.

**What is left.** A late call from the second in which the failsafe was set again has the same bytes as a fresh one. So does one from a clock that is ahead by its delay. `TestHalt_ALateFailsafeCallLiftsNoLaterFailsafe` is marked for that. To hold the reply to `true` until the next second would end the first case, but would make a halt seem slow.

**A wrong guess.** At first a socket could lift every halt up to its own last. A model that was testing this cure sent `true` and `false` together, both late, and so lifted an operator's halt.
