# Kept transactions were lost when they ripened together

**Who found it.** A model that was testing the clients, at 62735a4c.

**How it showed.** 100 relayers sent 10,000 deliveries through the agent, on a route with a least age. Each got its hash. The source's next batch made them all old enough, and about 4,700 never got into a block, in 4 runs of 4. Nothing was logged.
geth ran with `--txpool.nolocals`. Without that, its own tracker sent them again.

**The cause.** The agent offered each transaction the moment that it was valid, and forgot it once the node had replied with its hash. So a steady stream became one burst. geth took all, and then trimmed its pending list to 5,120 with no error.

**The cure.** The node's reply proves nothing, so a transaction is kept until a block has spent its nonce. One goroutine serves each sender. It reads the sender's latest and pending nonces, and offers whatever the node lacks, up to the first gap, each after a fresh check.
Only 2,048 are in the pool at a time, so that the burst pushes out no other user's. A full pool no longer counts as a refusal.
In one run of the first case, all 10,000 were in six blocks in a row, four of them full.

A sender's transactions are now checked together. Each used to wait for the one before it, and for a check of its own, which gave 25 to 30 a second. In one run, one sender's 3,000 were now in three blocks of 2 s.

**Options that lost,** none of them built:

- Pacing alone. No pace is safe beside other users' traffic, a stalled chain, a failsafe or a restart of the node.
- Offering again with no window. Nothing kept would be lost, but the burst would evict transactions that went straight to the node.
- A window that only a block frees. Transactions that pay too little would close it for an hour. So a place lapses after 30 s, and one sender gets half the window at most.
- Asking for each transaction by its hash. That is a call for each, and cannot tell a replacement from a loss.

**Cost.** Two calls of the node each second for a sender with transactions in the pool, 16 at a time in all. A transaction takes the agent's room until it is in a block. A chain that can take over 2,048 in a block gets the kept ones more slowly than it could.
If the chain stalls, the pool still gains a window every 30 s. The agent's own are then offered again, but others' may be pushed out.

**Tests.** `TestWhatThePoolSilentlyDropsIsOfferedAgain`, `TestOnlyAWindowOfWhatRipensTogetherIsInThePoolAtOnce`, and the others in `internal/agent/young/deliver_test.go`.

## A prompt relayer's were never kept

**Who found it.** A model that was testing the clients, at 87178bba. Relayers sent each delivery as soon as its source block was sealed, on a route with an age of 60 s. Of 7,515 that were acknowledged, 2,415 never got into a block.

**The cause.** The agent kept only what Belay called `too-young`. These got `not-seen`, and went to go-ethereum, whose pool has no filter. They filled it while they aged, and it trimmed them.

**The cure.** Any retry will do, if the gate says that the route has an age. To have Belay hold the first check was not chosen: it would slow each reply, and miss a halt or a slow source.

**Cost.** One call of `belay_gate` a second, while such transactions come. **Test.** `TestAMessageThatBelayHasYetToSeeIsKeptOnlyIfItsRouteHasAnAge`.
On real processes, once, all 9,000 got into blocks.

## A rebuild lost them all

**Who found it.** The same model. About 8,000 of 12,000 kept transactions were in blocks, which the agent replaced for another chain's rollback. None was ever in a block again, and nothing was logged.

**The cause.** The agent forgot a transaction once an unsafe block had spent its nonce. go-ethereum puts undone transactions back newest first, and refuses the rest once its pool is full. Those are the lowest nonces, so it then trims the others too.

**The cure.** The agent remembers each with the head at which its nonce was spent, and keeps it again if the node leaves that head. The nonce is read at that head's hash, or a rollback between the two calls would go unseen.

| Option that lost, by argument | Why |
|---|---|
| Keep it in its line until its block is posted | It would take the room from young ones, and each sender would be polled for as long. |
| The same, with a room of its own | When that is full the newest are forgotten, which are the likeliest to be undone. |
| Go by Belay's notices | A node that crashes loses blocks with no notice. |

**Cost.** Up to 256 MB more, if the transactions are large. Two more calls for each look that finds a nonce spent, and about one a second for an hour afterwards. The node must take a block's hash in `eth_getTransactionCount` (EIP-1898).

**Tests.** `TestWhatAnUndoneBlockHadIsOfferedAgainUnlessTheNodeHasIt` and `TestWhatBlocksHaveTakenIsBoundedAndTheLowestGoesFirst`. On real processes, once, all 12,000 got into blocks again.

**The cure's own bug.** A model that tried to break it cancelled a delivery by a payment. The payment's block was undone, the pool lost it, and the agent offered the delivery again. So one that was replaced through the agent is not remembered (`TestATransactionThatItsSenderReplacedIsNotOfferedAgain`).
To read each receipt would also show a replacement that went round the agent. But a block that has just been undone has no receipts either, so that would lose sound ones.

**Left.** Transactions that went straight to the node are the node's to keep, and go-ethereum can lose them in the same way.
