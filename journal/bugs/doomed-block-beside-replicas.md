# A doomed posted block refuted its replacement, beside replicas

**Who found it.** A model that was trying to break the cures of derived chains.

**How it showed.** A rewound, and its replicas kept the source of B's posted block. B replaced that block, and the new one's consumer fell for ever.

**The cause.** The test of proof let two replicas outvote the sequencer's node for 8 s, as an answer may.

**The cure.** A block that the sequencer's node has left is no proof.

**Tests.** `TestRollback_APostedBlockProvesNothingOnceItsSourcesSequencerHasLeft`.

**Cost.** Such a refutation waits while the sequencer's node is behind.
