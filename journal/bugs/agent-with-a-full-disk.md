# With a full disk, the agent let an invalid block be posted

**Who found it.** A model that was testing the agent.

**How it showed.** Nothing was withheld or stopped, and after a minute the batcher got the block. If the disk filled in mid-rebuild, the agent undid each later stop of the sequencer by an operator.

**The cause.** The plan changed only once it was saved, so no step was begun or counted as done.

**The cure.** The plan changes in memory, and a save that fails is a trouble, and is tried again at each pass. A finished plan that cannot be saved is deleted. To withhold before saving would have left a block that the batcher already has.

**Tests.** `TestADiskThatFailsStopsNoRebuild` and `TestADiskThatFailsStartsNothingTwice`.

**Cost.** An agent that crashes in mid-rebuild while its disk fails goes on from its last saved plan. It leaves stopped whatever that does not name.
