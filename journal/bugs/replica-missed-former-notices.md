# A replica whose agent was down across a restore stayed on an invalid block

**Found by** a model that was reading the agent. One that was testing the connectors then showed it on go-ethereum.

**How it showed.** In a test with a scripted validator, the chain replaced a block, the notices' numbers leapt, and the replica's agent then started. Its node stayed on the old branch.

**Cause.** A late agent learns of a rebuild only from the notices, and it skipped those from before the leap.

**Cure.** When its cursor is refused, it reads `belay_formerNotices` too. They are only hints, as all notices are: Belay must still call the block invalid, and have another in its place.

**Test.** `TestAReplicaWhoseAgentWasDownAcrossARestoreCatchesUp`.

**Cost.** An agent that starts after a restore reads up to 4,096 more notices. If the restore has lost the notice, the replica still follows only once the new branch is posted.
