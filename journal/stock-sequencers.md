# Acting for a stock sequencer

**Problem.** Belay followed a stock rollup through all four levels, but its sequencer obeyed no notice, and its pool sealed messages that had been withdrawn. `examples/rebuild` moved only a go-ethereum node's head, and stopped no other program.

No OP Stack program could be run. A review had read their source, in mixed versions, and listed the traps. [`test/optest`](../test/optest) has a fake for each program, with those traps.
So the options below were argued, and none was timed against a rival. [The guide](../docs/using/op-stack.md#what-was-run-and-what-was-only-read) lists what is unconfirmed.

## Obeying

| Option | Outcome |
|---|---|
| Rewind by way of a sibling, as op-supernode does, or use op-node's recover mode | The review rejected both. One such step took 298 s, and recover mode also changes the choice of origin on settlement. |
| Move the head to `rebuildOn`, and let the sequencer build | reth says VALID and stays put. The next block could also consume a message. |
| The same block with only its deposits | Chosen. Every node gets one hash, so replicas need no word from the sequencer. |
| Save the number of the last step | That was the review's advice. But a call can succeed after its caller has died, so the programs must be read again anyway. |
| Read the programs at each pass, and save only what was stopped, and the block's attributes | Chosen. A crash, a timeout, and gossip that brings the old branch back are then one case. A test ends the agent before and after each of its 13 calls that change something. |

**`belay_gate` is not enough.** The review said to keep asking it. But a chain owes nothing once `agree` nodes show the replacement, and replicas obey first whenever the sequencer's agent waits for a batch.
That agent would then start the sequencer again on the invalid branch. So it also keeps its chain's last falls. It leaves a block that Belay still calls invalid, if it can build the very block that Belay has in that place.
One run on go-ethereum had two replicas and a `batch_wait` of 25 s. The replicas obeyed 0.12 and 0.17 s after the notice, and the sequencer 25.6 s after it, with no second notice. A chain whose batcher never had the block sealed again after 0.35 s.

**The first version never gave up.** With a dead conductor it kept blocks from the batcher for ever, and with Belay lost it kept the sequencer stopped. It now lets the chain go on after 5 minutes.

go-ethereum ignores `noTxPool`, and fills a payload in the background. So for that node the agent calls `testing_buildBlockV1`, with the replaced hash as extra data. The old example used a random field, with which replicas would have differed.

## The failsafe

The aim was to raise it within 100 ms of a notice or a halt.

| Option | Outcome |
|---|---|
| Poll `belay_gate` every 50 ms | 20 calls a second for each chain, though the pool looks only once a second. |
| Subscribe to notices and halts | The flag trails by a push, and a silent subscription needs a second mechanism. |
| Ask Belay when the pool polls | Chosen. No poll that follows an acknowledged halt can miss it, unless Belay takes a second to answer. The limit is one round trip to a validator. With blocks of 2 s it costs about 3 calls a second. |

In a rough trial with three validators, on a machine with a load of 300, ten polls were each sent at the acknowledgement of a halt. All said true. Nine took 2.4 to 8.7 ms, and one 66.

Raising it at every notice would drop every chain's cross-chain transactions at any rollback. So the agent keeps the highest admitted block for each source, level and notice. That is a few entries for each source, however many transactions there are.

## On the Engine API

The review proposed to fail `engine_getPayload`, and to set `noTxPool` on the sequencer's next try. We build that block at once, and return it from the same call.
The sequencer then sees no error, the agent keeps no state between tries, and obeying shares the code. Either way one bad message costs a block all its transactions.

- op-node derives blocks from batches by the same calls. To refuse one would stop derivation, so forced transactions are never judged.
- Our first plan was to declare links from the access lists. A transaction may name a message and not consume it, and a false declaration can make a sound block invalid. So links come from the logs, after publication.

## At peak

378118dd ran `scripts/measure.sh stock-peak --agents` twice, on 32 cores of a quiet virtual AMD EPYC of family 25, with no AVX-512. The host took 4 and 2 core-seconds. Both runs were valid, with no violation.

| ms | First run | Second run |
|---|---|---|
| Check p50 / p99 | 2.8 / 10.2 | 2.7 / 9.0 |
| Wait p99 | 717 | 696 |
| Freshness p50 / p99 | 696 / 849 | 689 / 761 |
| Chain 3's cascades, from the first rival | 694, 484, 65, 65, 58 | 586, 451, 66, 59, 686 |
| Chain 0's | 493, 472 | 485, 463 |

Checks met their aim of 25 ms. That figure leaves out a fifth of them, which the wait counts. The nodes themselves need 540 ms for the largest block: 77,000 logs at 7 µs.

**Nine of 14 cascades missed the aim of 100 ms from the first rival,** though every notice came within 70 ms of it. The guess had been that only chain 0's would, as its receipts are the slowest. The cause was not traced.
