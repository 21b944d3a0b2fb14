# A new anchor made finalized blocks invalid

`--new-anchor` has since been deleted, with anchors from a configuration: see [lost chains](../lost-chains.md). That ended low-anchor and both-behind, below.

**Who found it.** A model that listed the limits which the documents admit.

**How it showed.** A chain was added after the backup, above a block that had consumed from an unknown chain. Every record of that anchor was lost. `belay chains add --new-anchor` took a lower one, from which that finalized block is invalid.

**Cause.** The flag only warned. [Two histories](../what-no-system-can-do.md#history-before-an-anchor) do look alike here, but only if such a block exists, and nothing looked for one.

**Cure.** Before it takes a new anchor, the validator reads the chain from its head down, and compares each message with its source. It refuses at an unsound block, and says what to do in either history. With none, every anchor gives the same answers.

The highest possible anchor was considered instead. It would finalize a block that the lost log had called invalid, if its chain posted it all the same.

**Tests.** `TestANewAnchorIsRefusedBelowABlockThatWouldFall`, and `TestANewAnchorBelowSoundHistoryKeepsItFinalized` for what must still work.

**Cost.** The command reads all of the chain's blocks since the backup, one at a time, and their sources. It also refuses for an unsound block that is not posted, for a source whose nodes are dead, and for two lost chains that consumed from each other.
The operator must then write an anchor into the file. That anchor is the operator's word, and is not checked.

The cure caused [a stall](new-anchor-read-slowly.md).

**Left open: low-anchor.** The same reading could check an anchor from the file, but the file is the only way out where that reading refuses.

## Nodes that are behind

**Who found it.** A model that tested these cures.

**How it showed.** A node had not yet synced up to the unsound block. The chain was added, and a finalized block became invalid. It was the same if that node failed a call, and the command was repeated after it had caught up.

**Cause.** The reading began at whatever head the nodes showed. The place that the stall's cure kept did not say where that was, and nothing above it was ever read.

**Cure.** A reading begins only at or above the highest block that the chain has posted. A derived chain's head must be no earlier than settlement's finalized block. So no place is kept from a head that is too low. The reading also keeps that head, and begins again if the chain has left it.

**Tests.** Each fails without the cure: `TestANewAnchorIsRefusedWhileItsNodeIsBehind`, `TestANewAnchorsReadingKeepsNoPlaceFromANodeThatWasBehind`, `TestANewAnchorsReadingBeginsAgainAfterAForkAboveItsPlace` and `TestADerivedChainsNewAnchorWaitsForItsNodeToReachSettlement`.

**Cost.** A derived chain that has stopped is refused, and so is a chain that is lower than any batch that it posted. Each must grow, or have its anchor in the file.

**Left open: both-behind.** The bound comes from settlement's nodes, which may be behind too. `TestANewAnchorIsRefusedThoughSettlementsNodeIsBehindToo` is marked. There was no time to try a cure. One to try is to wait until settlement shows the takeover, which is later than anything that the lost log finalized.
