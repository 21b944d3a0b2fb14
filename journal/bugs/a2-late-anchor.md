# A2: an anchor later than the cut

**How it showed.** C1 consumed the unposted A4. C had yet to post, or its batcher began at C2. After `init` or `chains add`, C1 was finalized, and stayed so when A4 was rolled back.

**Cause.** A chain cannot be anchored below its first batch, so its anchor was raised above the common time. Nothing checked what the blocks in between had consumed, and `admin_addChain` took any anchor.

**Cure.** `provision.RestsOnFinal` reads those blocks. Each message must name a block at or below an anchor, or for an added chain one that is earlier than every finalized head. Otherwise the command stops,
and says when to try again. The validator makes the same check in `admin_addChain`, whoever chose the anchor. A retired chain now counts among the finalized heads until its cross-safe blocks are final.

**Tests.** `TestAnchor_InitFinalizesNoConsumerOfAnUnpostedLogOnAChainThatHasYetToPost`, `TestAnchor_AnAddedChainIsAnchoredNoLaterThanEveryFinalizedHead`, `TestAnchor_AChainIsAddedOnlyOnceItsAnchorRestsOnWhatIsFinalized`.

**Cost.** Such a chain must wait for finality before it can join. A restored cluster finalizes nothing until it is confirmed, so there the way out is to restore with the chain's old entry in the file.
