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

**The cure, if it names another chain.** That was `left-tie`. To let the tie count at once is not sound: the named block may yet be built on the posted one, and the logs may then have an order.
So the branch that the source went to must also have passed the timestamp. [`tie.go`](../../internal/verdict/tie.go) asks for the evidence of a sending back: the source's nodes are off the posted block, and settlement's hold its batch, both late and moving.
That branch's receipts are not read. If it has the log, the batch has displaced it, "even if the posted blocks later prove invalid". That [proved too bold](a-tie-undid-a-sound-block.md). The same rule ends the tie of two posted blocks that each name an unbuilt one of the other's chain.

The first try left out a chain that had been told to go back, as it would make progress by obeying. The marked test was just such a chain, and did not obey. The proof is no weaker for it, so it now counts too.

**Tests.** `TestBatch_ALeftBlockThatNamesALaterOneOfItsLeftConsumerFalls`, `TestBatch_TwoLeftBlocksThatNameLaterOnesOfEachOtherFall`, and `TestBatch_ALeftBlocksTieRefutesNothingUntilItIsProven`, in which the named block does come.

**Cost.** None to other blocks. The notice waits for settlement's next block, as `C-slow-settlement` does. The record is an ordinary refutation, so earlier releases apply it.

## The simulation demands progress

Seeds 600,000 to 699,999 of every million draw [tangles](../../test/simulation/faults_tangle.go): two chains leave posted blocks that wait for each other, or replace blocks that each other's rivals rest on, and post either or both.

The first try left the demand to the cascade's clock, and passed with the cure taken out. That clock stands still while a source is off its branch, or too few of its nodes serve the block. And the chains came back too soon.
They now stay off for 18 s, and a tie has a demand of its own. With the cure taken out, 2 of 30 seeds fail by it. With the cure, none does.
