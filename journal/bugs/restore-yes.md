# `restore --yes` voided a finalized block

**How it showed.** A block was finalized, and the cluster was lost. Its sequencer came back on an old disk, and posted a rival. Settlement's node had restarted too, and for now called an older block final.
`belay restore --yes` voided the finalized block, gave no warning, and exited 0.

**The cause.** [An earlier cure](a11-void-of-a-finalized-block.md) let `--yes` answer only for a block whose batch is not final. It took that from the finalized tag, which a node may take back.

**The cure.** After a restore `--yes` answers for no block, and the tag is no longer asked. A script names each block in `--void HASH`. A hash that is not among them is an error.
To wait until the tag rises was not taken: it rises while a node catches up, too.

**Its siblings.** `chains add` asked the same question in the same way before the confirmation, and has the same cure. `init` never went by the tag for this: it founds a cluster that has finalized nothing.
Both go by the tag to choose anchors. There a tag that lags gives only lower anchors, so that more is judged and less is trusted.

**Test.** `TestYesVoidsNoBlockThatMayHaveBeenFinalized`. It used to demand that `--yes` voids a block whose batch is not final.
