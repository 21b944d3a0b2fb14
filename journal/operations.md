# Operations: what was not obvious

**Adding a chain needs its past batches.** The first `AddChain` record held only the chain and its anchor. But an anchor must be final, a
live chain has posted more since, and the settlement blocks with those batches are already agreed, without them. A batch is taken only if it
extends the settled head, so the chain would never have become cross-safe. This was found by reading, before any test.

- Anchoring at the last posted block declares final what settlement can still undo.
- Rewinding the agreed settlement branch, to read it again, lowers cross-safe on every chain.
- Recording every unknown chain's batches lets whoever can post fill the state.
- Chosen: the record brings the batches, and names the settlement head that they run up to. It is stale if that has moved, and it
  makes stale any report of settlement that is under way. `TestAnAddedChainKeepsTheBatchesThatItHadPosted` covers it.

**The automatic halt tells time by the chains.** With each validator's clock, one that catches up after a partition sees old notices in a burst
and halts the network for nothing, and validators trip at different notices. The median of the chains' newest timestamps is a function of the
agreed state, so all trip at one notice, and propose one key. Replaying the log trips again, so the halt outlives even a lone validator. Deciding
in the core would make notice and halt one step, but would make the limits part of the agreed rules, which cannot be changed by a restart.
What remains: a checkpoint forgets the rollbacks counted so far, and a halt is lost if a checkpoint passes its notice and every validator then
dies before the halt is written.

**A seat changes only after a confirmation.** Checks are confirmed by a majority of the voters, so each list of voters must be known to a
majority before the next. The first version confirmed before calling the log, which leaves room for another operator's change between the two.
Now the log calls back after it has read the seats, and writes only if they are unchanged.

**The first judged test of member changes passed, and showed nothing.** Three changes of seats and two of five restarts were over
before the workload's load began. Now each step waits for a fresh rollback. At 200 checks a second that run is valid with no
violation: 21 cascades, the worst 14 ms, and a longest gap in answers of 20 ms (one run).
