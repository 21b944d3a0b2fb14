# A replica's agent took a stale node's block for the replacement, and gave up

**Who found it.** A model that was testing [the cure that caused it](replica-went-first.md), on go-ethereum.

**How it showed.** One replica's agent was dead, so its node stayed on the old branch of a first rebuild. A second notice named a height which that branch had too. The healthy replica's agent said that the chain had gone on, and never tried again. No new block rose until it was restarted.

**The cause.** The status called any other block at that height a replacement, whatever it was built on. The agent took the first that was listed, and gave up for good when it built another.

**The cure.** A node that has a rival of the block to rebuild on has no `replacement`. That alone would leave a stale sibling or a lying node. So the agent also remembers the hash that it built, and tries again once any node shows it.

**Tests.** `TestABlockOfAnOlderBranchIsNoReplacement` and `TestOneNodesOtherBlockDoesNotMakeAReplicaGiveUp`.

**Cost.** An agent that has given up asks for the status in each pass, until its node leaves the block.

**What is left, by reading.** A stale sibling or a lie still makes the agent build early. It does not adopt that block, but reth goes back to the parent in order to build, and must then import the replacement.
