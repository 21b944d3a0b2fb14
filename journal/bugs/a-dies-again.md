# A chain that died for a second time was not copied again

**How it showed.** A separate model's review suspected it, and a test bore it out. A chain's nodes die, and a validator copies its logs from the peers. The nodes return, and some of those logs make room on that validator's disk.
The nodes die again. The validator said that it lacked nothing, so it could take the place of a voter that had the only copies.

**Cause.** The walk that copies a dead chain's blocks remembered how far it had come, and went only through newer ones. That is right only while the chain is dead, as only then does nothing of it make room.

**Cure.** The walk is forgotten whenever the chain is served. `TestAChainThatDiesAgainIsCopiedAgain` fails without that.

**Cost.** Each outage of a chain's nodes begins the walk at the top, as the first always did. That is a look-up for each block that is held, and `members add` waits for it. It stops once the nodes answer.

**What it does not cover.** The walk looks every 250 ms. It misses a block that makes room during a shorter return.
