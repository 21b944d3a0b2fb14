# `FollowLogs` gave up on a healthy node

**Who found it.** A model that was testing the clients, at d86e8271.

**How it showed.** A block was rolled back before the follower's replica had it, so one read failed. The chain stood still for 65 s. The follower exited at its next miss.

**The cause.** Both clients counted the minute from the first failed read, though the node was not asked while Belay named no block.

**The cure.** They add up only the failed reads, and the pauses after them.

**Tests.** `TestStream_AFollowerOfLogsDoesNotBlameItsNodeForBelaysOutage`, and the TypeScript client's `the time in which Belay names no block is not held against the node`.

**Cost.** None.

**Found with it, and left.** A cursor that the user's node published a moment ago gets -32010, and not retry, until Belay's nodes show that height. To say retry for any cursor above the head would leave a follower waiting for ever on a block that a dead chain has lost. The guide now says what happens, and where to take a first cursor.
