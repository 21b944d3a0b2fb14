# A paused agent published a message after a halt

**Who found it.** A model that was testing the agent.

**How it showed.** The agent was paused for 6 s after `engine_getPayload`, and a halt was acknowledged meanwhile. The block became the head, with its message, three block times later.

**The cause.** A pass never lapsed, and a restart forgot it.

**The cure.** The forkchoice that would publish a block checks it again if its pass is a block time old, or if it is the first since the agent's start. op-node may have gossiped the block by then, and a refusal would split the chain. So the agent refuses only a block that Belay has not seen. Another model broke the first version twice: any fetch after a restart ended the watch for a forgotten pass, and a slow second check was repeated until the agent gave up.

**Tests.** `TestABlocksPassLapsesAfterABlockTime` and `TestABlockThatIsOutAlreadyIsCheckedAgainOnlyOnce`.

**Cost.** Such a block waits while Belay cannot be asked. A replica that has it by gossip, and that Belay does not follow, keeps it until the next batch. A pause between the check and the agent's write to its socket is still not covered.
