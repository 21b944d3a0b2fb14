# Notices that the new waits hold up

An independent review attacked the cures of the [fifth](bug-b-fifth-attack.md) and [sixth](bug-b-sixth-attack.md) attacks, with real validators. It looked for notices that those cures make late, or prevent.
The tests are in `test/stories/gate_seventh_attack_test.go` and `gate_seventh_attack_timed_test.go`.

| Bug | The cause |
|---|---|
| C-old-return | A node counts as having gone back to an announced block if it is remembered to have lacked it once. That may be long before the announcement, and the node may have died since. |
| C-orphan-sighting | A sighting names one block of settlement, and heights of a chain. Only the validator that gave it can tell what leads to that block, and which blocks had those heights. |
| C-deferred-for-good | A validator tells its peers that it can decide if it has a quorum and keeps up with the log. It may still wait for a word that the others have, or be unable to reach the leader in time. |

## What held

An announcement fell within 5 s where only one validator heard its chain: in clusters of two, three and five, if that one was a reader, if it was cut off from the leader, and if it was 450 ms away and did not hear settlement.
