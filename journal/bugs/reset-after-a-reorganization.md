# A node's reset felled safe blocks after a reorganization

**Who found it.** A model that was trying to break the cures of derived chains.

**How it showed.** Settlement replaced an empty block. A node with only tags was then reset, and a safe block's consumer fell.

**The cause.** The cure of [credits from stalled nodes](credit-from-a-stalled-node.md) caused it. Such a chain is posted only once it is final, so any reorganization lowered its safe head by a finality delay.

**The cure.** A node can deny a block that has been safe only if it shows that it has read the reorganization.

**Tests.** `TestDerived_AResetUndoesNoSafeBlockAfterAReorganization`.

**Cost.** With only tags, such a block falls only by a rival, by `unsent` or by a void.
