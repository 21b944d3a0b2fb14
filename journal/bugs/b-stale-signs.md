# Three false notices from a sign that was too old

| Bug | How it showed | Cause | Cure | Test |
|---|---|---|---|---|
| B-denied-while-behind | A story failed once on a busy machine. A batch that was only off by one displaced sound blocks. | A node's word that it lacks a header counted once the node had caught up, though it was given while the node was behind. | It counts only if the node was asked after it had been seen to catch up. | `TestBatch_NoFalseNoticeByWhatANodeDeniedBeforeItCaughtUp` |
| B-sent-back-too-high | History 21103 of the gate's model. A chain was told to rebuild on a block that it had posted from behind frozen nodes. | When a further batch had landed, the nodes had to have moved since the rival was seen. They had, and had then frozen. | They must move after that batch. | `TestAChainIsSentBackToALaterHeadOnlyIfItsNodesHaveMovedSinceThatWasPosted` |
| B-sent-back-again | History 5406. A chain that had obeyed was sent back once more, by a validator that first saw its frozen nodes then. | Their head was new to it, so it needed no move. | Nodes on a rival that has fallen before must be seen to move. | `TestAChainThatHasObeyedIsNotSentBackByAValidatorThatFirstSeesItsFrozenNode` |

**Cost.** The first notice is a poll later. The others wait for the chain's next block, which is the open bug C13-further-batch if the chain is slow.
