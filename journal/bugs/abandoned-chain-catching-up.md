# An abandoned chain was not followed while its sequencer caught up

**Who found it.** A model that was testing [the cure for late heads](late-head-thawed-a-node.md), which caused it.

**How it showed.** A came back after 50 s, and filled in its timestamps at twice its pace. It rolled back a block that B had consumed. B was told after 32 s, against 2.7 s before that cure.

**The cause.** An abandoned chain's blocks were agreed only from nodes that count for an answer. Nodes with late heads had ceased to.

**The cure.** Any move is again enough to agree its blocks, as it is for other chains. Answers still need a timely head.

**Test.** `TestAnAbandonedChainIsFollowedWhileItsSequencerCatchesUp`.

**Cost.** A node that imports old blocks can end an abandon, as it could before. That has [since been cured](a-stale-node-ends-an-abandon.md).
