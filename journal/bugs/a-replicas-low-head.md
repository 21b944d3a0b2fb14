# A replica's low head was taken for a rollback

- **Found by:** a model that reviewed 12f1ce31.
- **How it showed:** A chain's only node, a replica, went back three blocks for 12 s. The chain had dropped nothing, and a sound consumer fell for ever.
- **Cause:** With no sequencer marked, `agree` nodes stood in for it.
- **Cure:** [Only the marked sequencer's low head counts](../childless-rivals.md#a-replicas-low-head).
- **Test:** `TestALowHeadOfUnmarkedNodesIsOnlyADoubt`.
- **A second way, found by a model that checked the cure:** Two replicas of three stayed on a sibling for 5 s, and the blocks above it fell, though the sequencer's node had them. That is a low head too, so the marked node must now be as low. The test is `TestReplicasThatStayOnASiblingInvalidateNoBlockAboveIt`.
- **A third way, found by another:** The marked node restarted from an old disk on a sibling that the chain had left, or had been deposed and was always there. A sound consumer fell after 6.6 s. That node must now have been seen to come down, with no break since, as for any low head. The test is `TestANodeThatWasNotSeenToComeDownToASiblingInvalidatesNoBlockAboveIt`.
