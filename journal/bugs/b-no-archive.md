# B-no-archive: a validator with no archive took archived logs for lost

**How it showed.** A model that tested the clients and connectors found it, with real validators and a real store. A chain was abandoned, and its old logs were only in the archive.
One voter or reader had no `archive` in its file, as happens while that section is rolled out. The store was down. After 10 to 12 s a sound consumer of those logs was invalid for ever.

**Cause.** [B7's cure](b7-abandoned-chains-logs.md) asked the archive only if the asking validator had one, and the peers spoke only for their disks. A validator whose file named another bucket took that bucket's word in the same way.

**Cure.** The agreed log says what has been archived. Each peer now asks its own bucket before it denies such a block. The logs are lost only if every validator that has an archive gets the store's denial, and at least one does.

**Tests.** `TestArchive_NoFalseNoticeFromAVoterThatHasNoArchive`, and `TestALogIsNotLostWhileAnyValidatorsArchiveMayHaveIt`, which also shows that the wait ends if the object is truly gone. The testing model's own script passes too.

**Cost.** Each validator reads from the store before such logs count as lost. The request between validators has a new header, `Belay-Page`, and its reply `Belay-Store-Lacks`. An earlier version ignores both.
C-lost-logs is wider: the consumer also waits if one validator cannot reach the store, or if the archive has been taken out of every file. No block waits that does not need those logs.
