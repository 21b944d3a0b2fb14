# With no block time, a frozen node felled a sound consumer

**Who found it.** A model that was reviewing the guesses which the promises excused.

**How it showed.** A's node froze on an invalid block. A rebuilt it with the same log, and that log's consumer fell in about a second.

**The cause.** Only a chain with a `block_time` had to give a sign of life.

**The cure.** Any chain must move before it refutes a message, or before a rival that may be stale counts, if its timestamps are times of day.

**What is left.** The exception for other timestamps has no better reason than that nearly every story's chains have such timestamps, and stand idle. Settlement with no `block_time` is still believed while it stands still. To ask it for a next block would stop every rollback on a network that mines on demand.

**A try that failed.** [Every node had to move](../experiments/every-node-must-move.patch), and was frozen after 8 s, with a block time or without. The sound consumer then stood. But idle chains got retry for as long as they were idle. All ten stories that were run failed, and over 100 unit tests. The given-up voter still said valid where timestamps mean nothing, as its node did move.

Its three parts were then run apart, once each, against both marked tests and the unit tests of `verdict`, `check` and `watch`. None was kept. With each, the given-up voter still said valid.

| Part | The sound consumer | Unit tests that failed |
|---|---|---|
| [A chain must move to refute, whatever its timestamps](../experiments/undated-nodes-must-build.patch) | Stood. All four cases of its story passed. | 14 |
| [All other signs of life, and settlement's, are due with no block time too](../experiments/settlement-must-move.patch) | Fell. | 100, before the run timed out |
| [Every node is frozen after 8 s](../experiments/every-node-can-freeze.patch) | Fell. The story's other three cases failed too. | 85 |

So the first part alone cures that case, and **it has not failed**. Its 14 tests seem to expect a refutation from a chain that stands still. What is left to do is to give them, and the stories, chains that move. No other story was run with it, nor the simulation.

**Tests.** `TestNode_AFrozenOneInvalidatesNoConsumerOfARebuiltLog`, `TestAChainWithNoBlockTimeRefutesNothingUntilItMoves`. Twelve unit tests had left the block time out so as to withhold other evidence alone. They now have no times of day either.

**Cost.** A forgery that names an idle chain's unposted block is refuted only once that chain builds, or posts the block.
