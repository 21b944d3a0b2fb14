# C-settlement-hangs: settlement hangs as a low head's 8 s end (open)

**How it shows.** Settlement is asked 9 s after the rewind. Its node stops answering just before, and the notice is late.

**The two worlds.** The node has died, the block counts as unposted, and a notice is due at 10 s. Or it is healthy, takes a second to reply, and has the batch.

**Checked.** A separate model's review found that this accounts only for a hang that begins in the last moments before that request, and for about 0.2 s of the delay.
The rest is the half second for which settlement must stay unreached, which no promise demands, and the pace at which validators ask each other.

It does not account for a rival that follows a low head in two steps. `rivalCameLate` looks only at the last step, so settlement gets the full 3 s, and the notice took 12.1 s.

**Tests.** `TestLowHead_SettlementHangsAsALowHeadEnds` and `TestLowHead_SettlementHangsAfterALowHeadInTwoSteps`.

**Narrowed.** A rival that ends a long low head gets the half second, and not the 3 s. That at first looked only at the node's last head, and so failed if the head had fallen in two steps, or the rival was built upon at once.
`TestLowHead_SettlementHangsAfterALowHeadInTwoSteps` shows the first, and met the second by chance: `TestARivalThatIsBuiltUponAtOnceIsStillOverdueAfterALowHead`.

**Narrowed again.** The half second is gone where settlement is *silent*: too few nodes have answered any validator for a second. Silence is only noticed after that second, so it had been waited for twice.
Nodes that answer but disagree still get the half second, as healthy ones do that for a moment.

In rough runs, a hang at 8.5 s now gives the notice at 9.6 or 9.7 s, and one at 8.9 s at 10.0 or 10.1. What is left is the two worlds above.
The marked case was moved to 9.2 s, behind a node 250 ms away, as at 8.9 s it would pass by chance.
