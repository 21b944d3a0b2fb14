# D-wrong-chain-advised: status said to add a node of the consumer's chain

**How it showed.** A model that tested the core found it. A forgery could not be refuted, as no node still served its source's block. `belay status` named that block with no chain, and said to add a node of the consumer's chain.

**Cause.** The trouble belongs to the block that waits, and its text did not say whose block could not be read.

**Cure.** The text names the chain of that block, and the advice says that the node may be needed there.

**Test.** `TestDiagnosis_TheChainIsNamedWhoseBlockCannotBeReadAgain`.

**Cost.** None.
