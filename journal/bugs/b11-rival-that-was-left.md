# B11 and C10: a chain was sent back from a rival that it had left, or late

**How it showed.** A chain left a posted block for one rival, and 3 s later for another. The notice named the first, which a sequencer ignores, and the right one came 12 s later. A notice for the unposted blocks above also began the wait again.

**Cause.** The gate kept only the first rival. And having no reply since the last fall was taken for the chain being back.

**Cure.** The gate times the first rival and the present one side by side, and names the present one if that is proven. No reply changes nothing. **A restart of every validator still begins the wait again:** the open bug C-restart.

**Tests.** `TestAChainIsSentBackFromThePresentRivalOnceThatIsProven`, `TestTheFallOfUnpostedBlocksDoesNotBeginASendingBackAgain`, and the scenes `left-posted-twice` and `left-posted-12s`.

**Cost.** None.
