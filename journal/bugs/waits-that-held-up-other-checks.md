# Waits that held up other checks, in both clients and the filter

A model that was testing the clients found all three, at 12f1ce31.

## Behind a proxy that drops the subprotocol

**How it showed.** A Go check with a wait of 4 s was valid after 2 s. It returned after 20 s, with another's wait, and 17 s after a halt.

**Cause.** The client sent held checks in batches, and never tested that `belay.stream` was granted. Without it a batch is answered as a whole.

**Cure.** It then sends each check alone, and in that case the answer came after 2.0 s. That costs a message for each. On such a connection a validator does not end a wait early when it becomes unsure, as before.

**Test.** `TestAHeldCheckWaitsForNoOtherThoughAProxyDropsTheSubprotocol`.

## A thousand waits in the TypeScript client

**How it showed.** 1,000 checks that waited for a batch filled the client's core. A plain check and `beforeSeal` took 0.6 to 3.3 s, and 5 of 30 decisions were `leave-out`.

**Cause.** Each waiting check made two HTTP requests every 500 ms, so that a validator that stopped would cost only a second.

**Cure.** Checks are held on one WebSocket for each validator, for up to 30 s at a time. One heartbeat shows for all of them that the validator is fit. Silence is counted in heartbeats and not in time, or the client's own stall would send them all back to HTTP.

In one run of that case, the two calls then took 3 to 10 ms, and the client used 0.02 cores.

**Cost.** A connection, and ten heartbeats a second, until 5 s after the last wait. Each check's first pass is still a request of its own. Behind a proxy that passes no WebSocket with that subprotocol, the client is as slow as it was.

**Tests.** In `check.test.ts`: "checks that wait share one WebSocket, and are not polled", and "with no WebSocket, a check is held over HTTP".

## A batch at the agent's filter

**How it showed.** A batch of five checks that got retry took 6 s. As five calls they took 1.5 s.

**Cause.** go-ethereum's server runs a batch's calls in turn, and the filter holds each.

**Cure.** Each call goes to that server as a batch of its own, all at once. That costs a goroutine for each, up to 1,000 for a request.

**Tests.** `TestTheChecksOfABatchAreMadeTogether`, `TestABatchGetsTheRepliesOfTheGeneralServer`.
