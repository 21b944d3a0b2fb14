# B-archive-outage-page: an outage of the archive was taken for its word that logs were lost

**How it showed.** A model that tested the clients and connectors found it, with real validators and a real store. A chain was abandoned, and its old logs were only in the archive.
The store restarted before its volume was mounted, or a proxy answered for it with a 404 or a page for outages. In under 6 s a sound consumer of those logs was invalid for ever.

**Cause.** [B7's cure](b7-abandoned-chains-logs.md) waits unless the archive says that it lacks the logs. But any 404, and any reply of the wrong length or with the wrong bytes, counted as saying so.

**Cure.** Only S3's own errors `NoSuchKey` and `InvalidRange` are the store's word. Wrong bytes count only if they come between two proofs that the store serves the object: a listing names it, and a read gives the same size.
A listing alone was tried first, and a second testing model broke it with a proxy that passed listings on.

**Tests.** `TestOnlyTheStoreItselfCanSayThatTheArchiveLacksALog` has six kinds of outage, and three kinds of true loss. The testing model's own script passes too.

**Cost.** Two listings and three further reads before a damaged object counts as lost. Such an outage is now C-lost-logs: the consumer waits for the store.
A store that comes back with its bucket in place and empty says `NoSuchKey`, just like one that has lost it for good, and is believed.
