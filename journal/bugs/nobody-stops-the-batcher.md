# With conductors and no active sequencer, nobody stopped the batcher

**Who found it.** A model that was testing [the replicas' wait](replica-went-first.md), on go-ethereum with a fake batcher and conductors.

**How it showed.** No sequencer was active for 10 s from a notice. The batcher sent the invalid block after 6 s, and it was posted.

**The cause.** By `stopsBatcher`, every agent under conductors takes itself for a standby's until it has stopped an active sequencer.

**The cure.** A standby's agent that sees no replacement for 10 passes, about a second, stops the batcher, once for each order. If another agent or an operator was first, the stop is not its own, and it starts nothing.
It still builds only a sequencer's replacement, so nothing is handed over when the lead moves. It starts the batcher once it has followed, and the chain has gone on or the conductors are resumed.

**A failed try.** With 10 passes in every case, `TestARebuildOutlastsAnElectionOfTheConductors` failed. The standby stopped a batcher that the sequencer's agent had started again, and Belay did not read that sequencer's node.
Paused conductors show that another agent may be at work, so the standby then waits 30 passes. It cannot wait for ever, as an operator's pause looks the same. That makes the first cost below rarer, and does not end it.

**The cost.** If a standby has stopped the batcher, and Belay does not read the node of the next sequencer, the batcher stays stopped until an operator starts it. `belay status` names the call.
It also stays stopped while that standby's agent or node is down. Such a stop can be ended, and a posted block cannot be replaced.

**Tests.** `TestTheBatcherIsStoppedThoughNoSequencerIsActive`, and the others in `internal/agent/obey/standby_test.go`.
