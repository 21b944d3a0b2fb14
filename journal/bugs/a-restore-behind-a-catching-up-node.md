# A-restore-floor: after a restore, the finalized head went back while settlement's node caught up

**How it showed.** A model that tested the operator's tools found it, in 4 of 100 random restores. Settlement's only node was healthy while `belay restore` ran. It then restarted on an old head, and rose by a block after the confirmation.
Belay took what it then called final for all that had been, and showed a lower finalized head than before the restore.

**Cause.** A node that moved was believed, unless it called less final than the backup did. The command had read settlement's finalized block, with every validator stopped, and threw that away.

**Cure.** `restore` and `recover` keep that number in the restored state. A node that calls less final is behind, and does not count. A later `recover` keeps the higher number, which a second testing model found missing.

**Test.** `TestRestoredClusterShowsNoLowerFinalityThoughSettlementsNodeIsCatchingUp`.

**Cost.** A checkpoint has one more field. A restored cluster waits until `agree` nodes call that much final again.

**What it cannot do.** If `agree` nodes are behind and moving both during the command and afterwards, or it skipped settlement, nothing shows that more was final. Such nodes are beyond the promises' premise of healthy nodes.
