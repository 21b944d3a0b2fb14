# A restore waited for its slowest chain, though settlement was quicker

**How it showed.** In about one simulated seed of 2,000, `restore` had not ended 22 s after it began: 6002327, 6002616 and 6003587 at ec86ea0. Each had a chain of 12 s blocks, and settlement of 1 s or less.

**Cause.** A restore must see that settlement's nodes have not frozen. To spare the wait for its next block, it waited for that of the chain with the newest head, however slow that was.
It then waited for that chain again, before it listed a block that the chain had left.

**Cure.** It waits for that chain only if it is no slower than settlement.

**Test.** `TestAQuickSettlementIsNotWaitedForByASlowChain`.

**Cost.** None. A restore can still take a block of settlement and then one of a chain.

## Tests that were replaced

The simulation gave the command and the recovery after it one allowance, and 22 s for the command at most. With settlement and a chain both at 12 s, two right waits take longer, and no promise times the command.
It now has a rule of its own: a block of settlement, one of the slowest chain, and 6 s, after any voter's pause. That is less than before in most worlds, and at most 30 s. Recovery's 20 s run from its end, as they did.
