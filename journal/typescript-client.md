# The TypeScript client

**The problem.** The viem example spoke to one validator, asked again in a loop, and knew nothing of sealing. Anyone who copied it got none of
what the promises assume of a client. Nothing here was measured for speed, and only one design was built.

**It has its own requests, and does not use viem's `fallback` transport.** That transport turns to the next server after an error. But an unsure validator
gives no error: it gives the result `retry`. And a paused one must be passed in milliseconds, long before any timeout.

**Notices come over `ws`, three subscriptions at once.** After a reconnection viem subscribes again from the first cursor, which in time is too old.
A key also needs a header, which a browser's WebSocket cannot send. So the client is for Node.js, where sequencers and gateways run.

**It is simpler than the Go client in three ways.**

| The Go client | This one | The cost |
|---|---|---|
| batches concurrent checks | sends each by itself | It is not for many thousands of checks a second. |
| has checks held over a WebSocket with heartbeats | has them held over HTTP, 500 ms at a time | A waiting check makes four requests a second, and loses up to 1 s if its validator stops. |
| probes a distrusted validator with a copy of real work | asks it last for 1 s, and then first again | While the preferred validator is silent, some checks wait for a hedge: 20 ms or more. |

A draft must give `onBranch`. The Go client makes it optional, and then has to remember which rebuilds it has asked for.

**A test that could not fail.** The first test of the transcripts passed their `wait` straight through as an unknown field, and so compared it with itself.
It now gives `waitMs`, and expects two requests: one without the wait, and one with it.
