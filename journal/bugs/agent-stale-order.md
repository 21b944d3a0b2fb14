# An agent that was held up undid sound blocks

**Who found it.** A model that was testing the agent. Another, reading the code, saw the same in a saved order, and in the emptying of a block.

**How it showed.** The agent was paused in mid-rebuild, or waited for a conductor, while its chain went on. It then moved go-ethereum's head to its replacement, and the new blocks' consumers were invalid for ever.

**The cause.** The order was tested once in a pass, and a forkchoice cannot name the head that it expects.

**The cure.** `engine.Node.choose` sends each forkchoice on a fresh look at the rollup node, Belay and the node, with a token that expires. A token that is backdated by the agent's clock was weighed, and dropped: a skew of 2 s would stop every rebuild. The expiry goes by the node's `Date`. Once the node is on the block to rebuild on, the look asks `belay_block`, as the gate may then say retry until the chain builds.

**Tests.** `TestAnAgentThatIsHeldUpUndoesNoSoundBlock` and `TestAnAgentThatIsStoppedBeforeAnyCallUndoesNoSoundBlock` on go-ethereum, `TestAnAgentThatIsHeldUpLeavesAChainThatHasGoneOn`, `TestAnOrderThatEndsInMidRebuildMovesNoHead`, `TestASavedOrderIsFinishedOnlyIfItStillHolds` and `TestAnAgentThatIsHeldUpAsItEmptiesABlockMovesNoHead`.

**Cost.** Up to seven more reads for each forkchoice. A rebuild that was cut short waits for Belay. No head moves while the node takes over half a second for a header, or the whole look over 3 s. [Some windows are left](../../docs/using/agent.md#calls-that-come-late).

## Seed 101 of the finder's chaos

Once, on 659892ff, a chain ended on a block that its sequencer had dropped as its agent woke, and lost a sound one. The seed does not fix the timing, and six more runs of that release were clean.
`TestAnAgentThatIsStoppedBesideAFreeSequencerUndoesNoSoundBlock` plays that history: the sequencer drops the block to rebuild on while the agent is paused. 659892ff then builds its replacement on the dropped block, and loses the sound one, at the first place tried. So the report fits this bug, and the cure holds at every call.
