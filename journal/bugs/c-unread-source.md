# C-unread-source: a source that is dropped unread does not take its consumer with it (open)

**How it showed.** A model that tested the core found it. A chain published a block, whose receipts its node failed to give for 400 ms. It then rewound, and built nothing. The node no longer served the block.
The rollback had its notice, but a consumer of the block was still waiting for its source 30 s later.

**Cause.** A consumer falls with a dropped block only if that block had its log, or if it declared the link. Nobody has this block's logs.

**Why it stays open.** In one world the dropped block had the log, and the consumer must fall within 10 s. In the other it did not, and the message is of a rival with the same timestamp, which the chain has yet to publish.
Such a message is not wrong until the chain has passed its timestamp, so that consumer is sound. Every reply is the same in both worlds until the rival comes. To fell the consumer would be a false notice, so Belay waits.

**Tests.** `TestCascade_AConsumerFallsWithASourceThatWasDroppedBeforeItWasRead` is expected to fail. `TestCascade_AConsumerStandsIfItsLogComesAfterAnUnreadBlockWasDropped` is the other world. A second testing model checked the argument.
