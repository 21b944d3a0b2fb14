# The TypeScript client called a refused change unknown

**Found by** a test, which failed once in CI.

**Cause.** Once most validators had refused, the client aborted every copy. One that was still connecting to a dead validator then had an unknown fate.

**Cure.** After a refusal no new copy is sent, and those under way are left to end.

**Test.** "a copy that is still connecting as most refuse is not cut short".

**Cost.** Such a refusal can take one more attempt's time.
