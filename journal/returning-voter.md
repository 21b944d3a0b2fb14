# A voter that comes back

*This was written for the embedded etcd, and names its tests as of 7a20970. The rule [is the same on raft](raft.md). A seat is now called a voter, and a refounding a bootstrap.*

**The problem.** Two of three voters hold a write, and stop. One returns with an old disk, beside the third. Stock etcd elects a leader
and serves without the write: `TestWithoutTheGuardAnOldDiskLosesAnAcknowledgedWrite` shows it. An old disk looks like a normal restart.

**The rule.** No disk is trusted. If a quorum exists, a returning voter rejoins as a new member in a new folder. Otherwise all seats stop and report, and the best
log refounds the cluster. Nothing is served until a majority of the seats vote again.

| Guard | Without it, Spin finds | and this test fails |
|---|---|---|
| Never restart on an existing folder | a lost write | (the test above) |
| Refound only when all seats have reported | a lost write | `TestWriteHeldByTwoSurvivesAnOldDisk` |
| Commit the whole log first | a lost write | `TestRefoundingKeepsEntriesAboveTheKnownCommit` |
| Every seat promises the new term | a lost write | `TestAbandonedRefoundingCannotWinLater` |
| Keep the old folder until promoted | a lost write | `TestCrashWhileRejoining` |
| Serve only once a majority vote | a write on one disk | `TestRefoundedVoterServesNothingAlone` |
| Name the member to be replaced | not modelled | `TestDelayedAdmissionRemovesNobody` |
| Audit the database | not modelled | `TestWrongDisks` |
| Check its pages before bbolt follows them | not modelled | `TestOneDamagedByteInTheDatabase` (hangs) |
| A log that cannot be opened is not lost | not modelled | `TestALogOutOfReachIsNotTakenForLost` |

Each guard below the first was taken out of the code once, to see its test fail.

`make model` checks [the model](../spec/returning_voter.pml): three seats, crashes between any two steps, one write, three refoundings and two
wrong disks. The whole rule holds in all 52,613,237 states. With the six guards' runs it takes 3 min 22 s. A search with four wrong disks was stopped unfinished.
`make test` takes 60 s over smaller bounds: two refoundings with one wrong disk (2,205,452 states), one with two (632,795), and the same six runs.
Neither smaller bound is enough to need the promise.

## Choices

- **Founding is refounding from an empty log,** and needs every seat's mark. A restored copy of a marked folder is then just another old disk.
- **Belay writes a new member's first log itself.** etcd's own join asks every member for its version; by its timeouts, a paused one would cost over 15 s.
- **The leader makes all changes of members, one at a time.** Raft silently drops a second one.
- **Recovery is a backup and a restore** of the survivor's log, so there is one way to start over, with a higher epoch and a halt.

## Measured

A killed voter answers a linearizable read 86 to 102 ms after its process starts (medians of eight runs of 30; worst 211 ms; a short log).

`go test ./internal/raftlog -run KillsAndWrongDisks -rounds 150 -seed N` runs real processes under load. Each round lets one voter lag, kills
any number, gives a minority old, empty or damaged disks, and often kills one again while it returns.

| Version | Rounds, with 3 and with 5 voters | Acknowledged writes | Lost | Slowest return |
|---|---|---|---|---|
| First (seeds 11, 12) | 600 | 60,617 | 0 | 3.7 s |
| Second (seeds 21, 22) | 450, and one run that stopped | 48,334 | 0 | 3.7 s |
| Third (seeds 22, 31, 32) | 750 | 69,056 | 0 | 3.8 s |
| Fourth (seeds 22, 41) | 450, and one run that stopped | 52,846 | 0 | 3.6 s |
| Fifth (seeds 7, 22, 41) | 900 | 97,482 | 0 | 3.8 s |
| Sixth, with no wait before the campaign (seeds 22, 41) | 600 | 61,638 | 0 | 3.7 s |
| Seventh, with pages checked (seeds 22, 41) | 600 | 66,309 | 0 | 3.6 s |

In the second version's stopped run, a refounding voter died of a runtime fault. The head of its trace was not kept, and the same seed passed
twice afterwards, so the cause is inferred. etcd's database has no checksums. Belay's values have their own, and we had guessed that checking those was enough.
Changing one byte of the database, 4 of 974 got past that audit and crashed etcd; changing one in a page's header, 30 of 136 stopped the voter.
Now etcd's bookkeeping is audited too, and a refounder first copies the database into a new file: 0 of 157 for page headers. For any byte, 1 of 1,214
crashed, by the unrelated race in [engine.md](engine.md).

In the fourth version's, that copy faulted again and again, on a database that had passed the audit. The audit left the values of
removed members unread, so a damaged length there fits both stops. It reads them now.
Two further runs were void, because test processes side by side took each other's ports. Each now has its own address.

The fifth version's runs were clean, and we might have called that the cause. But a run damages few databases that then refound. Damaging
one byte at a time, and only auditing, the audit itself failed within seconds: once the runtime ended the process for a wild pointer, and in
three runs of three it never returned, looping in bbolt's cursor. bbolt trusts its offsets, and neither failure can be recovered from.
Now Belay checks the shape of every page first, in safe code. Of 45,000 such databases (`-run OneDamagedByte -rounds 150`, seeds 1 to 3) none crashed or hung.
The 1,078 that passed the audit were all copied without losing a write. The two stops fit this, but their disks are gone, so that stays an inference.

## The price, and the limits

- With one of three voters down, restarting a second stops the cluster until all three are back.
- While two of five voters are rejoining, etcd has three voters, so a write may be on only two disks. That keeps the promises: a quorum
  counts only voters that have finished rejoining, and the write survives on either disk (`TestWriteHeldByTwoOfFiveSurvivesOnEither`).
  Admitting one at a time would keep three copies, but a voter that died while rejoining would then keep every other out.
- etcd lets a lagging follower apply committed entries while it writes them to its log. Stopped in between, its database can be ahead of its log,
  which looks like damage. A quorum of others hold all that it did, so a write is lost only if those disks are lost too. No run has shown this.
- Promises live on the disks. If every disk goes back to before one, and then a copy of that abandoned refounding returns, it can win.
- If every other voter's disk goes back to before a seat was added, and that voter is down, they don't wait for it.
- A log that is damaged anywhere counts as none. Damage that leaves etcd's bookkeeping well-formed can still crash a refounder; empty its folder.
- A machine snapshot resumed with its process running is not guarded against, and these tests do not cut the power.
