# C-fallen-logs: once the disks had been replaced, a late consumer of a rolled-back log never fell

**How it showed.** A model that tested the core found it, with real validators. A chain dropped a block, its node deleted it, and it built nothing more. The voters' disks were replaced one at a time.
Another chain then consumed that block's log. Checks said retry, but the consumer did not fall, and its chain was not told.

**Cause.** Until the source builds again, only the dropped block's logs show that the consumer must fall. They are only copies, however healthy the chain's nodes are. But a new disk copied only live and final blocks.

**Cure.** In `internal/logindex/fallen.go`. It covers the blocks above a finalized head that are rolled back, or invalid and still on the branch.

- Every validator copies them from its peers, and looks for more each second. It asks again when a peer appears that was not asked.
- A validator that starts is not ready until it has asked for them all. None is made a voter until it has asked for all that have fallen by then.
- A segment that has one does not make room, and one that reaches the finalized head [goes last](a-crowded-out.md), unless its chain takes an even share of the disk or more.

**Tests.** `TestArchive_ALateConsumerOfAFallenBlockFallsThoughEveryDiskHasBeenReplaced`, `TestANewDiskCopiesTheFallenBlocksThatAnyPeerHas` and `TestAFallenBlockMakesRoomOnlyIfItsChainTakesMoreThanItsShare`. The testing model's own script passes too.

**Cost.** `/readyz` comes later by a request to the peers for each such block that the disk lacks. A chain chooses how many there are and how large, so that wait ends after two minutes, and the copying goes on
(`TestAFallenBlockThatAPeerFailsToSendKeepsNoValidatorUnreadyForEver`).

**What a second testing model found.** A testing model then broke that cure in two ways.

- A reader was paused while 1,500 blocks fell. Once woken, it was made a voter with next to none of them, since it had "asked for them all" long before.
  Now the validator that is asked to add a voter confirms its own state, and sends its index in the agreed log. The reader catches up to that, looks at the fallen blocks again, and only then answers.
  The two minutes count from when its copying fell behind (`TestAnIndexLacksBlocksThatFellAfterItWasReady`, `TestAReaderThatIsBehindTheAskerDoesNotSayWhatItHasCopied`). That can add three seconds to a refusal of `members add`. The request has a new query, which an earlier version ignores.
- A live block made room, and then fell. It was still in memory, so it counted as held, and a restart lost it. Now it is kept within its chain's share, and is written again when it falls
  (`TestABlockThatMayFallMakesRoomOnlyIfItsChainTakesMoreThanItsShare`, `TestABlockThatIsOnlyInMemoryIsWrittenOnceItFalls`).

**What it does not cover.** Disks that are replaced while that copying is still failing, or a chain that fills its share of a full disk with blocks above its finalized head.
And a new disk does not wait for the live blocks of a chain that is served. If every disk is replaced, and one of those is dropped and deleted, all before any validator has fetched it again, its logs are gone.
In each case the consumer gets retry, and falls once the source builds or is abandoned.

**A fallen block that has made room is not copied again (open, under C-unread-source).** A separate model's review saw that the walk does not look again at a block that it has once found on the disk.
So a validator that has let it go still says that it lacks nothing, and can be made a voter. `TestAnIndexLacksAFallenBlockThatHasMadeRoom` shows that. It needs a full disk, and a chain that takes its share with what is not final.
That was left as it is. To copy the block again would push out another, or itself, without end. To go on saying that it is lacking would let one chain's dropped blocks keep every new voter out.
And validators with equal budgets let the same blocks go, so the loss comes from the share, and not from the walk.
