# A voter whose clocks stood still undid a posted block

- **Found by:** a model that reviewed 12f1ce31, with a build whose clocks can be stopped.
- **How it showed:** One voter of three was suspended, and settlement's node froze meanwhile. The voter woke, took that node's head for fresh, and undid a block that had been posted since.
- **Cause:** Only the chain's own timestamps could show the lost time, and a rival has its sibling's.
- **Cure:** [The other voters give the time](../current-nodes.md). A sole voter waits for settlement's next block.
- **Tests:** `TestAClockThatStoodStillShowsNothingUnposted`, `TestARollbackWaitsUntilTheVotersHaveConfirmedTheTime`, `TestNoAnswerRestsOnAReadingFromBeforeTheClocksStoodStill`, `TestCheck_ASoleVoterAsksTheNodesBeforeItSaysValid`.

## A sole voter's answers

A second model then woke a sole voter 12 s after a rollback, beside healthy nodes. For about 130 ms, until its next poll,
it said valid to the dropped log and to its consumer.

| Option | Verdict |
|---|---|
| No allowance at all | Exact, but every hiccup of any chain's node would be retry for its dependents. Not built. |
| Poll the log's own chain, and suspect the clocks if its head is far ahead of them | Cheaper, but blind on an idle chain, and one more guess. Not built. |
| Poll every chain and settlement first, and then use the allowances | Taken. In six runs of that case, about 880 answers each, none was wrong. |

The cost is a round trip to the slowest chain's nodes for each round of checks, on a sole voter only. The guess that this
would break many stories was wrong: all 675 on the fake clock passed. Nodes that do not answer at the waking still leave the old readings in use.
