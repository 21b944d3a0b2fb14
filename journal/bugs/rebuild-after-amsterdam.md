# After Amsterdam the agent rewound go-ethereum, and could not build

**Who found it.** A model that ran the agent on go-ethereum 1.17.10 with that fork turned on.

**How it showed.** The node said "no slot number set post-amsterdam". It stayed on the parent, with the sequencer and the batcher stopped. `belay doctor agent` passed.

**The cause.** The replacement had no `slotNumber`, and the agent knew none of that fork's methods. Nor did it ask whether it knew a block's fork before it stopped the chain.

**The cure.** The agent knows Amsterdam. Before it stops anything, it demands that the header's known fields give its hash, and that the node serves the fork's methods. A fork that changes only the methods shows as the error -38005, and the agent then starts the chain again.
A trial build on the head was weighed. On an OP Stack node that needs a forkchoice, which can undo a block that the sequencer has just made.

**Tests.** `TestAnAgentRebuildsAfterAmsterdam`, on real go-ethereum; `TestAnUnknownForkStopsNothing`, `TestANodeThatLacksItsForksMethodsStopsNothing` and `TestAForkThatOnlyTheNodeShowsLeavesTheChainRunning`.
