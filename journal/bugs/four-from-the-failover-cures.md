# The agent's cures for failovers caused four hangs

**Found by** a model that was testing f46e8a0f and 024793b7, on real validators, agents and go-ethereum, with fakes of op-node, the batcher and the conductors.

## A standby's agent started the batcher during a later rebuild

**How it showed.** Its op-node came back while the leader's agent waited out a second rebuild. The second invalid block was posted.

**Cause.** Its node lacked that block, so it saw no order, and took its own head for proof.

**Cure.** An agent that stands in asks the gate, and keeps the last ordered block in its plan. After a later order it waits until Belay has a cross-unsafe block above that height. Test: `TestAStandbyStartsNoBatcherDuringALaterRebuild`.

**Cost.** It starts no batcher while Belay cannot be asked, even after 5 minutes.

## A standby's crash kept the batcher stopped

**How it showed.** The standby's node or op-node was down or behind. The chain was repaired, and posted nothing.

**Cause.** Only the agent's own node counted as proof.

**Cure.** Each pass first starts the batcher if Belay owes nothing, and has such a block. A standby's advice now names `admin_startBatcher`. Test: `TestAStandbyStartsTheBatcherThoughItsOwnProgramsFail`.

## An agent resumed the conductors during another's rebuild

**How it showed.** It paused them in mid-handover, and its op-node restarted. When that was back, it resumed them, and nobody sequenced.

**Cause.** It undid the pause however late, though the new leader's agent relied on it.

**Cure.** It undoes it in the same pass, even if op-node is silent, and not once Belay shows a replacement. Tests: `TestANeedlessPauseEndsThoughTheRollupNodeIsDown`, `TestNoPauseEndsUnderAnotherAgentsRebuild`.

**What is left,** by reading only: if that first try fails, a later one can come before Belay has seen the other node's replacement.

## The only sequencer was overtaken by its own blocks

**How it showed.** The old branch came back after it had built on the replacement. The agent rebuilt, and left it stopped.

**Cause.** Belay cannot say whose a block is.

**Cure.** The agent does not ask about a head on which it has started this sequencer before. Test: `TestASequencerIsNotOvertakenByItsOwnBlocks`.

**Cost.** The blocks that the node lost to the old branch still fall. In such a second rebuild, only the node's own head shows an operator's other sequencer, which widens `second-sequencer`.

**What is left.** A new process does not know that head: `overtaken-by-itself`.

The same model found `batcher-restarts-in-failover`, which no cure caused. No cure was tried for it.

**Both are cured** by [an agreed record](../rebuild-record.md): `TestARestartedAgentKnowsItsSequencersOwnBlocks` and `TestAStandbyStopsABatcherThatHasRestarted`. The blocks that the node lost to the old branch now stay too.
