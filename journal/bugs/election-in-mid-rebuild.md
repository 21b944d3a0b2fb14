# An election of the conductors during a rebuild left nobody sequencing

**Who found it.** A model that was testing against outside programs.

**How it showed.** The paused conductors elected another leader. The old leader's op-node refused to start, and no block came in six minutes.

**The cause.** Only the leader's sequencer may start, and only the agent that had stopped a sequencer may start one.

**The cure.** The agent saves who leads as it pauses the conductors. If its sequencer will not start and another leads, it asks for the lead back. If its node or Belay has a block above the one that it left, an operator has started the other sequencer, and the agent leaves its own stopped.
To have the new leader's agent start its own was dropped: it cannot tell the first agent's pause from an operator's.

**Tests.** `TestARebuildOutlastsAnElectionOfTheConductors` and `TestTheLeadStaysWithASequencerThatAnOperatorHasStarted`. The finder's case passes on go-ethereum and real validators, once its fake conductors have the two new calls.

**Cost.** One more call to each conductor, and a new optional member in the plan. No real conductor was run. A sequencer that an operator has started, and that has made no block yet, can lose the lead. [Two other hangs](limits-of-the-agent.md) remain.

## Two smaller faults

Another model saw them by reading. A conductor that had missed the pause, beside one that had since died, made a tie, which counted as a resume, so no sequencer was started. Those that the agent has paused now decide a tie.
Conductors behind one host and port had one name in the plan, so the agent resumed one that an operator had paused. Such names now have the conductor's place in the list.
`TestAConductorThatMissedThePauseIsNoSignOfAResume` and `TestConductorsBehindOneProxyAreToldApart` show them.
