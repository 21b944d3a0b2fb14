# A filter that was cut off said that the failsafe was off

**Who found it.** A model that was testing the agent.

**How it showed.** The agent was cut off, and a halt was acknowledged. For up to a block time its pool's polls got false.

**The cause.** A poll that got no fresh review was answered from the last one.

**The cure.** Such a poll gets true, if any message is admitted.

**Tests.** `TestAPollThatBelayDoesNotAnswerEmptiesThePool`.

**Cost.** A pool drops its cross-chain transactions when Belay is unheard for a second, and not only after a block time.
