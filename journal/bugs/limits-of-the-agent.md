# What the agent cannot know

The documents admitted these limits, and a model that listed them asked for a cure or a proof of each. [The known issues](../../docs/guarantees/known-issues.md) have the marked tests.

## A halt with only the filter

With no `engine.listen`, the agent takes no part in a block. It reaches the pool only by replies to the pool's own polls. Kill the agent just after a poll: whether or not a halt follows, the pool and the sequencer get the same inputs, and seal the same block.
To refuse every admission would be safe, and would be no filter. To raise the failsafe as the agent stops does not cover a kill. The only cure is to stand on the Engine API, which is `engine.listen`.

## The failsafe's lost replies

Behind a proxy that keeps its connection, a pool that gets each reply and one that gets none make the same calls at the same times. One needs the failsafe to fall at some time, and the other needs it to stay up. [What can be told apart](failsafe-spent-on-lost-replies.md) is cured.
To read the pool itself, by `txpool_content`, was weighed. It would end a raise on proof, but a pool that hears nothing has sealed the message by then, as above.

## A dead agent stops its chain

A dead agent passes nothing on. If the sequencer could go round it, that would be the first case, and a halt would be broken. If the batcher could, `sole_source` would be false. So the stop is the price of both promises, and costs only time.
The chain goes on once the agent restarts, with no operator: `TestAnAgentThatIsStoppedBesideAFreeSequencerUndoesNoSoundBlock` kills it before each call.

## A false `sole_source`

A batcher that has stopped and one that reads elsewhere look alike until a batch lands. To give the word only while the batcher polls was weighed: one that turns away just after a poll still sends a block that is called unsent. Only to wait for settlement is safe, and that is `sole_source: false`.

**Cured:** a restart of the agent ended the distrust, and the agent noticed only if the batcher still called it. It now looks at op-node's safe head with each block, and keeps the finding in `data/bypassed`. `TestARestartDoesNotEndTheDistrustOfAFalseSoleSource` shows it.
The cost is that an operator must delete that file. With no `rollup_node`, and a batcher that calls no more, only the validators notice, and a restart of the agent still ends their distrust until the next such batch.

## Orders in the clear

Over plain HTTP the agent's only secret is a bearer key, which the path sees. So whoever is on the path can send every byte that a validator could. Nor can the agent check an order, as the reason lies on another chain.
Only a signature or TLS helps. `https` does: see `TestNoImpostorOrdersARebuildOverHTTPS`.

**A try that was not kept.** [`orders-only-by-tls.patch`](../experiments/orders-only-by-tls.patch) refuses to obey over `http` off loopback. An agent with `http://10.0.0.1:9650` in `belay.urls` starts under 659892ff, and with the patch it did not.
`belay init` writes such URLs, as `listen.tls` is off by default. So the upgrade would stop every agent that was set up by the documents, on private networks too, and with `engine.listen` its chain. To start and not obey would let invalid blocks be posted.

The listeners for the batcher, the sequencer's pushes and the pool have no password, and `belay init` puts them on loopback. A stranger there gets no wrong answer out of Belay by the first two: pushes are checked against the header, and a read only makes more blocks count as sent.
It can throttle the sequencer, as the batcher does. At the filter it can use up a raise of the failsafe, which matters only while the pool's own polls fail.

## Nobody sequences

An op-node that has restarted stopped answers every call as one that an operator has stopped. The agent must start the first, and has promised never to start the second. It now says so, and names the call: see `TestTheStatusSaysHowToStartASequencerThatHasStoppedAgain`.
Likewise a standby's agent sees the same whether the lost host's agent or an operator has paused the conductors.

**Cured** by [an agreed record](../rebuild-record.md). An operator now says there that a sequencer is to stay stopped, so the two cases differ.
