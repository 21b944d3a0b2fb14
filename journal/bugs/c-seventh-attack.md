# Notices that the new waits hold up

A separate model's review attacked the cures of the [fifth](b-fifth-attack.md) and [sixth](b-sixth-attack.md) attacks, with real validators. It looked for notices that those cures make late, or prevent.
The tests are in `test/stories/batch_seen_test.go` and `announcement_deadlines_timed_test.go`.

| Bug | The cause | The cure |
|---|---|---|
| C-old-return | A node counts as having gone back to an announced block if it is remembered to have lacked it once. That may be long before the announcement, and the node may have died since. | A dip over 4 s before the announcement counts only while the node is heard. A validator that sees the chain off the blocks leaves them to no peer. |
| C-orphan-sighting | A sighting names one block of settlement, and heights of a chain. Only the validator that gave it can tell what leads to that block, and which blocks had those heights. | It also names the first blocks on the way, and counts for no block that has joined the branch since. |
| C-deferred-for-good | A validator tells its peers that it can decide if it has a quorum and keeps up with the log. It may still wait for a word that the others have, or be unable to reach the leader in time. | One whose nodes hold no announcement back says so, and its peers then decide too. |

A low head also waited up to 2 s for a reader that had no quorum. Such a peer now gets 0.7 s.

**Cost.** None but a few more bytes in a word.

## What held

An announcement fell within 5 s where only one validator heard its chain: in clusters of two, three and five, if that one was a reader, if it was cut off from the leader, and if it was 450 ms away and did not hear settlement.

## What the first mends broke

**C-deferred-in-turn.** A hold on an announcement was made to last 2 s longer, so as to outlast a pause. A node that takes over half a second to answer is heard only in moments, and between those each validator left the announcement to a peer.
So the 2 s never ended. They now end at once for a validator that sees as well as whoever held it, unless it was paused or too few voters spoke (`TestAnAnnouncementFallsThoughEachValidatorHearsItsChainOnlyInTurn`).
