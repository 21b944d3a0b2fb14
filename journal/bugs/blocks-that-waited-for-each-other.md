# Blocks that waited for each other for ever

**Who found them.** A model that was testing the core, at 12f1ce31.

## A rival that rests on its sibling's consumer

**How it showed.** B dropped a block from which A had consumed. Its rival consumed from that block of A, and was posted, and the dropped block's batch came after. No notice came in 40 s.

**The cause.** A block with a sibling in a later batch refutes only once it is sound, and this one rested on the very consumer.

**The cure** was already in `tiesWith`: a block whose messages have all matched counts against a consumer that it depends on. The case held in three runs of three. It had no story, and `TestBatch_ARivalThatRestsOnItsSiblingsConsumerRefutesIt` fails without that rule.

## A posted forgery that its chain has left

**How it showed.** A posted a block that named a later block of its own timestamp. The named chain replaced its own posted block, and built on. No notice came in 43 s.

**The cause.** The message waits until the named chain's agreed branch passes its timestamp. That branch cannot grow until the chain is sent back, and it is sent back only to a sound block.

**The cure, if the block names its own chain.** It is refuted at once, after a second reading. A descendant's log comes after the message, so the block is invalid whether or not that log ever exists.
`TestBatch_ALeftBlockThatNamesALaterOneOfItsOwnChainFalls` fails without it, and the case holds on real processes.

**Cost.** If the descendant does come with that log, but is seen only later, the notice's cause is `invalid-message` and not `cycle`.

**Open, if it names another chain.** That is `left-tie`, with `TestBatch_ALeftBlockThatNamesALaterOneOfItsLeftConsumerFalls`. No cure was built.
To let the tie count, as it does for an absent log, is not sound: the named block may yet be built on the posted one, and the logs may then have an order.
A sound cure must also show that the branch which the nodes are on has passed the timestamp without that log. Belay reads no header of that branch for a refutation today.
