# A block that took over a minute to read was never read

**Who found it.** A model that was reviewing the late notices.

**How it showed.** A node sent a block's receipts steadily, in 65 s. The block was still unread after 200 s.

**The cause.** Every try was cut off after a minute.

**The cure.** Each try that runs out of time doubles the next one's, four times at most. The same goes for settlement's blocks.

**Tests.** `TestAReadThatRanOutOfTimeGetsLonger`.

**Cost.** A node that trickles its reply can hold a try up for 16 minutes. Second readings still get only a minute, so a forgery in such a block waits for a void.
