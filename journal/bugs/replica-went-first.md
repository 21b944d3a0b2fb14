# A replica's agent replaced a block whose batch was on its way

**Who found it.** Two models, by reading the agent. A third, which was testing it, showed the loss.

**How it showed.** The sequencer's agent waited for `batch_wait`, while each replica's built the replacement at once. Enough replicas could so agree on a block that the sequencer never had, and leave it when the batch landed.
If the notice came between two of the conductors' leaders, every agent took itself for a standby's. The chain went on, the batch landed, and a sound block's consumer was invalid for ever.

**The cause.** Only the sequencer's agent can stop the batcher, or knows what it has had. The others took "not posted yet" for "will not be posted".

**The cure.** Such an agent moves only to a block that another node has already. `belay_status` gives each node's `replacement` for that. Three other ways were weighed and dropped:
- To wait `batch_wait` as well would let a timer move a head, and would add a minute to every rebuild with `sole_source`.
- A node's head shows its branch only until it has passed the replica's.
- The state `dissenting` is not given to a node that has only obeyed.

**Tests.** `TestAReplicaKeepsABlockWhoseBatchIsOnItsWay`, `TestANoticeBetweenTwoLeadersSkipsNoWaitForBatches` and `TestAReplicaTakesOnlyTheSequencersReplacement`. `TestStockRollups` has a replica follow through real validators.

**Cost.** A replica follows a pass or two after the sequencer, and its op-node must fetch any block that it has missed. One reviewer's fake gossip never sent a block again, and had to learn that.
If the validator that it asks does not read the sequencer's node, or is of 659892ff, the replicas wait until the new branch is posted. A waiting agent asks for the status ten times a second.
While no sequencer under conductors is active, nobody stops the batcher, so the invalid block may be posted.
