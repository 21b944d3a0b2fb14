# Checks that wait

A fifth of checks name a message under a second old, so clients polled. With `wait`, a validator holds the check instead. The difficulty is
in the client. It gathers checks into batches, and a batch is answered as a whole. It also judges a validator by how soon it replies, and asks
another after 5 ms. A held check would hold up its batch, and look like a frozen validator.

| Option | Why not |
|---|---|
| One HTTP request for each held check | A tenth of checks wait for settlement, for their whole 10 s. At peak that is about 13,000 connections to each validator. |
| One WebSocket message for each | A goroutine and two system calls for each check. |
| Hold one check for each block, and let the rest follow it | A forgery in that block would wait behind a real message, though its answer came sooner. |
| **Ask without `wait`, and have only the undecided ones held, in batches whose reply comes in parts** | Chosen. |

These were weighed by arithmetic, and only the last was built. The first pass keeps batching and hedging as they were. The price is that a held
check is decided three times, and that the parts need a subprotocol, since JSON-RPC answers a batch once.

**The front door holds, and the validator only hints.** `Backend.Await` says which held checks might now get another answer, with no quorum.
They then go through `Check` like any other. A wrong hint costs time, and can never give a wrong answer.

**Failover.** Only one validator holds a check, so the client asks it how it is every 100 ms, and takes its checks back after 500 ms of silence.
A validator gives a check back by itself when it becomes unsure of it. If all are unsure, as when a chain is dead, each hold is four times as long
as the last, so a wait of 10 s costs five passes.

**Memory.** Most of a batch is answered within a block, but one check in it may wait for 10 s. So once half of a batch has gone, the rest is copied
out and the request's buffers are dropped.

## Sequencers

**Which notices matter to a seal.** `belay_gate` is given the block's sources, and returns the latest notice that lists any of them. Whatever undoes a log
lists the log's own chain, so that is enough. A map of every chain's latest notice would need no parameter, but has 1,200 entries at 1,200 chains.

**A sequencer's own part of a notice.** A filtered subscription still gets every notice, most with an empty list. Leaving those out would let the
cursor of a quiet chain fall behind the 4,096 notices that are kept, and then it could not tell whether it had missed one.

**A bug found on the way.** A rebuild now stays owed until the chain's first new block. A sequencer that gave `BeforeSeal` no `OnBranch` would have
been told to rebuild before that very block, for ever. It is now told once.
