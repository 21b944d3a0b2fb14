# B7: an abandoned chain's consumer fell for want of something that was only late

**How it showed.** A sound consumer became invalid for ever in three ways. The archive that had its source's logs was down for 5 s. The only voter that had them was paused for 5 s.
Or the chain had returned, and its next block, which proves that, took over 5 s, or over 3 s if only another voter heard it.

**Cause.** A digest that tells of a wait for an abandoned chain makes its block fall. A timer decided when to report one.

**Cure.** In `digest/abandoned.go`:

- Logs count as lost only once the archive, every voter and every live reader has said that it lacks them. A place that does not answer has not said so. `belay status` names it.
- No wait is reported while `agree` nodes show any validator a new block of the chain, at least as high as the one awaited, and are not seen to be frozen. Heartbeats pass that on. A validator that has just started or woken listens for 2 s first.
- Meanwhile the block's links are recorded, so it still falls with its other sources.

With no sign of a return, a block still falls after 3 to 5 s. The promises demand that: "whatever comes to wait for it falls within 10 s".

**Tests.** `TestArchive_NoFalseNoticeWhileTheArchiveIsDown`, `TestArchive_NoFalseNoticeWhileTheOnlyVoterWithTheLogsIsPaused`, `TestAbandon_NoFalseNoticeForAConsumerOfAChainThatHasReturned` and
`TestAbandon_ABlockThatAwaitsAChainsReturnFallsWithItsOtherSource`. `TestNoBlockWaitsForOldLogsThatEveryVoterLacks` shows that the wait ends.

**Cost.** A heartbeat's work has one more list, which is optional. Nodes that come back frozen on the new block that is awaited put the fall off by four block times, until they count as frozen.
That is C-frozen-return, below.

## What a separate model's review found

A validator that held a block, but had yet to mark it final, said that it lacked it. That takes a voter that was down while the block became final, and lasts until it has caught up.
Five voters did not hit that moment in seven runs, but `TestLogsAreNotLostWhileAPeerHasYetToLearnThatTheyAreFinal` shows it. Such a reply now has a header, `Belay-Unsure`, and is no denial. The asker's own disk counts too.

## What stays open: C-lost-logs

A voter is down, and the others lack the logs. In one world that voter has them, and the consumer is sound. In the other nobody has, and it must fall within 10 s. The others get the same replies in both, so Belay waits.
The same holds for an archive that is down. `TestNoBlockWaitsForLostLogsWhileAVoterIsDown` is expected to fail.

## What stays open: C-frozen-return

An abandoned chain's nodes answer again, with a new block that another chain consumes. In one world the chain has returned, and the consumer is sound. In the other they are frozen, and it must fall within 10 s.
Only their next block tells, so Belay is late if blocks take over 2 s. `TestAbandon_NoBlockWaitsForWhatAnAbandonedChainsFrozenNodeShows` is expected to fail.

A separate model's review checked that. It holds where nobody saw the head come, and it may be over four block times old. No request tells its age, as no promise rests on a wall clock.

### Tests that were replaced

That test's block was only seconds old, with a block time of 12 s. By the promises its node was not frozen, so the chain had returned, and the test demanded a false notice.
The block is now four block times old, and the assertion is the same. The old scene, with blocks of 4 s, is `TestAbandon_AConsumerStandsIfAnAbandonedChainsNodeIsNotFrozenThoughItIsSlowToMove`, in which the consumer must stand.
