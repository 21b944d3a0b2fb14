# A late replica stayed on its invalid block, and a hung call went unreported

**Who found it.** A model that was testing the agent.

**How it showed.** An agent that started after nine rebuilds did nothing, and reported nothing. A conductor that hung showed in the status after 34 s, and not 3.

**The cause.** The agent kept the last eight falls of the last 256 notices. Only a pass that had ended could be a trouble.

**The cure.** It reads all the notices that are kept, and drops only falls whose blocks the node is not on. A pass that has lasted 3 s is a trouble.

**Tests.** `TestAReplicaCatchesUpAfterNineRebuilds` and `TestAStepThatHangsIsReported`.

**Cost.** A start reads up to 4,096 notices, and a header for each of the chain's falls.
