# A TypeScript follower that polled missed a leap of the numbers

**Found by** a model that was testing the connectors, behind a proxy with no WebSockets.

**How it showed.** After a leap with no restore, `followNotices` gave neither a notice nor an error.

**Cause.** It asked only from one below its cursor, and `belay_notices` serves that up to the leap.

**Cure.** It goes on from the cursor until no notice comes, as the Go client does. That costs one more call for each poll.

**Test.** "a follower that polls is told when the numbers leap".
