# What got past the cures of the fifth attack

The same review attacked the cures of [the fifth attack](bug-b-fifth-attack.md), with real validators. The tests are in `test/stories/gate_sixth_attack_test.go`. Each finding is a false notice.

| Bug | The cause | A cure to try |
|---|---|---|
| B-decides-alone | With no peer alive, every live peer has been asked, and none hears the chain better. | Wait until most voters have lately answered. Without them nothing can be recorded anyway. |
| B-missed-return | Peers compare only what they hear now, and not what they have seen. | Leave an announcement to a peer that saw its chain come back. |
| B-sighting-restart | A peer's new word takes the place of its last, even if it comes from another process. | Keep an earlier process's sightings until they are agreed, or replaced. |
