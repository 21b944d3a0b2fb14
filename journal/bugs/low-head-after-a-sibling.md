# A rewind by way of a sibling began its low head's 8 s again

**Who found it.** A model that was testing the gate's cures.

**How it showed.** A sequencer stayed on a sibling for 6 s, went to its target, and built nothing. Its replicas kept the dropped blocks, whose logs were valid for 14 s.

**The cause.** No time on a sibling counted, even for the blocks above it.

**The cure.** A sibling is a low head of its own height.

**Tests.** `TestTheTimeOnASiblingCountsTowardsALowHead`.

**Cost.** None.
