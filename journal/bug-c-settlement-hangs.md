# C-settlement-hangs: settlement hangs as a low head's 8 s end (open)

**How it shows.** Settlement is asked 9 s after the rewind. Its node stops answering just before, and the notice is late.

**The two worlds.** The node has died, the block counts as unposted, and a notice is due at 10 s. Or it is healthy, takes a second to reply, and has the batch.

**Checked.** An independent review found that this accounts only for a hang that begins in the last moments before that request, and for about 0.2 s of the delay.
The rest is the half second for which settlement must stay unreached, which no promise demands, and the pace at which validators ask each other.

It does not account for a rival that follows a low head in two steps. `rivalCameLate` looks only at the last step, so settlement gets the full 3 s, and the notice took 12.1 s.

**Tests.** `TestLowHead_SettlementHangsAsALowHeadEnds` and `TestLowHead_SettlementHangsAfterALowHeadInTwoSteps`.

**Narrowed.** A rival that ends a long low head gets the half second, and not the 3 s. That at first looked only at the node's last head, and so failed if the head had fallen in two steps, or the rival was built upon at once.
`TestLowHead_SettlementHangsAfterALowHeadInTwoSteps` shows the first, and met the second by chance: `TestARivalThatIsBuiltUponAtOnceIsStillOverdueAfterALowHead`.
