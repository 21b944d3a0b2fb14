# Telling how a cascade went

A chain was rolled back while settlement's node was paused for 14 s. The notice came 14.1 s after the rollback, and was right. But no field or metric showed that it was late, and the reason was only in each validator's log.

| Where the account is kept | Why not, or its cost |
|---|---|
| in the agreed log | A doubt is one validator's own, and most end in nothing. Recording each would put records on the cascade's path. |
| on each validator's disk | It is a new format, for what only people read. A lost disk would still need the words "this is lost". |
| in each validator's memory | Chosen. A restart loses it, and the reply says so. Another validator may still have it. |

Nothing is sampled for the first doubt. Each reading already has the time from which its node has lacked the agreed head, and the recorder looks at that as it applies the notice.
An announcement, a batch that differs, and a block that does not rise are dated by the record that first shows them. That takes one pass over the chains for each record.

The waits are the diagnosis's own troubles, so their words are written once. The price is that they are right only to a second, and that the usual second's wait for settlement is not listed.

A rollback that happens while its chain's nodes are unheard is older than its first doubt. So the histogram can show a notice as in time that was late by the truth, and never the reverse for that cause.
