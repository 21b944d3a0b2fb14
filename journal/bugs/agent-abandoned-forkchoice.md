# A waking agent passed on forkchoices that had been given up

**Who found it.** A model that was testing the agent.

**How it showed.** A sequencer's calls timed out at a paused agent, and it was given the node's URL. As the agent woke, go-ethereum went back from a cross-unsafe block.

**The cause.** The proxy passed on every call, however old.

**The cure.** A call that may undo the head passes only if its token is no older than that head. A plain limit on a token's age was dropped, as the Engine API lets a client keep one for a minute.

**Tests.** `TestAnAgentThatIsHeldUpUndoesNoSoundBlock`, `TestAForkchoiceUndoesOnlyBlocksThatAreOlderThanItself` and `TestASequencerWithAnOldTokenBuildsAndReorganizes`.

**Cost.** One or two reads for each forkchoice, which is refused if three looks in a row take over half a second. To undo a head that came by another way takes a second try, with a token from the next second.
