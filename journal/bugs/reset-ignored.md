# An op-node that follows a source stayed on the old branch

**Who found it.** A reviewing model, by reading op-node's threads. No real op-node was run, then or since.

**How it showed.** With `--l2.follow.source`, op-node derives nothing. On a fake that therefore ignores `admin_resetDerivationPipeline`, the sequencer and the batcher stayed stopped until an operator restarted op-node.

| Option | Result |
|---|---|
| Refuse the set-up | No call shows the flag. A trial reset would disturb a running sequencer, and only a time-out would say that it was ignored. |
| **Answer its next forkchoice with -38002** | The chain goes on with no operator. |

**The cure.** The description of the OP Stack's pull request 21155 tells of such a sequencer that reads its heads from its node again after that error. A stopped sequencer sends no forkchoice, so after 2 s the agent starts it on its stale head. The record bars it first, so it builds nothing even if the agent restarts. It is left running as it resets.
A standby or a replica leaves the old branch when its source calls the replacement safe, and the chain now waits for that batch anyway.

**Tests.** `TestARollupNodeThatIgnoresTheResetIsRebuiltWithNoOperator`, and beside go-ethereum `TestAChainWhoseRollupNodesIgnoreTheResetIsRebuilt`.
