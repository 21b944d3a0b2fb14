# A chain that was stopped for its rebuild lost its order for good

**Who found it.** Two models suspected it from reading, the second as it tested the clients at d86e8271. A story then showed it.

**How it showed.** B owed a rebuild, and stood still, as it does while its agents hold it. The batch of an earlier sibling of the invalid block landed. From then on `belay_gate` said retry, for the 80 s that it was watched, while settlement went on.
By reading, agents start no sequencer while the gate says retry, so nothing ends that. An op-node that derives the sibling would, so it takes a chain on the inbox whose agents use the record.

**The cause.** Such a batch [raises the order](c-order-vanished.md), which is then served only while nodes that are not frozen show the block. The new notice also waits for the nodes to move. A stopped chain looks frozen after 8 s.

**The cure.** While the agents' record says that they hold the chain, it is enough that the deciding nodes answer, and still have the block. The record only explains why they stand still. The order itself comes from the agreed state, as before.

**Not chosen.** Trusting the sequencer's node whenever it stands still. It may be a deposed one, and a chain that had obeyed would be told again.

**Test.** `TestNotice_AChainThatItsAgentsHaveStoppedKeepsItsOrderWhenABatchLands`. The story writes the record itself: no real agent was run.
The first tries showed nothing, as a story's chain has a block time of an hour unless it is given one.

**Cost.** The gate now reads the record, which Belay only stored before. If a record stays open after the chain has obeyed by other means, and the deciding nodes freeze on the old block, the order is repeated. A sequencer that is not on that block ignores it.
