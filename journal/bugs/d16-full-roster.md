# D16: after 253 readers, no new name could join

**How it showed.** The roster holds 256 members, and kept every reader that had ever joined. The next one said "rejoining" for ever, so no voter could be replaced either.

**Cause.** The leader dropped its request in silence.

**Cure.** In a full roster, the first reader that is not heard gives up its place. If it was only paused, it learns that from the leader's status, and joins again. If all 256 are running, the newcomer says so.

**Tests.** `TestAReaderJoinsHoweverManyHaveComeAndGone`, `TestOnlyAReaderThatIsNotHeardGivesUpItsPlaceAndItJoinsAgain`.

**Cost.** None in format or protocol. The guide promised any number of readers, and now gives the bound on those that run at once.

## Tests that were replaced

`TestAReaderJoinsHoweverManyHaveComeAndGone` had 260 readers pass through the real roster, which took 33 s without the race detector. It passed so with the cure. It now has 40 pass through a roster of 8, with the same assertion.
