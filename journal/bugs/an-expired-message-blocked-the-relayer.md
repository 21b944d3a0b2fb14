# One expired message blocked the example relayer for good

**Who found it.** A model that was testing the clients suspected it from reading, at d86e8271. A test on go-ethereum then showed it.

**How it showed.** `examples/viem/relayer.js` had been down for longer than the expiry window. It said "waiting: log 0 of block 1 is invalid: expired", and delivered no later message.

**The cause.** It delivers in order, and waited at any answer but valid. Other refusals pass, or end with an undo of the stream. Expiry does neither.

**The cure.** It marks the message as expired in its ledger, says so, and gives its nonce to the next. The mark is saved, since nonces are counted from the ledger after a restart. The entry stays, as its sender may be owed a refund.

**Test.** `TestTheRelayerPassesOverAMessageThatHasExpired`.

**Cost.** If a delivery expires in the pool, the later ones move down by a nonce, and the last may be delivered twice. The example already demands a contract that refuses that.

## One that expires in the pool

A model that tried to break the cure let a delivery expire in geth's pool, with a window of 20 s. None of 21 messages was then delivered.

**Cause.** `deliver` returned before its check while its last delivery was in the pool, and geth keeps that for ever.

**Cure.** It checks first. The next message then takes the nonce, at a higher fee. That costs a check for each delivery in the pool, five times a second.

**Test.** `TestTheRelayerPassesOverAMessageThatExpiresInThePool`, on go-ethereum. It moves the relayer's clock, so that no step races the window.
