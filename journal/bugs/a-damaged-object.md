# A-damaged-object: a dead chain's logs were lost with the disks, if one object of the archive was damaged

**How it showed.** A model that tested the clients and connectors found it, with real validators and a real store. A chain was retired, and every disk had its logs.
One object was cut short, and nobody had read it since. The disks were replaced one at a time, each once the one before was ready. A sound consumer of that object's logs was then invalid for ever.

**Cause.** [A23's cure](a23-only-copies.md) left out each segment that was listed in the bucket and had a digest. A new disk did not copy it, and a full disk deleted it. But a listing says nothing of an object's bytes.

**Cure.** The archive no longer excuses anything for a chain whose nodes are gone. A new disk copies all that its peers have, and a full disk gives it up only [for what no archive has](a-crowded-out.md). Reading the object back first would not do, as it may be damaged a moment later.
Disks do drop what is archived while a chain lives, so a hole among archived blocks does not end the copying. After 256 missing blocks, it asks only for each archived segment's highest.

**Tests.** `TestArchive_ReplacingDisksKeepsARetiredChainsLogsThoughAnObjectIsDamaged`, `TestANewDiskCopiesADeadChainsArchivedBlocksTooThoughTheyLieBelowALongHole` and `TestADeadChainsArchivedSegmentOutlastsThoseOfALiveChain`. The testing model's own script passes too.

**Cost.** A cluster with an archive now pays what A23 costs one without. With 10,000 blocks, a new disk was ready after 3 to 5 s on a busy machine, where the testing model had seen 0.55 s.

**What it does not cover.** A block that had left every disk while its chain lived, or that has made room since, has only the archive. Below a long hole, a peer's blocks are passed over if it lacks the highest of their segment.

## A digest passed for a copy

A reading of the code found two ways in which a new disk was ready without a dead chain's blocks, because their segment had a digest. But a digest is agreed before its object is written, and the object may be damaged later.
If the peers' disks were then replaced, the logs were lost, and a sound consumer of them fell.

| How | Cure | Test |
|---|---|---|
| The peers neither sent nor denied a block for two minutes. It was passed over, and never asked for again. | That timer is gone. Only a denial passes a block over. | `TestArchivedBlocksThatAPeerFailsToSendAreWaitedFor` |
| The disk had no room for the block, and the store was down. | It is left to the archive only once the bucket has listed it. | `TestARefusedBlockIsLeftToTheArchiveOnlyOnceTheBucketHasListedIt` |

**A test that was replaced.** `TestArchivedBlocksThatAPeerFailsToSendKeepNoValidatorUnreadyForEver` demanded the first of these. Its successor has the same fault, demands that the validator wait, and then that it copy every block once a peer sends them.

**Cost.** A validator that starts stays unready, though it answers, while a running peer fails in that way. That was already so for blocks with no digest. It also stays unready while the store is down, if its peers have such blocks and it has no room for them.
The two minutes remain for [fallen blocks](c-fallen-logs.md), whose number a hostile chain chooses. What that can cost is the known issue C-unread-source.
