# B-early-abandon: a chain was abandoned soon after a voter had heard it

**How it showed.** Seed 3020615 of the simulation, at f7e3d2b. `abandon_after` was 12 s. One voter heard the chain for about a second, twice, and was then paused. The others abandoned it 6.4 s later.

**Cause.** They asked only whether that voter heard the chain just then, and one lost request held the next question up for 4 s. Once it was paused, it had no say.

**Cure.** A voter's word says how long ago it last heard each chain, and no silence counts for longer than that. The word is asked for often while a silence is timed, and outlasts the voter.
What a voter hears in the last moment before it stops, nobody can learn.

**Test.** `TestASilenceIsNoLongerThanSinceAVoterThatHasStoppedHeardTheChain`.

**Cost.** An abandon may come later. A word has one more field.
