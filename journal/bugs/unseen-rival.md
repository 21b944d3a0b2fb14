# A block stayed cross-safe after its chain had left it and returned

**Who found it.** The simulation, once its judge no longer excused it.

**How it showed.** A derived chain replaced a safe block and built it again, while no validator watched. Checks still said cross-safe.

**The cause.** Only a rival un-posts a block. A lower safe head showed nothing, since a node that resets gives one too.

**The cure.** It still undoes nothing, but it is a doubt. A cross-safe answer needs `agree` nodes to call the block safe, in replies from after the last break in the watch of the chain.

**It came back.** The first cure took only a gap in the replies for a break. The simulation had the nodes freeze instead, and a check used a safe head from before their thaw. A freeze is now a break too.

**Tests.** `TestASafeHeadFromBeforeAThawVouchesForNothing`, and `TestDerived_ABlockThatHasCeasedToBeSafeUnseenIsNotCrossSafe`. The marked test had demanded that the level falls, which would be false after a reset. `TestDerived_AResetOrARestartUndoesNothing` now expects retry during the reset.

**Cost.** While the nodes derive again after a reset, the blocks that they have yet to reach get retry, and so do their dependents.
