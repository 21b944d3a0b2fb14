# A story lost its own batch

**How it showed.** `TestNode_AValidatorThatRestartsKnowsWhenTheNodesLastMoved` failed once in CI, before its first restart: a posted log stayed at retry `below-level` for a minute.

**The cause** was in the test's chain, and not in Belay. `Chain.Add` read the head, built on it, and then set it, in three steps.
The story adds a block with a batch just as another goroutine adds an empty one. Both could build on the same parent, and the empty one then replaced the batch.
Thirty stories have such a goroutine.

**The cure.** `Add` and `Move` exclude each other. `TestBlocksThatAreAddedAtOnceReplaceNone` fails without that.

The story also slept for a second, and took it that the validator had written its note by then. It now waits for the note. No assertion changed.
