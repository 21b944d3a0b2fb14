# The agreed log in the object store

## The problem

After a restore, or when every machine goes back, the cluster goes on from a stale log and guesses the rest. [Three wrong answers](what-no-system-can-do.md) came of that, and no rule cures them without a further input.
A cluster with an archive already has a store that outlives its machines.

## The review's trial

Each validator wrote a whole backup under its own name whenever a notice, a halt, the chains or finality changed. The three marked tests passed. It was not timed, and could not stay:

| The trial | Its fault | Now |
|---|---|---|
| A whole backup at each change | The cost grows with the state, and other changes were not copied. | A tail twice a second. A whole log only once the tails are as large, so at most half of all bytes, or after 1,200 tails. |
| Every read waited for the copy | Notices, halts and starts stopped with the store. | Only the telling of a notice and an operator's reply wait, until 80 ms after the change. They do not if the last write failed or took longer. |
| One object for each validator's name | A drill wrote over the real copy, and had the higher notice base. | A folder for each restore and history. |
| Plain text | The bucket's readers got the index's key and added chains' URLs, and its writers could forge a log. | AES-GCM, under a key derived from the cluster's, bound to the object's name. |
| A setting of its own, off by default | | On whenever there is an archive. |

## Choices

**Every voter writes.** The leader alone would need a third of the requests. But followers would have to learn when its write was done, a failover would leave a hole, and a leader that cannot reach the store would copy nothing.
Objects are named by their indexes, so one voter's tail continues another's, and stands in for one that is damaged.

