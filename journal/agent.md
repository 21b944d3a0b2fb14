# The agent

Two problems led here. A rollback of a chain that announces nothing waited a second for settlement, since a batch may have landed just before the drop.
And every log crossed the network as 1,100 bytes of hex, which geth took [7 µs or more](moving-logs.md) to serve. [The manual](../docs/agent.md) says what the agent does.
The frames are in [compact receipts](compact-receipts.md).

## Ask after the drop, and keep no fence

| | A fence in the agreed log | Asking the agent |
|---|---|---|
| On a cascade's path | nothing | one round trip, with no disk and no call to a node |
| On posting's path | an agreed record, so the batcher waits for a quorum | one local save |
| After a restore | needs an epoch | nothing |
| With the agent dead | still works | the second returns |

An earlier throw-away of the fence took the worst unannounced cascade from 1,227 ms to 222. It lost because posting must not wait for Belay.

Blocks are held by age alone. Holding them until they are cross-unsafe deadlocks when replicas follow a new branch only once it is posted. Holding them until their sources are posted gains about one block
for each round of posting, and none in a ring. Both were argued from the OP Stack's source, and not run.

Age goes by the agent's monotonic clock, from when it first saw the block on the node's branch. Timestamps would need no following of the head, but a slow clock, or a chain whose timestamps run ahead, would stop the batcher.
The agent keeps only the heads that it saw, and finds a fork among them by bisection. So a node that jumps by thousands of blocks costs one more call.

`unsafe_l2` has fields that no header has. They could be decoded from the block's first deposit, whose layout changes with each fork. The agent gives back one of op-node's own earlier values instead.

## A lost or old state file

My first guess was that the node's head at the agent's start bounds all that an earlier process released. It does not: the machine may have gone back, node and file together, and the node then rises through blocks that the batcher holds.
Nothing on that machine can tell an old file from a current one. A validator's memory does not do either, as it may have been down.

So the word needs three bounds at once, and each covers a failure of the other two:

| A block is unsent only if it is | That alone fails if |
|---|---|
| above the saved height | the file is lost or old |
| above the first head that this process saw, and dated later | the node has gone back |
| dated after the process's start, by the agent's clock and by the validator's | both clocks are slow, or the chain dates its blocks further ahead than they are held |

`TestARestartedAgentNeverCallsASentBlockUnsent` leaves each one standing in turn. The price: no word for blocks from before a restart, and none for a chain until its timestamps reach the agent's start.

`sole_source` is the operator's word, and a spare URL in op-batcher's list makes it false in silence. So validators test it: a posted block that the agent calls unsent ends their belief in that process.

## Who may speak

A certificate from the cluster's authority was the obvious way. But any such certificate makes its holder a reader, whose reports are believed, and an agent is run by the chain's operator.
A shared secret would let every validator's file pose as the agent. So the agent has a key of its own, which validators pin, and they show a token that is derived from it one way.

## Pushed heads only prompt a poll

One request to an agent could replace the polls of its node. But a lying agent would then be a lying node, and for a chain with one node that is a wrong answer.
So validators poll as before. The push helps only where the node has no subscriptions: 4 polls a second in place of 10.

The agent passes on no links either. What it infers binds no chain, and a message names its source by height and not by hash, so a link could only have reordered the digests.

## Falling back

The agent and the nodes race, by the rule that the nodes follow among themselves, but with estimates of the agent's own. It gets 100 ms where a node gets 40, and is set aside only after two misses.
Otherwise a validator that is short of CPU would turn to the route that costs it most. Those two numbers were reasoned, and not tuned.

## Pushing receipts while a block executes

Earlier throw-aways, between machines, took peak's wait p99 from 220 ms to 69-106 this way. With a node as slow as geth, fetching after publication gave 662 ms.

The sequencer pushes to its agent, and the agent keeps the frames until a validator asks. Sending them on before the seal was not built: a validator would have to hold unverifiable bytes for a block that may never exist.
The push is plain receipts and not compact frames, so a sequencer needs no library and spends no time compressing.

Writing each chunk of 128 kB in one call, and not four, gained nothing clear: 2,930 to 3,050 ns a log against 2,740 to 3,160, in three rough runs each of `BenchmarkBlock/pushed` on a busy machine. It was taken out.

## Figures

