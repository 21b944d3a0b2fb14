# A cluster can issue only 16,384 keys (open)

**Who found it.** A model that was reviewing the design of 12f1ce31, by reading.

**The cause.** Revoked keys are kept and counted, so that a record which arrives twice cannot bring one back. A daily change for 120 chains reaches the limit in 136 days.

**A cure, not built.** Once the ring is full, an `IssueKey` could forget the oldest key that was revoked over a day before. That changes how an existing record is applied, so it needs a new number of the rules.
A restore compares the keys of two states in `internal/recovery/keys.go`, and must not take a forgotten key for one in force.

**Test.** `TestAKeyIsIssuedHoweverManyHaveBeenRevoked` is expected to fail.
