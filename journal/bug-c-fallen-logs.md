# C-fallen-logs: once the disks had been replaced, a late consumer of a rolled-back log never fell

**How it showed.** An independent tester of the core found it, with real validators. A chain dropped a block, its node deleted it, and it built nothing more. The voters' disks were replaced one at a time.
Another chain then consumed that block's log. Checks said retry, but the consumer did not fall, and its chain was not told.

**Cause.** Until the source builds again, only the dropped block's logs show that the consumer must fall. They are only copies, however healthy the chain's nodes are. But a new disk copied only live and final blocks.

**Cure.** In `internal/logindex/fallen.go`. It covers the blocks above a finalized head that are rolled back, or invalid and still on the branch.

- Every validator copies them from its peers, and looks for more each second. It asks again when a peer appears that was not asked.
- A validator that starts is not ready until it has asked for them all, and is not made a voter.
- A segment that has one does not make room, unless its chain takes an even share of the disk or more.

**Tests.** `TestALateConsumerOfAFallenBlockFallsThoughEveryDiskHasBeenReplaced`, `TestANewDiskCopiesTheFallenBlocksThatAnyPeerHas` and `TestAFallenBlockMakesRoomOnlyIfItsChainTakesMoreThanItsShare`. The tester's own script passes too.

**Cost.** `/readyz` comes later by a request to the peers for each such block that the disk lacks. A chain chooses how many there are and how large, so that wait ends after two minutes, and the copying goes on
(`TestAFallenBlockThatAPeerFailsToSendKeepsNoValidatorUnreadyForEver`).

**What it does not cover.** Disks that are replaced while that copying is still failing, or a chain that fills its share of a full disk with blocks above its finalized head.
And a new disk does not wait for the live blocks of a chain that is served. If every disk is replaced, and one of those is dropped and deleted, all before any validator has fetched it again, its logs are gone.
In each case the consumer gets retry, and falls once the source builds or is abandoned.
