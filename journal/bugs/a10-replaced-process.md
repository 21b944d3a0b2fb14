# A10: valid after a halt, when a paused voter had been started again elsewhere

**How it showed.** A paused voter was taken for dead, and started on another machine. The first process woke. It and a voter that had missed a halt made a majority for the read barrier.

**The cause.** The barrier counted replies by name. Two majorities always share a name, but here not a process, and so not a mark.

**The cure** has two parts. A reply gives its sender's raft ID, and counts only if the asker's snapshot has that ID for the voter. That alone leaves a window, as the asker may not yet have applied the new admission.
So a voter's mark is also never below the latest roster that it has applied. The new process counts only once it is promoted, and a quorum acknowledges that only after it has applied the admission.
Any majority has one of them, whose mark makes the asker catch up, and so drop the first process's reply.

**Tests.** The story `TestMember_AVoterThatWasStartedAgainElsewhereConfirmsNothingWhenItWakes`. `TestAProcessThatWasReplacedMakesNoMajorityWithAVoterThatLags`, in `internal/cluster`, is the window, and fails without either part.
`TestAVoterServesOnlyOnceEveryMajorityKnowsItsProcess` holds the real engine to what the second part rests on.

**Cost.** A reply uses a field that was empty. When a member joins, questions wait until their validator has applied that entry, as they do for any record.

## What a separate model's review found

Two of three voters were paused, and started at new addresses on copies of their folders. With the third they began a new history, and acknowledged a halt. The first processes woke, and said valid.
They heard the third voter, and ignored it, as a cluster with a leader gave way to nothing. Their streams could also take the place of their namesakes', and the third voter then left the later history to join them.

A bootstrap needs every voter's report. So a voter that hears of a running history which follows its own, and has its name among the voters, was started twice. It now stops. And no member leaves its history for one that it follows.
`TestAVoterThatWasStartedTwiceStopsWhenItHearsOfTheLaterHistory` and `TestAVoterDoesNotGoBackToAHistoryThatWakes` show each.

For the time until they hear it, see [A10-most-voters](a10-most-voters.md).
