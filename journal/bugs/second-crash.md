# With one voter dead, another's crash stops the service (open)

**Who found it.** Models that tested the agreed log.

**Cause.** The voter that crashed cannot tell its disk from an old one, and the third cannot admit it alone.

**Proof.** A has long been silent, and C runs throughout. In one world B crashes and restarts. In the other C is cut off for a moment, A returns, and A and B acknowledge a halt.
A then dies, and B restarts on its disk from before that moment. C and the new B see the same in both, however long they wait. The first demands service, and the second forbids it.
So a cure must keep A and B from serving without C, though they are a majority that never stopped.

**Two tries,** both in [`pledge.patch`](../experiments/pledge.patch). After 10 s of A's silence B pledges to take no message from A until C releases it. C then skips A by itself.

| Try | `TestAVoterThatCrashesBesideADeadOneIsServedAgain` | `TestARunningVoterCannotVouchForOneThatCrashed`, the second world |
|---|---|---|
| C vouches, and B is not bound (the patch without its line in `Receive`) | passes | B and C start without the halt. |
| B is bound | passes | A and B acknowledge nothing while C is away. |

The second only moves the stall, to a case with no crash at all. If B could vouch for C's absence in turn, C's pledge from B would be false again.

**One dies while another is rejoining.** A storm once lost its quorum so, beside a slow link. Its logs were not read again, but its steps stall the simulation too, and a skip ends that.
The proof covers this only until the voter is admitted. From then until it has its vote, two running members could vouch for each other. That was not built, as it takes the first skip that no operator gives.

**A disk that fills as another voter restarts.** The leader learns of it only by the entry that admits the new member. That entry also removes the old one, so a resume no longer helps.

## The other waits at a start

| Wait | The world that looks the same, and forbids a start |
|---|---|
| [A file lists a removed voter](a8-removed-voters.md). | A restore made it a voter again, it holds a halt, and the others' disks are from before. |
| Most voters have moved, and their old addresses are silent. | Their first processes are only cut off, and are a majority that would say valid after a halt. |
| [Histories have parted](a9-parted-histories.md). | The other history is the later, and holds a halt. |
