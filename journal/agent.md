# The agent

Two problems led here. A rollback of a chain that announces nothing waited a second for settlement, since a batch may have landed just before the drop.
And every log crossed the network as 1,100 bytes of hex, which geth took [7 µs or more](moving-logs.md) to serve. [The manual](../docs/using/agent.md) says what the agent does.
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
All three can fail at once, so each validator adds [a bound that needs no clock](breaking-quick-paths.md).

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

At first the agent only kept the pushed frames until a validator asked for the published block. That gained little, as the figures below show: the wait was the validators' own hashing, of all chains' blocks at once.

So the agent now tells validators of each push as it begins, with its parent, number and timestamp. Those decide whose turn the block is. That validator hashes the receipts as they come, and works out their root.
When a header with that root is published, its logs are ready. A draft that is never published is wasted work, so each chain has three places for drafts, and an unused one keeps its place for 5 s.

Announcing a block at its seal would have been simpler, and as quick in Meridian, whose blocks are ready early. A real sequencer publishes at once after its seal, and would gain nothing.

The push is plain receipts and not compact frames, so a sequencer needs no library and spends no time compressing.

Writing each chunk of 128 kB in one call, and not four, gained nothing clear: 2,930 to 3,050 ns a log against 2,740 to 3,160, in three rough runs each of `BenchmarkBlock/pushed` on a busy machine. It was taken out.

## Figures

These are the first 19 s of `real-peak.yaml`, before any rollback: `taskset -c 0-15 scripts/measure.sh real-peak --agents --duration 19s`. Two such runs shared an AMD EPYC of family 25, with 32 cores and no AVX-512.
`--announce-rewinds=false` keeps the sequencers from pushing. Each cell has three runs, taken in turn, in ms. All were valid, with no violation.

With 4 cores a validator, and before the quicker hashing of [compact receipts](compact-receipts.md):

| Receipts come | Freshness p50 | Wait p99 | Check p99 | Validators' cores | Agents' |
|---|---|---|---|---|---|
| from the nodes | 347, 293, 293 | 491, 317, 327 | 14, 8, 9 | 4.0, 3.4, 3.5 | 0.02 |
| from agents that read their nodes | 403, 368, 364 | 419, 372, 364 | 36, 33, 39 | 3.6, 3.5, 3.4 | 0.31 to 0.35 |
| from agents that keep what was pushed | 279, 260, 255 | 287, 260, 255 | 17, 16, 14 | 3.5, 3.5, 3.5 | 0.21 to 0.24 |

I expected agents that read their nodes to gain at once, and they lost. On loopback the bytes cost little, and the agents' bursts shared four cores with the nodes and the entry points.

With `--validator-cores 3`, which leaves those seven, at 83943948 and 5e800513. The host took up to 244 core-seconds from the first two runs of each cell, and at most 1 from the third.

| Receipts come | Freshness p50 | Freshness p99 | Wait p99 | Check p99 | Validators' cores | Agents' |
|---|---|---|---|---|---|---|
| from the nodes | 717, 576, 330 | 1,661, 1,055, 556 | 1,573, 866, 391 | 570, 25, 7 | 3.7, 3.6, 3.1 | none |
| from agents that read their nodes | 605, 368, 293 | 797, 553, 354 | 703, 403, 290 | 57, 14, 11 | 3.4, 3.3, 3.1 | 0.37, 0.32, 0.30 |
| from agents that keep what was pushed | 477, 427, 270 | 706, 503, 338 | 746, 445, 273 | 32, 31, 9 | 3.4, 3.3, 3.0 | 0.35, 0.26, 0.20 |
| **pushed, and hashed ahead** | 193, 117, **92** | 338, 173, **117** | 207, 121, **90** | 49, 12, 9 | 3.3, 3.2, 3.0 | 0.33, 0.28, 0.26 |

Pushing cost the sequencers 0.07 to 0.09 core more. In the last row Meridian also pushes two thirds of a block's logs from 1.5 s before it is published, where before it pushed them all at the seal.
A sequencer that executes a whole block at the last moment would gain less. What the fewer bytes gain between machines was not measured here, and nor was the target.

Rough figures, from a busy machine:

| | |
|---|---|
| Asking whether a block is unsent, on loopback (`BenchmarkUnsent`) | 0.1 to 0.2 ms |
| An idle agent, with three validators | 0.8 ms of CPU a second, and 14 MB; 1.8 ms with a small block every 2 s |
| The same when validators checked it every 2 s and not 5, and it polled its node every second and not every 5 | 1.9 and 2.4 ms |
| An agent's CPU when receipts are pushed | 56% making frames, 19% reading the socket, 11% sending |
