# A chain never went on after its go-ethereum was killed

**Who found it.** A model that was [testing 62735a4c](../testing-62735a4c.md), 5 times of 5. The node answered the agent's forkchoice with "layer stale", or SYNCING.

**The cause is go-ethereum's** (1.17.10). It keeps its newest state in memory, and those chains were so young that it had written none. So it came back at genesis, with its blocks still on disk.
It takes that for a snap sync that was cut short, imports only block 1, and at block 2 begins to sync. That turns its state off, and it has no peer.

| Run, on real processes, once each | The chain |
|---|---|
| As the tester had it, with an agent | stops at block 1 |
| With no agent | stops at block 1 |
| With an agent, after one clean restart at block 3 | loses its head, is sent back to its posted block, and goes on 5 s after the restart |

**Not cured.** No call of the Engine API ends that mode. The agent could keep the sequencer from building, and move the node to its old head, but only a restart then lets it import.

**Tests.** `TestANodeThatCrashesBeforeItHasSavedAnyStateGoesOn` is marked. `TestANodeThatCrashedUnsavedGoesOnOnceItIsRestartedOnItsOldHead` plays the remedy. A node that has begun to sync was not tried with a peer.
