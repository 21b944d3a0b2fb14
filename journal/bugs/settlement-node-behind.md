# A posted block fell beside a settlement node that was behind

**Who found it.** A model that was reviewing the guesses which the promises excused.

**How it showed.** Settlement's node restarted on its old head, lost its peers, or turned to a dropped sibling of the batch's block. The chain left its posted block, and the consumer fell within about a second.

**The cause.** A head was believed for four block times, and a rival branch at once.

**The cure.** A head proves nothing past the time at which its next block was due. One that a reorganization brought proves nothing until it has a child. The core keeps that height, so a restart does not lose it. A relay says when the head came, or a validator with only a relay would always wait for the next block.

**Tests.** `TestASettlementNodeThatIsOverdueShowsNothingUnposted`, `TestABranchOfSettlementShowsNothingUnpostedUntilItHasGrown`, `TestARelaySaysWhenSettlementsHeadCame`.

**Cost.** After a missed slot or a reorganization, a notice waits for settlement's next block. The cure needs settlement's `block_time`. It does not cover a node that moves through old blocks, or one that freezes just as a block comes early.
