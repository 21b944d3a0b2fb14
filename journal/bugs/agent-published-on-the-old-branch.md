# The agent passed on blocks of the branch that it had just left

**Who found it.** A model that was trying to break [the cure of late calls](agent-abandoned-forkchoice.md).

**How it showed.** Behind `engine.listen`, with no `rollup_node`, the agent replaced a block while the next was being built on it. It passed that one on, which brought the invalid block back, 45 times of 45.

**The cause.** Nothing asked whether a built block's parent was still on the branch, and a fresh token may undo any head.

**The cure.** A fetched block is refused, at `engine_getPayload` and at its forkchoice, once its parent has left the branch. To refuse every descendant of a replaced block was weighed and dropped: derivation must be able to bring a posted one back.

**Tests.** `TestABlockThatWasBegunOnAReplacedOneIsNotPublished`.

**Cost.** Two more reads of a header for each block.
