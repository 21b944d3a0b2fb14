# Should every skip need a takeover?

**The problem.** `belay members skip` starts two of three voters on the operator's word. If one of those is a snapshot, its original and the skipped voter may be a majority too. [Two such cases were left](bugs/second-crash.md#a-snapshot-that-went-on-after-a-skip), and each said valid after a halt:

1. There is no archive, and a firewall refuses connections for the skipped voter, so that it passes for dead. The original starts again later.
2. The original never stops. It and the skipped voter are cut off from the third, and the snapshot takes its address. With an archive they must be cut off from that too, or their later copy stops the skip.

The second had no test. `TestMember_NoHaltIsMissedWhileASnapshotsOriginalRunsBesideASkippedVoter` now shows it.

## A takeover for each skip

[The patch](experiments/takeover-for-each-skip.patch) treats a skip as a restore that loses nothing. The cluster serves at once, and acknowledges no halt until its takeover is final on settlement. Each story ran once, on the fake clock.

| Story | Without it | With it |
|---|---|---|
| Case 2, with a halt on the snapshot's side | The original says valid. | Right. The halt is acknowledged after 10.1 s, as the story finalizes the takeover at once. |
| Case 2, with a halt on the original's side, after the skip | Not run. Nothing tells the snapshot's side. | **The snapshot's side says valid,** and the takeover has stopped the side that had the halt. |
| No snapshot, and nobody posts a takeover | A halt is acknowledged at once. | None is acknowledged. |

So it cures one direction only. A takeover stops the old voters, and brings nothing back from them. While they reach no store, nothing can.
And each honest skip would go 15 minutes without an acknowledged halt on Ethereum, and need a funded account, in the middle of an outage. The flag that spares that wait is the same word that was false in both cases.

**It was not kept.** The old bug takes a snapshot that is started against the manual, at a live voter's address, in a partition that also hides the archive. The new one would take only a reboot beside a dead voter, and would leave half of the old.
An operator who cannot vouch for the disks has that design already, as `belay recover`.

## No skip without an archive

Case 1 needs no settlement. With no archive, a skip was already refused unless the dead voter's machine refused connections. But then that machine runs, and the operator can start the voter there, on an empty disk if need be.
So such a skip was of little use, and it was the one kind that no third party could check. It is deleted, with the probe that served it.

The archive must already have a copy of the log. Otherwise an operator would add a bucket to the running voters' files, and skip. The original's file would lack it, and it would never look there.

| Also cured by that | |
|---|---|
| Old disks on both running voters, and a skip, with no archive | They said valid until the skipped voter returned. An archive shows the loss, unless it was down. |
| Voters that a restore gave up, and that skip the restoring machine | They start only if they have an archive, in which the heir has normally noted that. |

**Cost.** With no archive, a reboot beside a voter that cannot be started takes `belay recover`, and its takeover. So it does if the bucket has been lost. A skip makes one more listing.

**Tests.** `TestMember_WithNoArchiveASnapshotIsNotRevivedBesideAVoterThatAFirewallShowsAsDead`, which was marked, and `TestMember_AnArchiveThatIsSetUpForASkipAllowsNone`.
The second also showed that a skip which failed gave the wrong reason. It read the log's problem after it had withdrawn the operator's word, and so advised a skip.

## The stalls beside it

| Stall | Why it stays |
|---|---|
| A dead pod's name no longer resolves. | With an archive a skip asks nothing of that address. With none, a name that is gone proves no more than silence: a pod that is deleted by force may still run. |
| `unagreed-tail` | The archive could show that a tail was never acknowledged, but only if the store was up. A halt is acknowledged while it is down, and then [the two histories](bugs/unagreed-tail.md) have the same bytes there too. |
| `A8-stale-list` | With no archive, [two worlds have the same bytes](bugs/snapshots-after-a-restore.md). A restore that brings a removed voter back now posts a takeover, but not if it has none to post, or was made by 12f1ce31. A sole voter with an archive could be excused as larger clusters are. That was only read, and left: one snapshot would then be enough for a wrong answer, after such a restore with another archive. |
| `C-abandon-after-restart` | An abandon undoes just the unposted blocks. Voters that have not read settlement since their start cannot tell which those are, and a posted one may be final. A void says which block is meant, and works. |
