# D-lost-count: a notice leaves out the messages of blocks that were not yet read (cured in part)

**How it showed.** In `settlement-778032993` of the promise check, at ec86ea0, notice 1 replaced five blocks of a chain, and gave `messagesLost` as 1,500. They had consumed 1,529.
The last was published 49 ms before the notice. Nothing in the notice told that from a whole count, so it was a wrong answer.

**Cause.** A block falls with its parent as soon as its header is read. Its messages are counted when its receipts are. Until then `falls`, in `internal/safety/notice.go`, took it to have none.
A notice that only sends a chain back, off its settled blocks or off invalid ones, likewise said that the blocks which it names had none.

**Cure.** Such a block is no longer taken for empty. The notice counts it in `blocksUncounted`, and where that is absent `messagesLost` is exact. Both come from the agreed state, so they are
the same on every validator, and nothing waits. `belay notices` then prints `1500+`, and the console "at least". A block that has declared its links counts for what its own sequencer declared.

**What stays.** The count itself cannot be made whole. Take a header whose receipts no node serves, or that has too many logs to read. In one world the block consumed one message, and in the other two.
The chain must be told in 10 s in both, with the same knowledge, and a notice never changes. Nor can its range end at the last block that was read: the local-unsafe head would then fall by a block that no notice names.
A short wait for receipts would make partial counts rarer, and every cascade later. It would not end them, as the next block can join meanwhile.

**Tests.** `TestNoticeSaysHowManyBlocksItsCountLeavesOut`. The core's model now demands both figures of every notice and exposure. `TestANoticeCountsTheMessagesOfABlockThatWasNotYetRead` is still expected to fail.

**Cost.** One more field in a notice, which is optional in JSON and in a checkpoint. A notice that baa0000 made is served as it was, without it.

**The strict check.** Its rule that the count be whole is frozen, and still breaks in Meridian's runs, for P59 and so for P12. A rule was added beside it: exactly `blocksUncounted` blocks, none of them cross-unsafe,
must make up the difference.

## Since closed

The promise now states [this limit](../what-no-system-can-do.md), and the marked test has been replaced.
