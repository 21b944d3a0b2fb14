# A slow node got no forkchoice

**Who found it.** A model that was trying to break [the cure of stale orders](agent-stale-order.md).

**How it showed.** With 550 ms for each call, the sequencer got HTTP 503 for every forkchoice, and no block was replaced.

**The cause.** Any look of over half a second was taken for a pause of the agent's.

**The cure.** A repeated look may take half a second more than the one before, up to 1.5 s.

**Tests.** `TestASteadilySlowNodeIsNotTakenForAPause`.

**Cost.** Two pauses in a row can leave a look 1.5 s old. A node that is slower still stops its chain, as the agent cannot know where its head is.
