# A finalized block was voided while its node was down

**Who found it.** A model that was testing the operator's tools.

**How it showed.** An unconfirmed cluster gave a notice for a block that stayed finalized.

**Cause.** A failed look-up counted as "not final".

**Cure.** `checkNotFinal` says retry, unless the core or the nodes place the block, or nodes that have the finalized head lack it.

**Tests.** `TestRestore_NoFinalizedBlockIsVoidedWhileItsNodesCannotShowIt`.

**Cost.** With its nodes down, a block that the saved log lacks can be voided only after the confirmation.
