# A voter whose own writes failed told a notice that the archive lacked (one-voters-writes)

**Who found it.** A model that was [trying to break the cures](../breaking-last-copies.md).

**How it showed.** The store refused one voter's writes, and was slow with the others'. That voter told a notice, and every disk was lost. The restore lacked the notice. A halt's reply had the same fault.

**Cause.** Each voter decided alone that the store was down.

**Cure.** [It asks the other voters](../log-copy.md#a-voter-whose-own-writes-fail-asks-the-others).

**Tests.** `TestRestoreHasANoticeThatWasToldByAVoterWhoseOwnWritesFail`, `TestRestoreHasAHaltThatWasAcknowledgedByAVoterWhoseOwnWritesFail`.
