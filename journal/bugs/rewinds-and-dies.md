# A sequencer that rewinds and dies has its notice only once it builds

**Found** by a model that was reviewing 659892ff, with what is now `workloads/late/rewinds-and-dies.yaml`. It repeats at 30ed157d: the rewind is at 21.3 s, the node is dead from 22.2 to 34.2 s, and the notice comes at 49.4 s, 1.1 s after the first rival.
No check is answered wrongly meanwhile.

**Cause.** A low head is a rollback only while its node has answered ever since it came down (`timeLowHeads`). The death ends that, and nothing brings it back, as the node never again shows the higher block.

**Why a timer cannot cure it.** In a second history the node dips for a moment, is cut off, rises to its old head, crashes, and restarts on the older one. Belay gets the same replies, and the promises allow only a doubt.
A notice 8 s after the node's return would fell sound consumers there. This is by reading, and no cure was tried.

**Still open,** as `rewinds-and-dies`. `TestLowHead_ARewindIsReportedInTimeThoughItsNodeThenRestarts` shows it, and Meridian's judge names it, up to 2 s after the rival.
