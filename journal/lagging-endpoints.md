# A lower head: rollback, or lag?

**The problem.** At first every head below the agreed one was reported as a fall. A story gave one of two validators a settlement
node that was a block behind. The two undid each other's reports: 10 notices of reorganization in about a second.
On a chain, the same would have made sound consumers invalid for ever.

**The options.** Only the first and the last were run.

| | Against it |
|---|---|
| Believe every lower head | The storm above. |
| Believe only a rival block | A source that rolls back and never rebuilds would never be reported. |
| Believe only an endpoint that was seen to come down | After a restart of every validator, nobody has seen it. |
| **That at once, and any other lower head once the agreed head has stood still** | Such a rollback is 3 s late (settlement: 30 s). |

**The choice** is the last. A true rollback stops the agreed head, whereas a node that trails a moving chain sees it go on rising.
Meanwhile the trailing validator has no witness for the blocks that it lacks, so it says retry. The same story now gives no notice.

**What it does not do.** An endpoint behind a load balancer really does come down, and is believed. So is a stuck node, if the
chain then pauses for longer than the wait. Validators should still share one head endpoint.
