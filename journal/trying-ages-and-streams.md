# Trying ages and streams

A model that wrote none of them used least ages, the stream of blocks, the waits, `belay incident` and the shortcut for single calls.
The network was `meridian up`, with three voters, four chains that consume in a line, 2 s blocks and 20 messages a second. The machine's load was 70 to 400, so no time here is a benchmark.

## What broke

| Fault | Cause | Cure and test |
|---|---|---|
| While the first validator was paused, a crowd was told up to 5 s late, again and again. | A client's group of waits ends when nobody waits. Each new one began at the first validator. | It begins where a wait was last answered. Only one call then pays the 5 s. `TestALaterWaitDoesNotReturnToAValidatorThatFailedOne`, and its twin in TypeScript. |
| A validator that had been paused through a cascade gave a first doubt 9 s after the notice, "24ms" to that notice, and rebuilds in "0s". | It dated each record as it caught up. | A notice that it applies over 4 s late makes those parts lost. `TestAValidatorThatWasAwayGivesNoTimesOfItsCatchingUp`. The histogram still takes that delay. |
| The relayer example stopped for good after a few rollbacks, on "replacement transaction underpriced". | The pool held a fallen delivery at a raised fee, and the example offered at most four times the present one. | It raises by a quarter until the node takes it. Its e2e test now begins with such a transaction in the pool. |

### A test that failed by chance

`check.test.js` of the TypeScript client died in 2 of about 95 runs beside load, after all its tests had passed. One test had mock timers, whose `clearTimeout` does not clear a real timer.
So `fetch` could not clear those of the last test's connections. If a connection had been collected when its timer fired, that threw.
With collections forced, the old file died in 5 of 9 runs, and the new one in none of 24.

A first stress collected every 100 ms in twelve processes, on starved cores. "The first slow answer is waited for" then failed in 5 of 12, and "an outage does not multiply checks" ran out of time once. Neither failed with a collection each 1.5 s.

## What held

| Part | Tried | Seen |
|---|---|---|
| Ages | 12 s to the last chain only. A script walked each block's support in the nodes' receipts, and asked about 48 blocks twice a second. | Of 100,000 valid answers, it flagged some only just after a batch, or while the age was lowered. The longest wait was about 12.4 s at first. At a load of 400 it reached 14.6, and twice 15.8 and 18.2, which were not traced. |
| | Rollbacks of 5 blocks, three chains away, one as the leader was killed. A source that was paused for 18 s, and then rolled back 3. | None reached the last chain. One of 12 blocks did, by 3 blocks. |
| | 16 bad ages, a ninth age of the operators, a fourth of one key, no key, another chain's key, and a key that lowers | Each was refused with its cause, or left the operators' age in force. |
| | `exposure --to`, `routes what-if`, and a restore with no archive | They agreed with the notices. The backup's ages came back, and a later one was lost, as documented. |
| The stream | `followLogs` on 4 chains at 4 levels for 35 minutes, and Go's for 85 s, through kills and pauses of each validator | 17,000 events with no gap. Each branch was its node's. A pause cost about 3.5 s. |
| | 29 cursors, by page and by subscription, and 12 odd waits | The same clear error both ways. A cursor that had fallen minutes before got its undo. |
| | A restore that had lost a rollback | -32010 for each lost block, and service from the first that stood. |
| | 300 sockets that never read, with 16 subscriptions each | The validator grew from 257 to 372 MB, and no further. |
| Waits | 10,000 users for each block, and 2,000 at cross-safe through a rollback | All had the right outcome. With no fault, the last was mostly told within 50 ms of a stream's event. The first block took 156 ms. |
| Deposits | On go-ethereum: 20 rollbacks, 14 kills of the watcher and 5 of validators, at random | The total was right at each of six looks. |
| The relayer | The same, once mended: 17 rollbacks of either end, 21 kills of it and 4 of validators | All 33 messages that stood were delivered once. An earlier run delivered one twice. |
| The shortcut | 15,700 requests in the clear and as many with TLS, pipelined, mixed with other calls, and cut at random with pauses around its 100 ms. 26,000 more at a real validator. | Each had its own answer, in order. |
| | Half a header, half a body, a drip, silence, and an upgrade to WebSocket | Closed after 10 s, 10 s, 10 s and 2 minutes. The WebSocket lived on. |
| The simulation | The planted defects "An age ignores what a block depends on" and "A stream applies blocks below its level" | Each was found in two of its first four seeds. |
| Chaos | One build with both defects | Seed 600001 broke `route-age`, and 700000 two rules of support in its streams. No clean build was run beside it. |

A wrong alarm: the script called blocks too young that were 4 s old and not cross-safe. They were posted, and waited for a withheld batch of their source.

## What is left

- **A stop took 5 s, where the server's grace is 2.** SIGTERM came while 16 connections sent a key's single calls. Ten calls got retry, the slowest after 4 s, and none a wrong answer. That was one run, at a follower.
  By reading, each connection on the shortcut waits its own 2 s for its reply as it closes, and nothing confirms that call any more. One deadline for all should cure it. A leader's stop was not tried.
- The examples stop on -32010, and keep no earlier cursor. The relayer may deliver a message twice, probably when a pool takes back a rolled-back transaction, which its contract must refuse.
- By reading: a message that has expired holds up the relayer's later ones for good.
- By reading: each `belay_blocks` page of a client begins at its first validator, and so pays a timeout while that is paused.
- By reading: a connection that reads no reply can hold up its own key's other single calls, until its write times out. 19,000 unread replies did not yet fill the buffers.
- Meridian's nodes have no `eth_getLogs`, so these runs took the logs from receipts.
- Not tried: `aged.yaml`, ages through an agent or the OP Stack's calls, and the console.
