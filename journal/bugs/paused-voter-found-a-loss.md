# A voter that had slept through a start halted the cluster for no loss

**Who found it.** The model that was mending recovery, in a storm with five voters and a reader.

**How it showed.** Two voters were paused and skipped. When they woke, every chain was halted, as "every voter's log has gone back in time". Storms of only that fault did it in 3 of 23 rounds.

**Cause.** A voter compares the store's other copies with the whole log that it last wrote. It had been paused in between, and so compared the later history's copy with its own old log.
The first guess, that [a displaced log](rejoin-erases.md) had an entry which was never agreed, was wrong.

**Cure.** A copy whose history follows that log shows no loss. The same storms then passed 118 rounds.

**Test.** `TestAVoterThatSleptThroughAStartFindsNoLossInTheLaterCopy`.

**Cost.** One more read for each such comparison.