**Tails do not wait for a whole log,** except [briefly at a start](#the-first-whole-log-goes-before-the-first-tail). The first design gave each writer a series that began with one. A large state would then have held the copy up for as long as its upload took.

**The count of notices is an object's name.** A validator that starts has not read its log, so it has no key. One listing gives the count. It is the one thing that is neither secret nor authenticated:
a false count makes the numbers leap at a restart, which gives cursors an error and never a gap. Only sealed notices are counted, or an ordinary crash could make them leap. So the write cannot overlap the seal's round.

**A drill cannot be told from a real restore by the logs.** In both, a new history follows an old one that goes on writing. In a drill the old one is real, and after a takeover the new one is.
So each restore notes where the other copies ended when it took over. A copy that has grown since is a rival, unless it has read its takeover, and the operator chooses. So is a backup that has more than the store ever had of its cluster:
the first version missed that, and an existing story of a drill then restored the drill's log. For the same reason no cluster deletes another restore's objects.

**A restore fails while the store is down,** unless it is given `--copy none`. To go on from the backup would gain nothing, as the confirmation needs the store, and would silently give up the later copy.

**The backup's links are facts only if the store's copy was taken, and had no rival.** No restore is confirmed before the store has it, so the store then shows that none came between.
A disk that is later than the store does not qualify: a digest at its end may never have been agreed.

## What it costs

`cascades.yaml` ran once each way, on three cores of a busy machine. Neither run had a violation.

| | Cascade p50 | Worst | All validators' cores |
|---|---|---|---|
| No archive | 1,097 ms | 1,116 ms | 1.26 |
| A store that takes 30 ms | 1,138 ms | 1,171 ms | 1.22 |

So a subscriber's notice is later by about one write. A tail had 3.7 kB on average.

A run with 120 chains did not fit those cores: the simulator took 2.2 of them, the validators fell behind, and it failed. Its tails had 22 kB on average, and 209 kB at most. That load, and a large state, are still to be measured.

## What it does not do

- A start gave the store one second. [It now waits](#a-start-waits-for-the-store).
- A restore compares only the disks of voters that are running.
- With no backup and no disk, nobody has the key.
- A cluster that is cloned from the voters' disks, with no restore, looks like their restart. Its copy would be taken for the later.
- `relink.go`, `reprieve.go` and `redigest.go` stay, as a store is optional.

## A series with only an empty tail

A writer's first tail has no entries, and its whole log follows. A restore passed over a series that had nothing else, on the guess that its
writer had died before it agreed anything. But a halt just after a start is in the whole log alone. With that object missing, the restore
took the copy from before the start, and lost the halt with no word. `TestRestoreOffersTheCopyBeforeOneThatCannotBeRead` met this once, when its halt came before the first tail.

The guess is deleted. Any series without a sound whole log now makes the restore ask for a name.

## The first whole log goes before the first tail

That left a moment at every start in which the store had a tail and no whole log. A restore or a takeover that read the store just then was refused, and
told that the copy was damaged. If the voters died just then, every later restore was refused until it was given `--copy`. The refusal lost nothing itself, but it pointed to `--copy none`, which can.
`TestRestore_AClusterThatWasTakenOverIsNoRivalThoughItWroteLast` met this once, and `TestARestoreFindsASoundCopyAtEachStepOfAStart` meets it every time.

| Option | Result |
|---|---|
| The restore waits, and looks again. | Not built: it does nothing for voters that have died. |
| A history's tails always wait for its whole log. | Not built: a store that refuses large objects would then get nothing, and a restore would take the earlier copy with no word. |
| They wait for up to 5 s, which is what one write may take. | Kept. |

The reply to a halt just after a start now waits its 80 ms for the whole log, which holds the halt. It used to wait for the empty tail, which does not.
If every disk is lost while that first whole log is being written, and within those 5 s, a restore takes the copy from before the start. A slow write of any tail costs the same.

## A notice waits for the store

A notice used to wait for at most 80 ms, so [a slow store lost notices](bugs/slow-copy.md) that had been told. Now a notice, and the reply to any act, waits as a halt's reply did: until a restore could read it, or the store is down.

| Choice | Taken | Not taken |
|---|---|---|
| A write is under way | A second tail begins at once, and overlaps it. | To wait for it. That was an earlier try, which took 7.2 s with writes of 4 s. |
| A reader | It asks the voters whether they have stored the entry. | It told at once, as it writes nothing. Its own tails would have no signature, so a restore would ask about them. |
| Where the wait is | At the notice's telling. One goroutine waits for all subscribers. | To hold back the seal: every check would then wait for the store. |
| A store that is down | The notice is told. | To wait: an outage of the store would stop every notice. |

Three voters ran as processes on three cores, with a gateway that delayed each write. The time is from a call of `admin_voidBlock` until another voter gave the notice.
Each cell has the medians of three runs of 12 notices, and then the worst notice. The first two columns ran alternately.

| A write takes | 12f1ce31 | First version | As it is |
|---|---|---|---|
| no delay | 8 to 12 ms; 86 | 9 to 11 ms; 769 | 11 to 12 ms; 205 |
| 30 ms | 38 to 41 ms; 83 | 39 to 41 ms; 773 | 41 to 43 ms; 164 |
| 300 ms | 4 to 5 ms, unsaved; 84 | 308 to 310 ms; 965 | 310 to 313 ms; 552 |

Where the first version's worst times were traced, the gateway had failed a write. The notice then waited for the next tail and the next audit, each of which came twice a second. Whoever waits now hurries both.
It was not timed under load. The first notice after a start of every voter also waits for the whole log.

A test found that the first version took two writes if the history's first tail was the one under way. An overlapping tail may now follow the whole log.

## A voter whose own writes fail asks the others

Each voter decided alone that the store was down. One whose writes were refused then told notices and acknowledged halts, while the others' writes were still under way. [A second model lost a notice so](breaking-last-copies.md), in 4 of 4 runs.

It now asks the other voters, as a reader does, and the store is down only if most say so, and none that is heard is still writing. The first version needed no majority, and a second model had a voter that was cut off from both the store and its peers tell a notice. A voter that sends heartbeats and gives no answer counts as still writing. One of 12f1ce31 cannot be asked, and counts as down.
To list the store instead would need no peer. But a voter with a bad route cannot list either, and a listing does not say that another's write is about to end.

**The cost.** While the store is down, each notice and act takes one more round trip among the voters, and 500 ms if one of them is paused or cut off.

**Tests.** `TestRestoreHasANoticeThatWasToldByAVoterWhoseOwnWritesFail`, `TestRestoreHasAHaltThatWasAcknowledgedByAVoterWhoseOwnWritesFail`.

## A start waits for the store

Snapshots of every voter's machine look just like a restart, and only the store can tell. A start gave it 5 s, and then served without a halt that the store had. It now waits until the store answers.
A model that reviewed the known issues had tried that, and kept the 5 s for each try. A store whose listing takes 12 s would then never let a cluster start, so only the first small read has a limit.

A restored cluster and a drill do not wait. The first decides nothing until its confirmation, which waits for the store.

**The cost.** While the store is down, a cluster that has stopped altogether stays so, and so does a lone validator that restarts. An operator can take `archive` out of the files.

**Tests.** `TestDisk_SnapshotsOfTheVotersMachinesWaitForAnArchiveThatIsDown`, and `test/stories/restore_slow_store_test.go`.
