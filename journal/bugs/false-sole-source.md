# An agent called a block unsent that the batcher had got elsewhere

`batcher.sole_source` was the operator's word that the batcher read only through the agent. Validators then undid a dropped block at once, with no wait for settlement.
A spare URL in op-batcher's list made that word false in silence, and the guide told every rollup to give it. A block could be undone just as its batch landed, and its consumers stayed invalid for ever.

## Options

| Option | Why not |
|---|---|
| Give the word only while the batcher polls | A batcher can turn away just after a poll. |
| Have the agent start the batcher, with its URLs | It rules out a spare URL, but not a second batcher. The agent would have to share the batcher's container. |
| Read the batcher's flags from `/proc` | The same, and it knows nothing of a batcher that has just restarted. |
| Keep the batcher's key in the agent, as its remote signer, and call a block unsent if it was built after the last signature | This is the only one that enforces anything. But a batcher signs every few seconds, so each signature would have to wait for `hold`, which a signer's timeout forbids. No op-batcher could be run to try it. |
| **Delete the setting** | Chosen. |

These were reasoned, and not built.

## The cure

Validators take no agent's word on what was sent, whichever release the agent is of. The setting still loads, and does nothing.
The saved height, its three bounds, the distrust after a posted block, and the gate's second proof of *unposted* all went: about 700 lines of the product.
A sequencer's own `unsent` stays, as that binds its chain.

`TestRollback_NoAgentsWordUndoesABlockThatTheBatcherGotElsewhere` has an agent that gives the old word. With the program of 12f1ce31 it gets a false notice.

## The cost

- An unannounced rollback waits for settlement again. [The figures](../quick-falls.md#figures) were 63 to 73 ms from the rival with agents, and 1,062 without. On a derived chain it waits for the rollup nodes too.
- Every rebuild of a stock chain stops the batcher, and waits for `obey.batch_wait`.

## The hold's lapses

The proxy also let unheld blocks through: at heights that the batcher may have had, for the first `hold` after a start, and at all heights once no block had lasted for a minute. An invalid block could then be posted.
Both lapses are deleted. For the first `hold` the batcher gets an error, since a head of 0 would look like a rollback to genesis.
`TestARivalIsHeldJustAfterARestart` and `TestARivalIsHeldThoughNoBlockHasLastedForAMinute` were marked as failing, and now pass. Posting waits one `hold` after a start, and for as long as the chain flaps.
