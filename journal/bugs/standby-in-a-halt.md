# A new Engine guard refuses a standby's first block in a halt

**Who found it.** A model, on mocks.

**How it shows.** An agent starts beside a standby. The node's next block has messages, was sealed before a halt, and arrives during it. The guard refuses it until Belay has it from other nodes.

**Why it stays.** In another history the guard's own sequencer fetched that block from the agent's last process, and publishes it after the halt. [Halt](../../docs/guarantees/promises.md#halt) forbids that. The guard gets the same two calls in both.
`admin_sequencerActive` might tell them apart. It was not built: a sequencer can be stopped between those calls, some nodes have no op-node, and none could be run.

**Test.** `TestAStandbysNewGuardTakesABlockFromBeforeAHalt` is marked. `TestABlocksPassLapsesAfterABlockTime` has the other history.
