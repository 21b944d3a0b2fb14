# C-reader-ahead: a reader in a later term than the leader never caught up

**How it showed.** A seed of the simulation, once [a reader had to catch up before it was made a voter](c-fallen-logs.md). A voter woke from a pause and stood for election just as it was removed, and was then stopped.
Only a reader took its term. That reader applied nothing more, and could confirm no answer, for as long as the leader lasted.

**Cause.** Raft ignores a leader of an earlier term. A voter in a later term sets off an election, but nobody takes a reader's word for a term.

**Cure.** A reader that follows no leader, and for five election timeouts hears one of an earlier term, starts over and joins as a new member.

**Test.** `TestAReaderFollowsAgainThoughItIsInALaterTermThanTheLeader`.

**Cost.** Such a reader says retry for those five timeouts, and while it rejoins.
