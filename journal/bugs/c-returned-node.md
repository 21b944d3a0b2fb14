# C-returned-node: a node that has just returned counts as frozen too soon (cured in part)

**How it shows.** In `chaos-8140502`, at 44e57f7, a chain had three nodes. A replica was down from 53.4 s to 58.4 s, and returned on a block that was built at 58.0 s. The sequencer died at 60 s.
Both replicas were healthy until 66 s, yet the chain's unposted logs were retry from 61.4 s. That breaks **nodes**: while `agree` nodes are healthy, nothing that the others do causes a retry.

**Cause.** A validator knows only that a node's head changed between two replies. If those are over a second apart, `Nodes.moved`, in `internal/verdict/nodes.go`, takes the earlier one,
unless a later move is known from a witness. So the replica's four block times ran from the start of its outage. The function was the same at baa0000.

**What it costs.** Retry, at most four block times too soon, and only if the chain builds nothing after the node's return. The date is used where an answer needs a node that is known not to be frozen, and errs towards retry.

**Cure, in part.** If `agree` other nodes were seen to move to that block, one of them is honest, and their move dates this one's. That mends the case above: `TestANodeThatReturnsIsDatedByTheOthersThatMovedToItsBlock`.

**Why the rest stays.** A chain's only node, or nodes that return together, look the same if they froze just after the outage began. They would then keep a log valid for too long after a rollback.
So after an outage of over four block times, checks get retry until the chain's next block.

**Test.** `TestANodeThatReturnsOnANewBlockIsNotFrozenBeforeThatBlockIsOld`, expected to fail.
