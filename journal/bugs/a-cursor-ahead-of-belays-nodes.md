# A stream from a block that was just published ended for good

**Who found it.** A model that was testing the clients, at d86e8271.

**How it showed.** A follower took as its cursor the head that its node had just published. With three healthy voters, 9, 10 and 10 of 10 followers ended with -32010, and were told to drop that sound block. A second later none did.

**The cause.** A cursor above the agreed head got retry only if one of Belay's nodes had shown its height. That reading may be older than the request, and the user's node may be ahead.

**The cure.** A cursor gets retry if it is at most 256 blocks above the highest that Belay has seen. A wrong one is refused once the chain has its height.

| Not chosen | Why |
|---|---|
| Polling the nodes for the request | Streams cause no read of a node, and the user's node could still be ahead. |
| Retry for any higher cursor | A follower with another chain's cursor would wait silently for months. |
| Telling users to take their first cursor from `belay_block` | That was written first. It is only a weaker promise. |

**Test.** `TestStream_ACursorJustAboveTheNodesWaitsForThem`. On real processes, 0 of 10 followers are now refused.

**Cost.** A wrong cursor just above the head, such as one that a restore has lost, is refused only when the chain has reached its height.

**Left.** A cursor that is a new rival of an agreed block is refused until Belay has agreed the rollback. It looks like one that a restore has lost, which must be refused. The error's advice is right for both.
