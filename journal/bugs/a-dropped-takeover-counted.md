# A takeover counted before it was final

**Who found it.** A model that was reviewing the design, and one that was testing the operator's tools.

**How it showed.** An old voter was paused for as long as the takeover stood. It said valid after the new cluster's halt. Also, a restore succeeded beside a serving cluster whose voters it gave new addresses.

**Cause.** The wait went by settlement's head. Every restore got the exemption that only a drill needs.

**Cure.** The takeover must be final too. Only `--drill` passes over voters at their former addresses.

**Tests.** `TestTakeoverThatSettlementDropsMustBePostedAgainBeforeAHaltIsAcknowledged`, `TestRestoreRefusesBesideAServingClusterAtOtherAddressesUnlessItIsADrill`.

**Cost.** Without `--voters-stopped`, a confirmation and a halt's reply wait for settlement's finality, in place of 50 s.

**Cured later:** [a replaced secret](replaced-secret.md), and [copied folders](copied-folders.md).
