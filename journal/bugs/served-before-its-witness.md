# A starting validator served blocks without saying that they were hashed once

**How it showed.** Once, on starved cores under the race detector, in `TestCheck_ACrashDoesNotCorroborateABlockThatWasHashedOnce`.
All three voters called a real log invalid. One had misread an old block's timestamp, and had been killed and started again.

**The cause.** A validator serves its disk to its peers as soon as the index is open. Its chains are added a moment later, each with the witness that knows which blocks [lack their second hashing](../second-hashing.md).
In between, it answered that none did. A peer that copied a block then took it for corroborated, and the others took that peer's word. The note on the disk was sound throughout.
A wrong answer needed a faulty processor as well. No release has this code.

**The proof.** A trial build slept between the two steps, and printed each reply's mark.

| The sleep | Runs with the wrong answer, without the cure | With it |
|---|---|---|
| 4 s, at both of the voter's starts | 2 of 16 | 0 of 12 |
| 6 s, at the second only | 12 of 12 | 0 of 12 |

The first trial began with three passes, and nearly cleared the right suspect. Why it missed so often was not traced.

**The cure.** All blocks of a chain that has yet to be added count as hashed once. So a reply has the mark, and a single page is denied.

**The test.** `TestABlockCountsAsHashedOnceUntilItsChainHasBeenAdded` failed without the cure, and depends on no timing.

**Not tried.** A reply's mark is looked up after its blocks are read, and a check asks whether a copy is corroborated after it has compared. If a wrong copy were repaired and corroborated between the two steps, it would be trusted.
That is from reading the code. It needs a faulty processor, and a goroutine that stalls for a whole repair.
