# A backup could not be restored with a dead chain that had been added since

**How it showed.** In the simulation, `restore --skip` failed for a chain that the configuration named, the backup lacked, and whose nodes were dead. The error advised taking the chain out and adding it later.
But `chains add` needs its nodes too, and a cluster that is confirmed without it makes its finalized consumers invalid for ever.

**Cause.** To add a chain, a restore finds the settlement block after which its batches begin to count. That compared the batches with the chain's nodes, even if the chain was skipped.

**Cure.** For a skipped chain it asks only settlement, and begins below every batch that has a block above the anchor. As for any skipped chain, the core then asks the operator if two of them are rivals.
The error of a restore without `--skip` now names that flag.

**Test.** `TestRestoreAddsAChainThatItIsToldToSkip`.

**Cost.** Such a restore reads settlement back to the time of the chain's anchor, as one that is not skipped does. The chain's blocks still need their logs from somewhere.
