# A-damaged-object: a dead chain's logs were lost with the disks, if one object of the archive was damaged

**How it showed.** An independent tester of the clients and connectors found it, with real validators and a real store. A chain was retired, and every disk had its logs.
One object was cut short, and nobody had read it since. The disks were replaced one at a time, each once the one before was ready. A sound consumer of that object's logs was then invalid for ever.

**Cause.** [A23's cure](bug-a23-only-copies.md) left out each segment that was listed in the bucket and had a digest. A new disk did not copy it, and a full disk deleted it. But a listing says nothing of an object's bytes.

**Cure.** The archive no longer excuses anything for a chain whose nodes are gone. A new disk copies all that its peers have, and a full disk gives it up only [for what no archive has](bug-a-crowded-out.md). Reading the object back first would not do, as it may be damaged a moment later.
Disks do drop what is archived while a chain lives, so a hole among archived blocks does not end the copying. After 256 missing blocks, it asks only for each archived segment's highest.

**Tests.** `TestReplacingDisksKeepsARetiredChainsLogsThoughAnObjectIsDamaged`, `TestANewDiskCopiesADeadChainsArchivedBlocksTooThoughTheyLieBelowALongHole` and `TestADeadChainsArchivedSegmentOutlastsThoseOfALiveChain`. The tester's own script passes too.

**Cost.** A cluster with an archive now pays what A23 costs one without. With 10,000 blocks, a new disk was ready after 3 to 5 s on a busy machine, where the tester had seen 0.55 s.

**What it does not cover.** A block that had left every disk while its chain lived, or that has made room since, has only the archive. Below a long hole, a peer's blocks are passed over if it lacks the highest of their segment.
And if the peers neither send nor deny archived blocks for two minutes, those are left to the archive, so that the validator becomes ready (`TestArchivedBlocksThatAPeerFailsToSendKeepNoValidatorUnreadyForEver`).
