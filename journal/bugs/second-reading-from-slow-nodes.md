# A forgery of an abandoned chain with slow nodes fell late, or never

**How it showed.** A testing model had an abandoned chain's nodes take 3 s over every request. A forgery of one of its logs took up to 20 s to fall, and once had not after 40 s. It came with the rule that a refutation needs the readings of two validators.

**Cause.** A peer whose polls were late never asked its own nodes, but read the asker's copy, which takes two round trips. The asker stopped waiting after 5 s. As its own reading had come, it did not give the logs up, and began the same 5 s again.

**Cure.** Such a peer asks its own nodes and for the copy at once. It still refuses as soon as the copy fails.
An abandoned chain has one span of 5 s to serve the block to two validators. If by then only a reading that lacks the log has come, the logs count as lost, as they do if none has. Peers that fall silent do not use the span up.

**Tests.** `TestForgery_APeerWhosePollsAreLateStillAsksItsOwnNodesForASecondReading` and `TestAForgeryOfAnAbandonedChainFallsThoughOnlyOneValidatorIsServed`.

**Cost.** If an abandoned chain serves a block only to a validator that misreads it, a sound consumer falls, as it would if the chain served nobody.
With a chain that is not abandoned and whose nodes take 4 s over each request, a forgery still took 11 s to fall in three runs of four. That is [C-slow-source](c-slow-source.md).
