# A repair stopped a chain's second hashings for 10 s

**Who found it.** CI, by chance.

**How it showed.** One of three voters spoiled every block that it read. Five seconds after 24 blocks were final, the nodes pruned them. A sound voter then said `retry not-indexed` for ever, of forgeries and of a real log.
Twelve runs at once under the race detector failed ten times.

**The cause.** The job repaired a spoiled copy, and still returned the error that had prompted the repair. Any error made it leave that chain's final blocks for 10 s, and it took only eight at a time.
So the first spoiled block kept all the others from their second hashing. If the blocks were taken before they became final, the pause was 2 s, and the story passed.

**The cure.** A block is compared again straight after its repair. The job pauses only when a whole batch has failed, for 250 ms at first. Unfinalized blocks never wait for final ones.
And [finality now waits](../second-hashing.md#finality-and-the-archive-wait) for the second hashing.

**Tests.** `TestCheck_SpoiledFingerprintsAreRepairedBeforeTheNodesPruneTheirBlocks`, which is unchanged.
