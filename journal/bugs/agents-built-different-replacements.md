# Agents built different replacements, and a restarted go-ethereum built none

**Who found it.** A model that was testing the agent, and another that was testing against outside programs.

**How it showed.** With `plain_geth`, only the sequencer's node had `--miner.gaslimit`. After one rollback the chain split from its replicas. And after a clean restart of the node in `batch_wait`, the rebuild stood still.

**The cause.** go-ethereum takes no gas limit in a block's attributes, and moves towards its own setting. After a start it ignores a forkchoice to an older block until it has had one to its own head.

**The cure.** The agent gives the empty block the replaced block's gas limit, or the nearest that its parent allows, and hashes it again with go-ethereum's library. If the node stays put, the agent names its head first, on a fresh look like any other forkchoice.

The first cure took the parent's limit. A third model showed that an agent of 659892ff then built another block, even with equal flags, while the limit was moving. The replaced block's limit is the very step that such an agent takes.

**Tests.** `TestAllAgentsBuildTheSameReplacement`, `TestAnAgentBuildsTheSameReplacementAsOneOf659892ff` and `TestARebuildOutlastsARestartOfTheNode`, on go-ethereum.

**Cost.** An agent of 659892ff still builds another block if its node's `--miner.gaslimit` differs from the sequencer's. The plan has a new optional member.
