# Polls

An invalid answer and a cross-safe one each need replies that were asked for after the check arrived. That is 8% of the standard workloads' checks.
At 120 chains and 40,000 checks a second, polls took 0.70 of three validators' 5.1 cores (a rough profile, on a busy machine). Half of that is the two system calls and the WebSocket.
A quarter is contexts, timers and the hedge, and the rest is making the new reading.

## Asking only `agree` nodes

A check always went on as soon as `agree` nodes concurred, so the third node's reply was paid for and seldom used. A check with a key now asks `agree` nodes. It asks the spare ones after
two of their round trips and 4 ms, or at once if too few are heard, on time and in step. With three nodes that is a third fewer polls on demand, for validators and nodes alike. No answer rests on an older reply.

The price is that a node which fails costs the checks then under way up to 20 ms. Nodes that are further away than that allows are all asked at once, as before.
Checks with no key still ask every node, since the ration already bounds them.

## Cheap polls

At de916af3 a poll took about 120 µs of a validator, where its two system calls need 9 with warm caches. Each made three contexts, four timers and a hedge, and woke the process by itself.

These are three alternate runs, with and without the changes below, on an AMD EPYC of family 25 with no AVX-512. All were valid, with no violation. Times are in ms.
*Peak* is the first 34 s of `real-peak.yaml` with agents, on 18 cores. *Polls* is 14 s of `target.yaml` with no events, 1,000 messages and 60,000 checks a second, 17% of them forged, on 14 cores.
So it wants about as many readings of chains as the target does.

| | Without | With |
|---|---|---|
| Polls: validators' cores | 4.81, 4.31, 4.32 | 3.20, 3.05, 2.94 |
| Polls: simulated nodes' cores | 1.88, 1.69, 1.67 | 1.18, 1.16, 1.12 |
| Polls: check p50 | 3.5, 3.3, 3.2 | **4.4, 4.3, 4.2** |
| Polls: check p99 | 61, 52, 36 | 26, 29, 27 |
| Peak: validators' cores | 3.01, 2.72, 2.70 | 2.58, 2.50, 2.45 |
| Peak: agents' cores | 0.42, 0.28, 0.27 | 0.24, 0.23, 0.23 |
| Peak: check p99 | 10.9, 8.9, 8.5 | 8.4, 8.2, 7.6 |
| Peak: freshness p99 | 164, 102, 106 | 95, 86, 87 |
| Peak: `resume_ms` | 745, 659, 652 | 615, 614, 549 |

No change was timed by itself. The shares are of the validators' CPU before the change, from rough profiles on a busy machine. *Idle* is 120 chains of three nodes, with nearly empty blocks.

| Change | What it removes |
|---|---|
| A poll sets one timer, which its connection keeps. The contexts and the second request are made only if that fires. | Contexts, timers and the hedge: about 30% of a poll, and 4% of peak. |
| Above 2,500 polls a second, those for checks wait up to 15 ms and go out together. Each is still sent after its checks arrived. | Most of the gain in *Polls*, as nothing else sends the nodes many fewer requests. Peak is below that rate. |
| The Go client stops pinging a stream that holds no checks. After one ping it had gone on, ten times a second, for ever. | Up to 8% of idle. |
| Regular polls, and most regular looks at the watchers, end on ticks of 50 ms. A sleep is only ever shortened. One loop looks for loans, and not one for each chain. | The loans' timers were 1.5% of idle. |
| A subscription is pinged only after 2.5 s with no push. | Pings: about 3% of idle. |
| The digester does not look for missing logs again in a state whose logs it all has. | 1% of idle. |
| An agent sends a frame in one system call, and not one for each TLS record. A push takes one write for each piece, and not three. | All of the agents' gain above. |

**The aims are not met.** Peak takes 2.5 cores, not 1.5. An idle chain of three nodes is still polled about 13 times a second, as no promise may rest on an older reply.
On the busy machine those polls alone took 1.5 ms a second, where the aim for everything is 0.1. A quarter of that is system calls, and no other part is over an eighth.

| Not built | Why |
|---|---|
| Decoding a new head once for all of a chain's nodes | One flipped bit would then show on `agree` nodes, and could give a false notice. |
| Taking a pushed head, or an agent's, for a reading | A push may be old, and an agent is not trusted. |
| One request for many chains | Each node is another server. |
| Callbacks in the place of a goroutine for each batch and chain | Those take 1.3% of peak. |
| Our own WebSocket frames | The library is an eighth of a poll. |

## Why peak resumes slowly

After a rollback of five blocks, the simulator had the last chain's first new block ready 390 to 460 ms late, in the three runs above. Chains also wait 100 ms by design.
So about 60 ms of the 549 to 615 are Belay's. All chains build at once on the simulator's few cores, and each piece of a push to the agent waited behind all their pieces.
A push now keeps its turn. That is no gain of Belay's.
That change showed no clear gain in two rough runs, which were 290 and 790 ms late.

## Pushing compact frames

An agent spent 1.9 µs on each log, and a third of that on receiving and copying the push. The Go client now makes the compact frames itself, so two fifths of the bytes cross the socket, and the agent only passes them on.
At peak the agents fell from 0.29 to 0.18 cores, and the sequencers' pushing rose from 0.09 to 0.11. Those are one rough run each.

## Other workloads

These are rough, on a busy machine, and validators had no cores of their own. None gave a wrong answer.

| Workload | Cores in all | Result |
|---|---|---|
| `huge-block.yaml`, 32 s | 4 | Cross-unsafe within 995 ms. |
| `node-faults.yaml`, 60 s | 8 | Check p99 33 ms, and no violation. |
| `node-faults.yaml`, whole, twice | 4, shared with other runs | p99 37,616 and 178 ms. Both broke `no-retry-for-a-spare-node`, and the first *recovery* and `chain-told` too. Starvation is the likely cause, but that is not shown. |
| `fast-chains.yaml`, 40 s | 8 | **p99 120 ms,** mostly in the 8 s after the deep rollback. The simulator was late. No violation. |
| `fast-chains.yaml`, 45 s | 4, shared with other runs | Invalid, and it broke `no-retry-for-a-spare-node`. |

`many-chains.yaml` was not run, as it needs several machines.
