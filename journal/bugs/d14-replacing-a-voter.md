# D14: a replacement that stopped halfway

**How it showed.** `members replace OLD NEW`, given to OLD, said "refused", and left two voters. If it was interrupted, `members add NEW` seemed to finish it, and the dead voter was never revoked.

**Cause.** OLD made itself a reader, which can add no voter. The revocation came last, and nothing showed that it was owed. Every error was called a refusal.

**Cure.** OLD refuses before it changes anything. A dead voter is revoked before its successor is added, and no voter is added while a former one is stopped and not revoked. The same command finishes a replacement.
An error after a change says how far it got, and is no longer a refusal.

**Tests.** `TestMember_AVoterThatIsAskedToReplaceItselfLeavesThreeVoters`, `TestMember_ADeadVoterIsShutOutThoughItsReplacementFailsHalfway`, `TestMember_AReplacementCannotBeFinishedWithoutShuttingOutTheDeadVoter`.

**Cost.** A dead voter's successor votes 3 s later. A former voter that goes on as a reader must be running, or removed, when a voter is added.

## What a separate model's review found

Since the same command finishes a replacement, `members replace` took any former voter's name, even one replaced long ago. It then added a fourth voter, and reported success.
Now it finishes one only while the number of voters is even, and otherwise refuses. `TestMember_AVoterThatWasReplacedCannotBeReplacedAgain` shows it.
In a cluster that had an even number to begin with, `members add` finishes it instead.

If the answer was lost, and the work had all been done, the same command was refused, and exited 1. It now succeeds and changes nothing, if NEW votes, OLD is a former voter, and no former voter is stopped and not shut out. `TestMember_AReplacementThatIsDoneSucceedsAgain` shows it.

## Tests that were replaced

The simulation's operator removes a running voter, and then stops it. It already did as a refused removal told it, "remove X first". It now does the same when an addition is refused. The judge is unchanged.
