# A `halt` credential held 2,000 halts

**Found by** a model that was testing large and bad input.

**How it showed.** Halts that were sent at once all passed the limit of 128.

**Cause.** They were counted before the record was proposed.

**Cure.** The record carries the limit, and the core counts as it applies it. Until rules 3 are active, only the earlier count is made.

**Tests.** `TestAccess_HaltsThatAreSentAtOnceKeepToTheCredentialsLimit`.
