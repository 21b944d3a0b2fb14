# With only tags, an execution-layer sync had unposted blocks finalized

**Who found it.** A model that was reviewing other projects' bugs.

**How it showed.** Both tags leapt to the sequencer's head. The blocks became cross-safe, and then finalized.

**The cause.** Belay knew a sync only by `optimism_syncStatus`, whose `finalized_l2` was newer than its `finalized_l1`. Tags name no block of settlement.

**The cure.** When both tags leap to one block, the gate reads settlement's finality a second later. If the block is newer than that, the tag counts for nothing until it moves. The same now covers a sync status with no `finalized_l1`.

**It came back.** A model that was testing the cure had the sync end between the requests for the two tags. Any finalized tag that the node had not called safe a reply and a second before is now vetted.

**The first cure stalled a chain.** Each new leap began the wait again, so tags that leapt every 200 ms never counted. `TestStockRollups` showed it. One leap is now judged at a time, and passes at once if finality already covers it.

**A validator that was away** asked only after finality had passed the block's timestamp, and finalized it. That was so with op-nodes too. Settlement's finality now clears a leap only if it is read within 8 s of the node's last reply before the leap. Otherwise the tags must move. A note in the agreed log would have covered less: not an outage of all validators, nor a node that synced while it was not served.

**A try that failed.** [The first form](../experiments/synced-tags-always-wait.patch) made no exception. Five of 105 stories failed. Three of them restore a chain that posts no more, such as `TestRestore_ARetiredDerivedChainIsReadUntilItIsAsFinalAsItWas`. What had been finalized was never finalized again, and only a void of those blocks would have ended the wait. In the other two, the chain's only batch was probably final before the validator first asked.

**What is left.** So an unwatched leap still counts if its block is over a day old by the validator's clock, and by settlement's finality too if its timestamp is from 2027 on. A second reader saw that the clock alone would have let a fast one finalize a live chain's block. There are two histories with the same replies for ever: a dead chain's node synced to the block, or derived it. Most stories have timestamps of 2023, and take this path.

**Tests.** `TestDerived_ASyncThatNoValidatorSawPostsNothing`, `TestSyncedTagsPostNothingAfterARestart`, `TestSyncedTagsPostNothingAfterAnOutageOfTheirNode`, `TestSyncedTagsPostNothingWhileTheValidatorCatchesUp`, `TestTagsThatAnExecutionLayerSyncHasSetPostNothing`, `TestSyncedTagsPostNothingThoughOneIsReadFirst`, `TestTagsThatLeapToAnOldBlockPostIt`, `TestTagsThatKeepLeapingPostTheirBlocks`. Three stories had a chain finalize before settlement did, and now finalize settlement first.

**Cost.** A credit after such a leap can take a second more. If settlement's nodes then trail the rollup's in finality, it waits for the chain's next batch. So does a leap that nobody watched, which is the known issue `unwatched-leap`. After a restore, that can be hours for a chain that seldom posts.

**The status** did not say why a chain waited, as a second reader saw. It now names the block, and what ends the wait: `TestDerived_TheStatusSaysWhatEndsTheWaitAfterAnUnseenLeap`.

**Still open, with no cure tried.** A model that was testing the cure had a chain stand still for one delay of finality. Its node then synced to the unposted head, while validators watched. The block was older than settlement's finalized one, so it was finalized. That age shows only that it could have a final batch. An op-node that had read that far just before, and did not call the block safe, shows that it has none. Tags show no such thing. The marked test is `TestAWatchedSyncToAnIdleChainsHeadPostsNothing`.

**The end of the family.** All of the above is deleted, with its tests. [A node must now show a record of each block](../proof-of-derivation.md), and tags post nothing. `TestDerived_ASyncPostsNothing` has the cases that were open.
