# A forgery refuted the consumer of a later batch

**Who found it.** The model that [cured the tie of two left blocks](a-tie-undid-a-sound-block.md). It was listed as the wrong answer `posted-tie`.

**How it showed.** B posts the forged B1 and then its sibling B1', and stays on B1. A1 consumes a real log of B1', and B1 names a block of A. Each waits for the other, and the first judged fell, even if that was the sound A1.

**The cause.** In such a tie, a block that may be forged counts only if its rival lacks the log too. The rival was sought only on the nodes' branch. If they stayed on the posted block, it was taken to lack the log.

**The cure.** Every block that a later batch has at the named height is read by its hash, as the nodes' rival is, and each must lack the log. Otherwise the consumer waits, and the status says that the two blocks wait for each other.
That replaces the rule for a third branch, which only waited, and which missed a branch that parted in a further batch.

**Tests.** `TestBatch_AForgeryRefutesNoConsumerOfALaterBatch` has lost its mark. `TestBatch_OfTwoBlocksThatNameLaterBatchesOnlyTheForgeryFalls` and `TestBatch_TheStatusNamesATieOfLaterBatchesAndAVoidEndsIt` are new.

**Cost.** Two fetches of each sibling, in such a tie only. No record or request has changed. A voter of an earlier release still judges by its own rule.

**Beside 12f1ce31.** Three voters of that release, as real processes, left two forgeries of each other's new branches standing. Within 4 s of the upgrade of one, both had fallen. So an old peer does read a block that is not agreed. That is one run.

## What is left

`posted-tie` is now a wait, which a void ends. `TestBatch_OneOfTwoBlocksThatConsumeFromLaterBatchesFalls` is marked.

If each block's log is on the other's sibling, it seems that either may fall. That is not so. Let A1 consume from B1', and B1 from A1', and let B1' consume from A1' too.
If A1 falls, A1' counts, and B1 is sound. If B1 falls first, B1' counts, and rests on A1', which A1 keeps out. Then A1 falls after all, and B1 would have been sound.
So a sound choice must judge both siblings too, and whatever they wait for. That was not built.

Simulated seed 600011 had hung when plain waiting was tried, and it was thought to be that case. It is another. Its validators keep only 12 hashes that do not count, where real ones keep 8,192. They had shed the later batches, and so could not tell which blocks to read.
The simulation now counts such a tie under this name, and its operator voids one of the two as the status advises. That excuse holds only in the seeds that draw tangles, and only while both blocks are posted and unjudged.
