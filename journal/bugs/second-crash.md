# With one voter dead, another's crash stopped the service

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

## The cure for a crash: a note in memory

The proof above overlooks that a machine's memory outlasts a process, and that no copy of a disk has it. So a voter notes its raft ID, term, vote and the end of its log in `/dev/shm`, bound to the boot ID, before any message leaves. A trial measured 3.5 µs for that.
The next process runs the same member if its disk has exactly that log, and a running voter still counts the member. The log is written anew before anything is acknowledged, so entries that were never synced do no harm.

The trial's first version failed twice. It revived a voter that had been removed (seed 1091), and it died under a limit on files' size. With both mended, halts were acknowledged 0.31 to 0.63 s after each of 60 starts beside a dead voter, against none in 60 s without it.
A voter that can keep its vote now does so even beside a leader, after a clean stop too. That cures the disk that fills as another voter restarts.

`spec/returning_voter.pml` has the rule. Without the comparison of the logs it loses a write, and with a note that outlasts a promise a bootstrap is not alone.
`TestMember_AVoterThatCrashesBesideADeadOneServesAgainButOnlyOnItsOwnDisk` plays it on real processes, with old and empty disks. In one run of 200 crashes no halt was lost, and one was acknowledged 0.30 to 0.68 s after each start on the voter's own disk. The whole simulation keeps no notes, so all its crashes are reboots.

A second model then [revived a member whose voter had gone on in another folder](../breaking-halts-and-crashes.md). So the voter's memory must also name no history that the log lacks.

### Under load

[A story](../experiments/crashes-under-load.patch) killed one of two voters 200 times, with the third dead, on real processes and a busy machine. A chain had 1,000 logs a second, and eight callers sent about 33,000 checks a second.
Each round had a rollback and a halt before the kill. In 40 the voter first started on an old log, and in 20 on an empty one. It never served on those.

| | No archive | An archive |
|---|---|---|
| Halts kept | 400 of 400 | 400 of 400 |
| Notices kept, each as it was told | 201 of 201 | 201 of 201 |
| Answers, of which during a halt | 24.0 million, 19.0 | 26.5 million, 21.4 |
| Wrong answers | 0 | 0 |
| From the start to an acknowledged halt: least, median, most | 0.29, 0.49, 1.36 s | 0.32, 0.72, 3.32 s |

An answer counted as wrong if it was valid during a halt, valid for a forged or rolled-back log, or invalid for a sound one. The slower starts with an archive were not traced. One of its listings has every tail of the log's copy.

### A snapshot that went on after a skip

C is cut off, and B crashes. A snapshot of B's machine starts, the operator skips C, and it and A acknowledge a halt. B's first machine then starts again, and reaches only C, which still counts its member. They said valid.
A clean stop had the same fault, in 12f1ce31 too, if only C gave a ticket and the snapshot was from before the stop.

| The snapshot | Cure |
|---|---|
| is at another address | The bootstrap waited until *most* former addresses refused connections. But one process that runs can vouch for the others' return. It now waits for all of them, the skipped voter's too. |
| is at the same address, and there is an archive | A bootstrap that skips a voter first notes that in the archive. A voter that hears no majority of other voters looks for that note, or a later history, before it runs its member again. |

The first version looked only for the later history's copy. A second model had the store refuse writes, so that the halt was acknowledged with no copy, and got valid in 2 of 2 runs.

`spec/skipped_voter.pml` holds with that look in 133,517 states, and with three bootstraps in 2,199,921. It loses a write without it.

**The cost.** A voter that restarts beside a dead one waits for three listings, and for as long as the store is down. A skip waits until the store takes a write.
If a skip is noted and then never takes effect, a later restart beside a dead voter needs another skip.

**With no archive it needed another cure.** Take three histories, in each of which a voter always has the same address:

1. A dies. B crashes or stops, and starts again an hour later beside C. They must serve, with no operator.
2. C dies, and B reboots. The operator skips C. A and B must serve, and acknowledge a halt.
3. A and C are cut off from each other. B crashes, and its snapshot starts where it reaches only A. The operator skips C, and halts. Within that hour the snapshot stops, and B starts where it reaches only C.

In 3, A and the snapshot read the same bytes as in 2: a snapshot and a reboot both have the disk and no note. B and C read the same as in 1. Nothing is written that both pairs can read, since Belay posts nothing on settlement.
So a program that serves in 1 and 2 says valid after the halt in 3. If B never crashes, and two machines have its address, not even an archive helps: B and C need no store to answer.

| Way out | Why not |
|---|---|
| Give up 2: delete `skip` | `belay recover` remains, and its takeover does stop B and C. But that takes 15 minutes, or `--voters-stopped`, which is the same word of the operator's that was false here. |
| Give up part of 1: C vouches for only so long after it last heard B, and a skip waits that long | It is sound while no two machines have one address. But any one limit is either too short for a restart, or too long for a skip that is to end an outage. |
| Note the machine's identity on the disk | A container has none that lasts, and a clone of a virtual machine may keep it. |

**The cure gives up part of 2.** The argument above overlooked one input: in 2 the process of C has ended, and in 3 it runs. A machine shows the first by refusing a connection.
So with no archive, `skip` is refused unless each skipped voter's address refuses. A voter that has restarted vouches for nobody, so B then finds no partner.

**Its cost.** With no archive, a voter whose machine is off cannot be skipped. That takes `belay recover`, and its takeover on settlement. So does one behind a proxy that takes connections.

**What is left** stays under cloned-machines. Each has two histories with the same inputs:

| One history | The other |
|---|---|
| C's process has ended, and its machine refuses. | C runs behind a firewall that refuses. `TestMember_WithNoArchiveASnapshotIsNotRevivedBesideAVoterThatAFirewallShowsAsDead` is marked for it. |
| A is dead, and B and C serve. They ask no store. | A and a snapshot of B have skipped C, while B runs at the same address. This has no test. |

Only settlement reaches both pairs, so one cure is left for both: every skip would need a takeover, as a restore does. [That was tried since](../skips-and-takeovers.md). The first is cured, as a skip now needs an archive.

**Tests.** `TestMember_WithNoArchiveAVoterThatWentOnFromASnapshotIsNotRevivedOnItsFirstMachine`, which was marked, `TestMember_AVoterThatWentOnFromASnapshotIsNotRevivedOnItsFirstMachine`, `TestMember_AVoterThatWentOnFromASnapshotDoesNotResumeOnItsFirstMachine`, `TestNoVoterIsSkippedThatCouldReviveAProcessAtAFormerAddress`.

### A reboot

A reboot still waits. One way out was weighed and not built: the two voters agree that every record needs both, and the survivor of that pair claims an object in the archive with `If-None-Match`. A pair's fault would then stall while the store is down.

## The other waits at a start

| Wait | The world that looks the same, and forbids a start |
|---|---|
| [A file lists a removed voter](a8-removed-voters.md). | A restore made it a voter again, it holds a halt, and the others' disks are from before. |
| Most voters have moved, and their old addresses are silent. | Their first processes are only cut off, and are a majority that would say valid after a halt. |
| [Histories have parted](a9-parted-histories.md). | The other history is the later, and holds a halt. |
