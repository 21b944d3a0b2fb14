# A forgery's cascade, and a stock chain's second notice

## Reading ahead of the proof

**The problem.** A forgery's notice waited for its source's sign of life, and only then had both blocks read again by two validators. A review measured 0.6 to 1 s for that at 12,000 messages a second. The block was then looked at only every 250 ms, and nodes that had to concur twice were left to their regular polls.

Blocks are read by their hashes, so the second reading is as good at any time. It now begins as soon as a message looks forged. The block is then looked at every 25 ms, and the first concurrence prompts the second poll.

Two limits keep that from adding to a burst. Only the chain's next undecided block is read ahead. And the source's nodes must still show the block compared: while a source changes its branch, every honest consumer of the new one looks forged.

| `one-dead-forgery`, one run each on 8 cores, ms | Cascade | After the proof |
|---|---|---|
| Before | 4,182 to 4,356 | 182 to 356 |
| After | 4,004 to 4,025 | 4 to 25 |

With three nodes that take 500 ms over receipts, on the fake clock, it is 130 ms, of which a poll takes 100.

**The proof itself takes 4 s.** A consumer is seen just after its slot begins. The sign of life needs a timestamp [from 2 s after that](slow-clocks.md), which the source's next block just misses. The review's 2,014 ms is from before that rule. No sound way round was found: a source can rebuild any block at any time, with the old timestamp.

Checks of the forged block and of its dependents wait meanwhile, and they make the run's p99 of 2.7 s. The report cannot time the others apart. Outside the 8 s around a forgery, and the rollbacks, no 2 s had a p99 over 10 ms.

## The second notice

**The problem.** A stock chain that rolls back rebuilds at once. Its new blocks may consume from blocks that its own notice is about to undo. They are agreed only after that notice, so they counted as late consumers, and waited for a sign of life from each source.

A block that a node has shown before a notice already [falls with what that notice undoes](../internal/ingest/digest/early.go). But only a block that extended the agreed head was dated so. Now the rivals that are read during the wait are too. [An earlier entry](idle-work.md#a-stock-chains-second-notice) took this for a new rule. It is the promise about late consumers: one that was published before the notice falls, and if its log has reappeared, either outcome is right.

One case needed a guard. A rival may consume a log of its own parent, which the replaced block had too. It must not fall with that one. `TestCascade_ARivalDoesNotFallWithTheBlockThatItsParentReplaces` fails without the guard.

One notice cannot name a block that is not yet agreed. So a single notice needs the chain's agent to refuse those messages meanwhile.

| `stock-peak` at a quarter of its load, three deep rollbacks, one run each | Cascade, ms | Notices |
|---|---|---|
| Before | 4,004 to 4,399 | 2 or 3 |
| After | 1,175 to 1,204 | 2 or 3, within 10 ms |
