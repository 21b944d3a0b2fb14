# `--new-anchor` read a busy chain more slowly than it was made, and began again after an error

**Who found it.** A model that tested [the cure](new-anchor.md) which brought that reading.

**How it showed.** At 3,200 messages a second, with nodes 60 ms away, each 2 s block took about 11 s. One error from a source's node ended the command, and the next began at the head. Every chain waits meanwhile.

**Cause.** Sources were read one after another, and forgotten after each call. Each call judged the last one's final block again. The place was kept only when a call's time was up.

**Cure.** Up to 32 sources are read side by side, and kept between calls. No block is judged twice. The place is kept after any error but an unsound block, for as long as the chain still shows the block that it began at. At first only the place was checked, which gave [a wrong answer](new-anchor.md#nodes-that-are-behind).
The same case then took 0.5 and 0.8 s a block, in two runs of under 40 blocks each.

**Tests.** `TestANewAnchorsReadingKeepsItsPlaceAfterANodesError` and `TestANewAnchorsReadingAsksForSourcesSideBySide` fail without it. `TestANewAnchorsReadingBeginsAgainOnAnotherBranch` guards the kept place.

**Cost.** A reading keeps up to about 64 MiB of hashes. One that the operator interrupts may hold them until the validator restarts.

**What is left.** By extrapolation, a day of such a chain still takes 6 to 10 hours. A node's error still ends the command, and a restart loses the place.
