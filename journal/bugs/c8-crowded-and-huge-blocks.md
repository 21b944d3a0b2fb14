# C8: a block beyond a full queue, or with a huge receipt, missed its cascade

## A full queue

**How it showed.** With 4,096 blocks or 262,144 messages waiting, a later block was read once, just before its source came. That source was rolled back, and the block never fell.

**Cause.** A block that had let go of its messages was not looked at again until there was room.

**Cure.** It is read again whenever a chain that it waits for has a notice, or has got far enough to decide its messages (`digest/revisit.go`). It also keeps its messages for up to 8 s while its source's logs are fetched.

**Tests.** `TestDigest_ABlockBeyondAFullQueueFallsWithItsSource` and `TestABlockThatHasLetGoOfItsMessagesIsReadAgainAsItsSourceMoves`.

**Cost.** Only a crowded chain pays: each validator may read its waiting blocks again, within the usual four fetches at once. If thousands wait for the chain that has a notice, the last of them can take over 10 s.
That stays open as C-crowded-chain: a chain can publish more waiting messages than a validator can either hold or read in that time.

Sixteen fetches at once were tried. The marked test, of 1,000 blocks, then passes, but of 3,000 only 1,536 are read in time. That only moves the bound, and would let one chain take more of a validator, so it was not kept.
In one world the last of those blocks consumed a log that fell, and must fall in 10 s. In the other it named a log of the source's next block, and is sound. The agreed state is the same in both, and only its messages tell.
To keep every waiting message on disk would move the bound much further, and is work on speed.

## A huge receipt

**How it showed.** A block of two logs, one of them 36 MB long, counted as oversize, and had no links.

**Cause.** A receipt is held whole, and only settlement's blocks could be read through a file.

**Cure.** A chain's can too, one at a time. The logs are counted and paid for as they are hashed, and long data is hashed where it lies. All such files together take no more of the disk than they leave free.

**Tests.** `TestDigest_ABlockWithAHugeReceiptButFewLogsMissesNoCascade` and `TestSpoolsLeaveAsMuchOfTheDiskFreeAsTheyTake`.

**Cost.** Such a block is fetched twice, and takes disk meanwhile. A reply of over 4 GB was [still not read](c-vast-receipts.md). Settlement's files have the same bound on the disk, which they lacked.

## What a separate model's review found

A forgery was never proven if its block, or its source, took the node over 5 s to begin to serve, as a huge one may. A first reading waits longer after each failure, and a second did not.
It now does (`TestForgeryFallsThoughItsSourceIsSlowToBeReadAgain`). With such a node the notice still takes over 10 s. The full queue was only read.

The log index's own fetch had the same flaw, so logs that no validator held got retry for ever. It too now waits longer (`TestArchive_TheIndexFetchesABlockWhoseNodeIsSlowToBegin`).
Such a fetch may last 40 s and not 10, and the peers are not asked for that block again meanwhile.

## Tests that were replaced

`TestALongReceiptIsHeldOnceAndOneThatCanNeverFitIsOversize` pinned the bug. As `…IsSpooled` it demands the right hashes, and that the block is still oversize with one log too many, or with no memory for its hashes.

`TestDigest_ABlockBeyondAFullQueueFallsWithItsSource` has moved unchanged to `make attacks`, with the other timed tests. Under the race detector, on a busy machine, it took 53 s, and its waits end at 60.
