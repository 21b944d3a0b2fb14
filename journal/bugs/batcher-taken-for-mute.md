# A standby that was held up left its node on the invalid block

**Who found it.** `make rebuild-faults`, in the round that pauses the standby's agent before it stops the batcher. No release had it.

**How it showed.** The chain went on, and the standby's node did not. Its agent said that the batcher does not show whether it runs.

**The cause.** The agent tests a batcher by stopping it twice, and then flushing it. The standby woke after the rebuild, and the leader's agent started the batcher between those calls. So all three were accepted, and the standby gave the order up for good.

**The cure.** What those calls show counts only if the agent can then change the record. No other agent has started the batcher in that case.

**Test.** `TestAStandbyTakesNoBatcherThatOthersStartForOneThatShowsNothing`.
