# The gate denied a rebuild that a notice had ordered

**Who found it.** A model that was checking its record of requests against the promises.

**How it showed.** B's node took 1.2 s over each request, so Belay knew B's blocks only from their batch. A notice replaced them, and for 25 s `belay_gate` gave no rebuild. B built on, and lost 36 blocks.

**The cause.** The core holds a rebuild owed only if the chain was seen on the block.

**The cure.** The gate gives that rebuild too, until the chain has a new block.

**A failed try.** The first cure also withheld it while the nodes lacked the block. A model that was testing the cure froze two replicas of three below it, and the order was hidden again.

**Tests.** `TestNotice_TheGateOrdersTheRebuildOfABlockThatNoNodeHasShown`.

**Cost.** None. A sequencer that is not on the block ignores the order.
