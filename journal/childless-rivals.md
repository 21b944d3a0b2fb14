# A rival proves nothing until it has a child

**The problem.** An OP Stack node rewinds to a block by way of that block's sibling. If the target's child was never agreed, the replies are those of a plain rollback of one block. 12f1ce31 then undid the target, and a sound consumer with it.

**Why the cure had been left out.** It was [timed at 13 s](bugs/rewind-by-a-sibling.md), on a chain with blocks of 12 s. A review timed it with blocks of 2 s: six plain notices took 2.87 to 3.01 s, against 1.09 to 1.10 s. That keeps the promise, and a right answer outranks time in any case.

**The rule.** Every childless rival of an unposted block is only a doubt. That deleted the core's memory of children, and the case of a gap in the watch.

## Winning time back

| Idea | Result |
|---|---|
| Read settlement while the rival waits for its child | Built, in [`childless.go`](../internal/verdict/childless.go). The child shows that the chain had left the block since the rival came, if the nodes were watched to stay on it. Five plain notices on real validators took 1.98 to 2.01 s. |
| An announcement, or a batch of the rival | Each ended the wait already. |
| An agent's report of its own rebuild | It ends nothing. An agent rebuilds only on Belay's order, so the replaced block is invalid already, and needs no proof. |
| A setting that says that a chain never rewinds so | Not built. It binds no chain, and a wrong one undoes a sound block. |
| A rival whose receipts differ from its sibling's | Not built. No specification says what a rewind's sibling holds. |
| The source's word that a block is its newest, for `idle-source` | Not built. A deposed sequencer would say so too, and no lease stops it from sealing. |
| Hold a forgery beyond the head against the first block that is later than it | Built. If that block is posted, an idle source no longer holds the forgery up. |

## A bug that this made likelier

A node may freeze on the sibling, while its chain goes back to the target and posts it. The node then shows a rival of a posted block, and the chain was sent back with no sign of life. No block fell, but the notice was false. The gate's model found it in 1 history of 700. A sibling that came before the batch must now move first. So must one that a validator finds as it starts.

## A replica's low head

With no sequencer marked, a low head of `agree` nodes was a rollback. A sole replica that went back three blocks for 12 s had a sound consumer fall for ever. Only the marked sequencer's counts now. An unmarked chain's silent rewind waits for its next two blocks, and `init`, `doctor` and the status say so.
