# A voter claimed a quorum for 3.5 s after losing it

**Who found it.** The simulation, in seed 7000015 at a62ece5c. It came from [a cure for full links](../full-links.md), and was never released.

**How it showed.** The election timeout was 500 ms. Two of three voters stopped without closing their connections. Three seconds later, a restore was refused, as the third still said that it had a quorum. No answer was wrong, since the read barrier asks for itself.

**The cause.** A peer gets twice as long as the network has lately held up its statuses, up to seven timeouts. That memory halves only in seventy timeouts, so earlier faults still counted.

**The cure.** That allowance also ends at 2 s, after which a lack of a leader counts as a problem. With the default timeout nothing changes. The seed's trace is the same up to 2 s after the stop, and the restore then succeeds.

**Test.** `TestAVoterWhoseLinksOnceHeldUpStatusesSoonFindsThatItsQuorumIsGone`.

A second model read that cure, and found no fault in it.

**One hiccup** also had a silent leader replaced after up to seven timeouts, in place of one, for some seconds. A hold-up now counts only once there has been a second, and as at most twice that one.
The test is `TestALeaderThatFallsSilentAfterOneHiccupIsReplacedAtOnce`. On a link that keeps holding statuses up, it still takes up to seven. Neither was timed on real processes.
