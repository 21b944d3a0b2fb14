# Finality stopped if a node's finalized tag was above its head

**Who found it.** A model that was comparing Belay with other projects' public bug reports.

**How it showed.** Nothing was finalized, and the status said nothing.

**The cause.** Only the latest tag was kept, and the node's branch never had that block.

**The cure.** A tag is kept until the head reaches it. The first story of this passed without a cure, as the fake node lowered its tag to its head.

**Tests.** `TestSettlement_FinalityThatIsAheadOfTheHeadCounts`.

**Cost.** None is known.
