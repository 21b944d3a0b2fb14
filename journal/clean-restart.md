# A clean restart beside a dead voter

**The problem.** No voter [trusts its disk](returning-voter.md). So with one of three dead, a review found that even SIGTERM and a start of another stopped all service, halts included, until a person acted.
`belay status` advised nothing. A full disk led there too, as the voter exited.

| Option | Result |
|---|---|
| A mark of a clean stop on the disk | Not built. A copy of the disk has the mark too. |
| Take the dead voter's vote away | Not built. A record could then be acknowledged from one disk. |
| The stopping voter leaves a token with its peers, and any one vouches for it | The review's idea. Spin loses a write: the voter resumes through one peer, and a copy of its disk through the other. A repeated message could also hand a peer a token that it had spent. |
| **Each peer makes a ticket of its own, and most must be honored** | Chosen: `internal/raftlog/protocol/resume.go`. |

| Guard | Without it, Spin finds | and this test fails |
|---|---|---|
| A ticket is honored once | a lost write | `TestCleanRestartNeedsTheVeryDiskThatStopped` |
| Most tickets are needed | a lost write | `TestCleanRestartNeedsMostOfItsWitnesses` |
| A voter that has promised a bootstrap does not resume | a bootstrap beside a running member | |
| The barrier's mark starts again from a linearizable read | not modelled | `TestCleanRestartLowersNoMark` |

With two clean stops, two old or empty disks and a bootstrap, the rule holds in all 16,705,592 states. In the model only one of the voters stops cleanly.

## After a crash

Nothing can vouch for the disk but the operator. `belay recover` already took that word, but it needs an edited file, a takeover and a confirmation, and comes up halted.
`belay members skip` runs the ordinary bootstrap, with the dead voter counted as one whose disk is empty. The models cover that disk. They do not cover a skipped voter that still runs, which has a test.

## A full disk

The member runs on from memory, as it does with a slow disk, and its acknowledgements wait. Every half second it tries to write its whole log afresh, since the old file may end in half a record.
It gives the read barrier no mark meanwhile. Otherwise two full disks would keep checks valid while no halt could be agreed.
