# An overheard admin token served for any request, and the console obeyed Range

**Who found it.** A model that was listing the known bugs, and one that was reading Go's advisories. Both were by reading; one request of 7.6 kB for many ranges drew 277 kB.

**How it showed.** Whoever saw a token could, for 60 s, resume a later halt or take a backup with it.

**The cause.** The token was the Engine API's, which has only its time.

**The cure.** The command and both clients put the hash of the request in the claim `body`, and the validator holds them to it. A replay is then only a late copy, and a late halt, resume, abandon or change of a route already does nothing. The console drops the Range header. The manual asks for Go's newest patch release; `go.mod` does not, as that would make every build fetch a toolchain.

**Tests.** `TestAnOverheardAdminTokenServesForNoOtherRequest`, `TestARequestForRangesGetsTheWholeFile`, and the TypeScript client's `an admin token is made for one request`.

**Cost.** One SHA-256 for each admin request. A proxy before that listener must not change bodies. 12f1ce31 ignores the claim.

**Not chosen.** To refuse a token that is older than the latest act: its time has whole seconds, and may be a minute off, so that would refuse a real halt. To remember spent tokens: each validator would know only its own.

**What was left** is cured in [`overheard`](overheard.md), but for this: a stock Engine API client makes tokens with no such claim, and they serve for any request, as documented.
