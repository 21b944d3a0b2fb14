# A settlement node that caught up passed for current, after a restart or with fast blocks

**Who found it.** A model that was testing the gate.

**How it showed.** Settlement's node came back 30 s behind, and imported blocks at four times their pace. A posted block and its consumer fell within a second. It took a voter that had just restarted, or blocks of 250 ms.

**The cause.** A head's age was held against the node's usual one. A process took its first head's age for usual. So it did after any one step that seemed on pace, as two heads of one timestamp always do.

**The cure.** The usual age is zero until the node has kept its chain's pace for 3 s. A head of settlement that came late is also believed for that much less, as its next block was due sooner.

**What cannot be told apart.** One node that imports old blocks at twice their pace sends the replies of a sequencer that builds them at twice their pace. A refutation is false in the first history, and due in the second. So it waits, which is the known issue `sequencer-off-pace`. Likewise a node that trails steadily sends the replies of a chain whose timestamps trail, or of a current node to a fast clock. Waiting there would never end.

**A try that failed.** [No lateness became usual](../experiments/no-usual-age.patch), so that a node which trails steadily never counts. Six of the first 40 simulated seeds then broke the promise of recovery, against none: a validator could not vouch for a head. `TestAFastClockCostsAWaitOnlyUntilItsOffsetIsKnown` shows why. A validator with a fast clock says retry for ever.

**Tests.** `TestASettlementNodeThatCatchesUpShowsNothingUnposted`, `TestASettlementNodeThatTrailsByUnderABlockShowsNothingUnposted`, `TestTakeover_AnOldVoterSaysNothingValidAsItsNodeCatchesUp`.

**Cost.** A validator whose clock is fast says retry after a reboot, until settlement has made two blocks at its pace.

**A try that was undone.** After a start with the wall clock ahead, recovery waits for two of settlement's blocks, and can miss its 20 s. To trust a head half a block time after it came ended that. A second reader showed that a node which is catching up could then let a given-up voter say valid. So the wait stays, and the simulation counts it under C-restart.
