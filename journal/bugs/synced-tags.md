# With only tags, an execution-layer sync had unposted blocks finalized

**Who found it.** A model that was reviewing other projects' bugs.

**How it showed.** Both tags leapt to the sequencer's head. The blocks became cross-safe, and then finalized.

**The cause.** Belay knew a sync only by `optimism_syncStatus`, whose `finalized_l2` was newer than its `finalized_l1`. Tags name no block of settlement.

**The cure.** When both tags leap to one block, the gate reads settlement's finality a second later. If the block is newer than that, the tag counts for nothing until it moves. The same now covers a sync status with no `finalized_l1`.

**It came back.** A model that was testing the cure had the sync end between the requests for the two tags. Any finalized tag that the node had not called safe a reply and a second before is now vetted.

**The first cure stalled a chain.** Each new leap began the wait again, so tags that leapt every 200 ms never counted. `TestStockRollups` showed it. One leap is now judged at a time, and passes at once if finality already covers it.

**What is left.** A validator that first asks after finality has passed the block's timestamp has two histories that look alike. In one the node synced to the block, and the batcher has been idle since. In the other the block was posted, and the batcher has been idle since. Waiting would be right in the first. In the second, a restored cluster would never finalize what it had finalized. Each validator remembers only what it saw itself, so one that was paused or restarted is enough. A note of the sync in the agreed log would cover that, though not an outage of all. It was not built.

**Tests.** `TestTagsThatAnExecutionLayerSyncHasSetPostNothing`, `TestSyncedTagsPostNothingThoughOneIsReadFirst`, `TestTagsThatLeapToAnOldBlockPostIt`, `TestTagsThatKeepLeapingPostTheirBlocks`. Three stories had a chain finalize before settlement did, and now finalize settlement first.

**Cost.** A credit after such a leap can take a second more. If settlement's nodes then trail the rollup's in finality, it waits for the chain's next batch.
