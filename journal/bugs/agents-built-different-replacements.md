# Agents built different replacements, and a restarted go-ethereum built none

**Who found it.** A model that was testing the agent, and another that was testing against outside programs.

**How it showed.** With `plain_geth`, only the sequencer's node had `--miner.gaslimit`. After one rollback the chain split from its replicas. And after a clean restart of the node in `batch_wait`, the rebuild stood still.

**The cause.** go-ethereum takes no gas limit in a block's attributes, and moves towards its own setting. After a start it ignores a forkchoice to an older block until it has had one to its own head.

**The cure.** The agent gives the empty block its parent's gas limit, and hashes it again with go-ethereum's library. If the node stays put, the agent names its head first, on a fresh look like any other forkchoice.

**Tests.** `TestAllAgentsBuildTheSameReplacement` and `TestARebuildOutlastsARestartOfTheNode`, on go-ethereum.

**Cost.** An agent of 659892ff builds another block while its node's gas limit is moving, so a chain's agents are upgraded together. The plan has a new optional member.
