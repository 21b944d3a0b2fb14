# A story stopped a chain that had to move once more

- **Found by:** CI, once. It then failed in 3 of 100 runs under load.
- **How it showed:** In `TestAnnouncement_ADeadNodeRefutesNoConsumerOfABlockThatWasBuiltOnAnAnnouncedOne/with_a_block_time`, A2' got retry for 60 s.
- **Cause:** The story killed the sequencer's node just after the notice. Now and then a poll came in between, and showed that node below the announced blocks. The gate then rightly waits for the replicas to move again, as they may only trail it. The story had given its chain a block time, and built no further block.
- **Fix:** The story plays both orders, each on purpose. If the node dies before the notice, no further block is built, as before. If it is heard after the notice, the chain keeps its pace for two more blocks. Without those, that case fails every time. The product did not change.
