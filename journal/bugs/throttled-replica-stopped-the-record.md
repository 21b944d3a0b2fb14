# One throttled replica stopped the record of transfers

**Found by** a model that was checking clients' records against the promises.

**How it showed.** A chain had three nodes, and `agree` 2. One replica answered 429, and the chain then rolled back. No block since the first 429 had been recorded, so the undone transactions were lost for good. With that replica dead, all were listed.

**Cause.** The record read nothing of a chain while any of its nodes was throttled. Nothing else used that rule.

**Cure.** It pauses only while fewer than `agree` nodes are unthrottled.

**Test.** `TestTransfer_OneThrottledNodeOfThreeDoesNotStopTheRecord`.

**Cost.** Between its pauses, a throttled node may be asked for a block's transactions.
