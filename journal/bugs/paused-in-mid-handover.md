# The agent paused the conductors in mid-handover, and nobody resumed them

**Found by** a model that was testing the connectors, with three sequencers and fake conductors.

**How it showed.** The lead passed on just as the agent paused the conductors. No sequencer was started, and every agent waited for another's replacement.

**Cause.** The agent resumed them only at the end of a rebuild, which needs an active sequencer.

**Cure.** An agent that has paused them, and has neither stopped its sequencer nor moved a head, resumes them once it finds that sequencer stopped.

**Test.** `TestConductorsThatWerePausedInMidHandoverAreResumed`.

**What is left.** The same model stopped a chain by an election just after the sequencer's restart, and by a notice that came while no conductor led. No cure was tried for either. Both are marked under `nobody-sequences`.
