# Polls

An invalid answer and a cross-safe one each need replies that were asked for after the check arrived. That is 8% of the standard workloads' checks.
At 120 chains and 40,000 checks a second, polls took 0.70 of three validators' 5.1 cores (a rough profile, on a busy machine). Half of that is the two system calls and the WebSocket.
A quarter is contexts, timers and the hedge, and the rest is making the new reading.

## Asking only `agree` nodes

A check always went on as soon as `agree` nodes concurred, so the third node's reply was paid for and seldom used. A check with a key now asks `agree` nodes. It asks the spare ones after
two of their round trips and 4 ms, or at once if too few are heard, on time and in step. With three nodes that is a third fewer polls on demand, for validators and nodes alike. No answer rests on an older reply.

The price is that a node which fails costs the checks then under way up to 20 ms. Nodes that are further away than that allows are all asked at once, as before.
Checks with no key still ask every node, since the ration already bounds them.
