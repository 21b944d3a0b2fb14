# An op-node that was ahead of settlement's node never counted

**Who found it.** A model that was trying to break the cures of derived chains.

**How it showed.** With blocks of 0.25 s, nothing became cross-safe, and a rewind got no notice.

**The cause.** The cure of [credits from stalled nodes](credit-from-a-stalled-node.md) caused it. Only the last reply was kept, and its `current_l1` was never agreed yet.

**The cure.** Up to 64 earlier replies are kept, until the node reports less. The last that is not ahead counts.

**Tests.** `TestDerived_ARollupNodeThatIsAlwaysAheadOfSettlementsNodeCounts`.

**Cost.** None is known.
