# A rewind by way of a sibling began its low head's 8 s again

**Who found it.** A model that was testing the gate's cures.

**How it showed.** A sequencer stayed on a sibling for 6 s, went to its target, and built nothing. Its replicas kept the dropped blocks, whose logs were valid for 14 s.

**The cause.** No time on a sibling counted, even for the blocks above it.

**The cure.** A sibling is a low head of its own height.

**It came back twice.** A model that was testing the cure rewound to the posted head, whose sibling was no low head. The dropped logs stayed valid, with no notice. It also had the node down for 1.6 s on a sibling, which began the 8 s again. The posted head's sibling now counts, and answers date a sibling by the node's heads, which outlast a gap. A first form of that looked below the finalized block, and the simulation showed the panic.

**Tests.** `TestASiblingOfThePostedHeadIsALowHead`, `TestAnOutageOnASiblingKeepsNoDroppedBlockValid`, `TestASequencersNodeBelowFinalityIsOnNoSibling`, `TestTheTimeOnASiblingCountsTowardsALowHead`.

**Cost.** None.
