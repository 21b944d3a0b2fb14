# A standby's agent stopped the batcher after a rebuild, and died

**Who found it.** `make rebuild-faults`, in the round that kills the standby's agent before the conductors are resumed. No release had it.

**How it showed.** The record was closed, the chain made blocks, and the batcher stayed stopped.

**The cause.** Each agent stops the batcher again in every pass, to see whether it has restarted. The standby read the record just before the leader's agent moved it on, so its stop came just after the leader's start. That was taken to need a paused agent, but a few milliseconds will do. The standby remembered to undo its stop, and was killed first. A conductor's pause had the same race.

**The cure.** The agents go on starting the batcher and resuming the conductors until each agent in the record has withdrawn from it. To save the note of the stop was weighed. A kill can come before the save, and a lost host never reads it.

**The first cure was half of one.** It gave up on a silent agent after 5 s. One that was held up for longer, and died just after its call, still left the batcher stopped. To the others that looks just like a dead agent and an operator's own stop. So they now take the side on which the chain goes on, and say so, until that agent is back or an operator runs `belay rebuild forget`. The cost is that command after a host is lost in mid-rebuild.

**Tests.** `TestLateStopsOfAnAgentThatThenDiesAreUndone`, `TestAStopThatComesADayLateIsUndoneThoughItsAgentDies`, and on real processes `TestStopsThatComeLateAreUndoneThoughTheirAgentIsLost`.
