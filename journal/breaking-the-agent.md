# Breaking the agent

The agent's parts for [a stock sequencer](stock-sequencers.md) were read for ways in which they could harm a chain. Each suspicion became a test against the fakes, which failed before its cure.
No OP Stack program was run, and none of these trials was under load.

## Found and mended

| Fault | Cure |
|---|---|
| **An error of the node counted as "no block is safe".** With no `rollup_node`, one timeout was all the proof that the agent needed to replace a block, which might be posted. | Only the node's words for a missing block count. |
| **A batcher that restarted during `batch_wait` went unnoticed.** The agent replaced a block whose batch was on its way. | It stops the batcher again after the wait. If that was running, the wait begins anew. |
| **A dead op-node kept the conductors paused and the batcher stopped** for as long as it was dead, so no standby could take over. | After `batch_wait` and 5 minutes, the agent frees them, and leaves the choice of a sequencer to the conductors. |
| A dead batcher kept the conductors paused. | Neither start waits for the other. |
| While one conductor was dead, the agent resumed the others at every pass, against an operator's pause. After a restart its clock also ran on, and the next rebuild was given up at once. | Each conductor leaves the plan as it is resumed, and the clock stops once the sequencer runs. |
| **One sound transaction emptied the pool.** If it had two sources, its answer had the lower level, which seemed to break the other source's route. | The filter asks about each source by itself. |
| **After a restore, an old lift could lift a newer level,** as the route's `changes` went back. | `changes` leaps with the notices' numbers. |
| **A route's halt stopped every chain** at a validator of de916af3. | The clients call `admin_haltRoute`, which that refuses. This was also run against that release. Asking for the version first would not do, as the halt may go to another URL. |
| **Reading a configuration took time by the square of its chains.** The YAML library walks all the file's tokens for each ID, hash and time. SIGTERM has no effect meanwhile, and `belay halt --config` waits too. | The tokens are unlinked first. A file of 1,200 chains took 28 s and now takes 0.2 s, in one rough trial. |

The first cure for dead programs stopped the clock, and so gave up a failed start for as long as Belay was down. That has a test too.

The configuration's fault was found by sending SIGTERM, and then SIGQUIT, to a `belay found` of `many-chains.yaml` on two starved cores. `belay serve` reads its file in the same way.

## Read, with no fault found

- An order names blocks by hash, so a stale or foreign notice moves no node. One that is no longer owed needs Belay's word that the block is still invalid.
- The Engine proxy asks the gate after its checks, bounds both by half a block time, and asks the gate again before it declares.
- The gate's shorter wait for silent settlement still needs every live validator's word, and no sighting of a batch.
- A tangle's shortcut only lowers a cut, and blocks that keep their edges are not indexed again from a checkpoint.

## Left as it is

These were read in the code, and not run.

- A replica's agent does not wait for the batcher. If the batch lands during the sequencer's `batch_wait`, the replica has left the block already, and derivation must bring it back.
- If an operator resumes the conductors while the agent is dead in mid-rebuild, the agent still asks its own op-node to sequence when it returns.
