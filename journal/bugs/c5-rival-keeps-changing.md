# C5: a rival branch that kept changing hid a rollback

**How it showed.** A node showed another branch before the last had been read. Two blocks were enough, if it served only the present branch by hash.

**Cause.** A poll read the whole branch, and counted for nothing if that failed or took over a second.

**Cure.** Rule 5 of [the gate's rules](../read-or-unreached.md). If the walk fails or takes half a second, the poll searches by number for one header that names the agreed parent.

**Tests.** `TestRollback_ALongRivalBranchKeepsChanging`, `TestRollback_ShortRivalBranchesTakeTurns`.

**Cost.** A few more requests to such a node.
