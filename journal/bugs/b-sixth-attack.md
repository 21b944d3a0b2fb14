# What got past the cures of the fifth attack

The same review attacked the cures of [the fifth attack](b-fifth-attack.md), with real validators. The tests are in `test/stories/batch_seen_test.go`. In each a sound block became invalid for ever.

| Bug | The cause | The cure |
|---|---|---|
| B-decides-alone | A voter that did not hear the chain was paused. It woke with no peer alive, so every live peer had been asked, and none heard the chain better. | An announcement waits until most voters have lately answered. No fall that can wait is given just after a pause. |
| B-missed-return | Peers compared only what they hear now, and not what they have seen. | An announcement is left to a peer that saw its chain come back. |
| B-sighting-restart | A peer's new word took the place of its last, even if it came from another process. | An earlier process's sightings are kept until they are agreed, or replaced. |

**Cost.** A validator that does not itself reach most voters fells no announcement. A word has one more field.

**B-woken-announcement** showed when every process of one of those stories was stopped for a second or two. The nodes hold an announcement back only while they are heard,
and a validator that has just woken hears none. A hold now lasts for 2 s more in which the validator runs, which is its cost. The test is `TestAnAnnouncementThatTheNodesHoldBackOutlastsAPause`.
