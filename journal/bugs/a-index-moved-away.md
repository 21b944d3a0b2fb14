# A-index-moved-away: the documented restore threw away a dead chain's logs

**How it showed.** A model that tested the operator's tools followed the documents. They said to move the voter's data folder away before a restore. Its index had the only copies of a retired chain's logs,
so a later consumer of those was invalid for ever. The message for histories that have parted said the same of every voter's folder.

**Cause.** Only the folder `log` need go. The words were older than the rule that the index may hold what no node has.

**Cure.** Every message and document names `log`, and says to leave `index`. If the backup has a dead chain and the voter has no index, `restore` and `recover` say so, and say to put an old one back.
They cannot refuse: a lost disk is the usual reason for a restore, and the other validators, which are stopped, may have the logs.
So an operator who discards every index all the same still loses those logs, and gets no warning if the chain died after the backup.

**Test.** `TestRestoreSaysThatTheIndexHasARetiredChainsLogs`. It fails without that warning, and shows that the index which is put back is used.

**Cost.** None.
