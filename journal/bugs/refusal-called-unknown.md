# The clients called a refused change unknown

**Found by** a test, which failed once in CI. A model that read the TypeScript cure found the same mistake in Go.

**Cause.** Once most validators had refused, the client aborted every copy. One that was still connecting to a dead validator then had an unknown fate. In Go it took a copy that had connected, as to a validator that had just restarted.

**Cure.** After a refusal no new copy is sent, and those under way are left to end.

**Tests.** "a copy that is still connecting as most refuse is not cut short", and `TestACopyThatIsUnderWayAsMostRefuseIsHeardOut`.

**Cost.** Such a refusal can take one more attempt's time.
