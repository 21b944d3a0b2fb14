# A late `admin_setFailsafeEnabled(false)` lifted a later halt

**Found by** two models, which were following leads and looking for guesses.

**How it showed.** The call waited at a paused validator, or in a proxy. An operator resumed, and halted for a new reason. The call then lifted that halt.

**Cause.** The call names no halt, so it lifted those in force when it was read.

**Cure.** It lifts nothing unless its token shows that it is later than every such halt. The listener allows a clock to be a minute ahead, so a halt must be a minute older than the token. A tool must be able to clear at once what it has set, so a halt of the failsafe needs only the same second, or the same WebSocket.

**Tests.** `TestHalt_ALateFailsafeCallLiftsNoLaterHalt`, `TestHalt_AWebSocketClearsOnlyTheFailsafeThatItHasSet`. The audit lifted two new halts of an operator with this call. It now sets the failsafe for the first, and demands the refusal for the second.

**A second cure.** A late call from the second in which the failsafe was set again still lifted it, and so did one from a fast clock. The halt's key now keeps the time in its setter's token, and a clearing token must be later than both that and the halt. The reply to `true` waits a second, so that a fresh call always is. The halt itself does not wait. `TestHalt_ALateFailsafeCallLiftsNoLaterFailsafe` shows it. A testing model then sent `true` on an old WebSocket, whose token told the time of its opening, so the socket's age is now added.

**A third cure.** A token that is over 2 s further ahead than both the setter's and the validator's clock is from another clock, so it needs the whole minute. That refuses such a caller's fresh call too. `TestHalt_ALateFailsafeCallWithAFastClockLiftsNoLaterFailsafe` shows it.

**What is left.** Two callers share a credential and a proxy, as the OP Stack's tools may. X sets the failsafe at time 10, and at 30 a `false` arrives whose token says 30. In one history caller Y signed it at 30, and it must lift the failsafe. In the other, Y's clock is 25 s ahead, and the call has been delayed since 5. The bytes and their times of arrival are the same, so waiting tells nothing. `TestHalt_ALateFailsafeCallWhoseDelayHidesItsFastClockLiftsNoLaterFailsafe` is marked for that.

**A try that was not kept.** [`failsafe-minute.patch`](../experiments/failsafe-minute.patch) demands the minute of every `false`, except on the WebSocket that sent `true`. That does end the wrong answer. But with no fault at all, no tool can then clear over HTTP what it has just set, as the released documents let it. A fresh `false` must lift the failsafe's own halt, and by the two histories above no cure keeps that.
`TestOPStackClientIsServed` and `TestHalt_AFailsafeThatWasSetAgainIsNotLiftedByAnEarlierCall` both failed on that refusal.

**The last cure.** A right answer now outranks that service, so `false` lifts only what its own WebSocket has set. The minute was no cure either: a clock that is five minutes ahead passes the listener after a delay of five minutes.
All the rules about tokens' times are deleted, and so is the second for which `true` waited. The marked test passes. A tool that calls over HTTP must use `admin_resume`.

**A wrong guess.** At first a socket could lift every halt up to its own last. A model that was testing this cure sent `true` and `false` together, both late, and so lifted an operator's halt.
