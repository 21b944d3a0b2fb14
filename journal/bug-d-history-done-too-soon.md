# D-history-done: status called a chain's history checkable before it was held

**How it showed.** An independent tester of the core found it. With an archive, a node was slow over one final block above the last whole segment. Every validator said that the chain was checkable since its genesis.
The operator retired it and turned its nodes off, and a consumer of an unread block then fell.

**Cause.** The archive takes only whole segments. Its progress was reported as the chain's, whether or not the disk's backfill had come down to it.

**Cure.** The archive's progress counts only once the backfill has reached the archived segments.

**Test.** `TestAChainsHistoryIsNotDoneWhileItsNewestFinalBlocksAreUnread`.

**Cost.** A new disk says that it is filling until it has read up to 256 more blocks of each chain.
