# An error was told of the wrong low heads

**Who found it.** A model that was [trying to break](../breaking-safe-heads-and-errors.md) the rule that [one validator's error makes a low head a doubt](quick-restart-was-a-rollback.md#an-error-that-only-one-validator-gets), with three voters as real processes.

**How it showed.** Each was seen twice.

- A chain rewound, and all three saw it come down with no break. 2 s later, one of them got errors for 1.5 s. No notice came in 20 s. 87178bba gave it after 10 s.
- A node restarted two blocks low, and one validator got an error. It regained one block after 1 s, and the other 13 s later. That block's consumer was undone, as at 87178bba.

**The cause.** A low head begins afresh when its node rises, or goes unwatched. It then took an error if the last one was newer than the node's head. That is so after any later error, and not so after a rise.

**The cure.** A reading keeps the heights that the node may have been above before an error, and has not been above since. No message has changed.

**What is left.** A validator that goes on getting errors tells of none, and a voter of 12f1ce31 or 87178bba does not listen. The consumer fell in each of those three runs. So the promise holds only if every validator had an error.

**Test.** `TestALowHeadThatBeginsAfreshHasOnlyTheErrorsThatItCameWith` fails without it, in both ways.
