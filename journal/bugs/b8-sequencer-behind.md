# B8: a check said invalid for a canonical log

**How it showed.** A chain went back to a block that had been rolled back, and both replicas showed it. Its sequencer's node then restarted behind.

**Cause.** That one node's low head was taken for proof against the two replicas.

**Cure.** While `agree` nodes show blocks that were rolled back, a check of their logs gets retry. A late consumer still falls.

**Tests.** `TestNode_ASequencersNodeThatRestartsBehindShowsNoLogAbsent`, which had been deleted.

**Cost.** After a rewind, a check of a dropped log gets retry, not invalid, until the replicas have the rival.
