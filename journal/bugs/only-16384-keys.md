# A cluster could issue only 16,384 keys

**Who found it.** A model that was reviewing the design of 12f1ce31, by reading.

**Cause.** Revoked keys are kept and counted, so that a record which arrives twice cannot bring one back. A daily change for 120 chains reached the limit in 136 days.

**Cure.** Under rules 4, once the ring is full, an `IssueKey` takes the place of the key that was revoked first, if that was over a day before its own time.
Every revoked key that is left ended later, so the forgotten key's own record finds no room if it arrives again. That needs no new field.
A voter that returns with a lost history revokes again what that had revoked. It now also revokes a key that this history must have forgotten.

| Also considered | Why not |
|---|---|
| A larger ring | Each new key copies it, and every checkpoint holds it. |
| A record that forgets keys | A new kind of record stops a peer that lacks it. The implicit rule changes only what was refused. |

**Cost.** `belay keys list` no longer has every key that was ever issued. Rules 4 had been in use at 87178bba without this. A validator of that commit refuses the 16,385th key while its upgraded peers take it, so finish such an upgrade before issuing it.
If two histories both run for over a day, and the lost one has a full ring, its return may revoke a key that only the other had issued.

**Tests.** `TestAKeyIsIssuedHoweverManyHaveBeenRevoked`, which was marked, and the other three in its file.
