# A voter that comes back

**The problem.** Two of three voters hold a write, and stop. One returns with an old disk, beside the third. Plain Raft elects a leader
and serves without the write. An old disk looks like a normal restart.

**The rule.** No disk is trusted. If a quorum exists, a returning voter rejoins as a new raft member. Otherwise all voters stop and report, and the best
log *bootstraps* the cluster. The code is `rejoin.go` and `bootstrap.go` in `internal/raftlog/protocol`, and the tests below are beside it unless a package is named.

| Guard | Without it, Spin finds | and this test fails |
|---|---|---|
| Never restart a member from its disk | a lost write | (there is no such code to switch on) |
| Bootstrap only when all voters have reported | a lost write | `TestWriteHeldByTwoSurvivesAnOldDisk` |
| Those of the configuration too | a lost write | `TestAVoterOnADiskFromWhenItWasAloneWaitsForThoseOfItsConfiguration` |
| Grant no claim before they have | needs four voters, and the model has three | `TestNoClaimIsGrantedBeforeTheVotersOfTheConfigurationHaveReported` |
| Even those that the disk takes for removed | a lost write | `TestAVoterWhoseRemovalWasLostIsWaitedFor` |
| Commit the whole log first | a lost write | |
| Every voter promises the new term | a lost write | `TestAnAbandonedBootstrapCannotWinLater` |
| Keep the old log until the new one holds all | a lost write | `TestARejoiningVoterKeepsItsOldLogUntilTheNewOneHoldsAll` |
| Serve only once a majority vote | a write on one disk | `TestABootstrappedVoterServesNothingAlone` |
| And once they hold the entry that says so | not modelled | `TestAReaderOutlivesTheLossOfAnEntryThatHoldsNoRecord` |
| Name the member to be replaced | not modelled | `TestADelayedJoinRemovesNobody` |
| A log that cannot be opened is not lost | not modelled | `TestALogOutOfReachIsNotTakenForLost` |
| A mark belongs to one generation | a stale answer, and a voter that none can reach | `TestAReaderOfAnEarlierGenerationConfirmsNothing`, in `internal/cluster` |
| A mark starts from the voter's admission | a stale answer | `TestARestartedVoterRecoversItsMarkBeforeItCounts`, likewise |

Founding is a bootstrap from an empty log, and needs every voter's mark, so a copy of a marked folder is just another old disk. Recovery is a backup and a restore of the survivor's log.

**The price.** With one of three voters down, restarting a second stops the cluster until all three are back.

## A disk from before the voters changed

An independent audit grew a cluster from one voter to three, and restarted the first on its earlier disk. It bootstrapped alone, and a halt was lost. We had trusted
no disk for the log, but had trusted it for *who must report*. This entry used to list a milder form of that as a limit.

Only the configuration is not on that disk. So a voter now neither claims nor grants a bootstrap until everyone whom its configuration names has reported. If one of them knows a later list, all take that.

## A name that was removed

The 5 s below proved to lose a halt, and [a bootstrap now waits for ever](bugs/a8-removed-voters.md).

A configuration may also be stale, and name a voter that is gone for good. The log therefore remembers who was removed. But on
an old disk, a voter that was removed and later added again looks exactly like one that is gone.

| For a removed name that the configuration lists | Loses |
|---|---|
| Wait for ever | The 15 s of a rejoin. After a removal, the next full restart hangs until someone edits the files. |
| Never wait | A write, whenever that voter was added again and the others' disks are from in between. |
| Wait 5 s (built first) | That write, if the voter is also silent for those 5 s. |
| **Also never let the name vote again** (chosen) | No promise. But a machine that is to vote again needs a new name and certificate, after `belay recover` too. |

We first kept the convenience, and listed the hole as a limit. A review rightly called that a choice, and so a breach. `belay members add`, `restore` and `recover` now refuse the name. Without that refusal Spin loses a write.

The 5 s stay, for one case that no refusal reaches. A voter is removed, and a backup from before that is restored with it as a voter. Nothing that the restore can read says that it was removed. Now take two worlds. In one there was no restore, the
voter is gone, and the files are stale: the others must start without it. In the other they have come back on the folders that the restore replaced: they must wait for it. Their disks and files are the same in both. So they wait as long as the first
world allows (`TestAVoterWhoseRemovalWasLostIsWaitedFor`).

## A member that missed every change

In simulated seed 1736064 a reader was cut off for 5 s. Meanwhile the only voter got a second, and was itself removed and stopped. The reader then heard the new voter, but took it for a reader, and no reader
is believed about who the voters are. It stayed out until a restart with a new file. A voter that misses enough changes ends the same way.

| Option | |
|---|---|
| Believe any member, once no known voter is heard | Not built. A reader's stolen key could then take over a voter that is cut off. |
| Read `voters` from the file again while running | Not built. Recovery would wait for an operator. |
| **Refuse the removal that would strand it** | The membership keeps the last list that every member was heard to know. The last of those voters stays until the silent member is back, or is removed. |

## A reader that is ahead

If every voter comes back on an old disk, the new log is shorter than what a running reader has applied. The read barrier compared the two by index. So the reader
took itself to be up to date after a new halt, or raised the voters' marks to an index that they could never reach.

Each bootstrap now writes a random *generation* in the log, and a mark counts only within one. That showed a simpler way to start a mark too: the entry that admits a voter is later than all that
it was ever told. The linearizable read that used to restore the mark is gone. The reader itself exits once it sees the new log, and starts afresh.

The same reader could exit with nothing lost. The promotion that ended a bootstrap was committed by one disk alone, and readers served from then on. The end is now an entry of its own.

## A disk that turns up again

The clock below has since given way to [histories with names](bugs/a9-parted-histories.md).

The voters go on from older disks, and acknowledge a halt. Then one gets back a disk from the time that was lost. The two logs have parted, and nothing on any disk says which is the later.
The one with more bootstraps won, or else the luckier. A bootstrap's term is now at least a reading of the wall clock, so the later log wins unless that clock was wrong by more than the time between them.
No rule without a clock can do it. Nothing else rests on this: the other tests run with clocks that give no reading, or are weeks apart.

## The models

`make model` checks both. `make test` uses smaller bounds, and takes every guard away too.

[`returning_voter.pml`](../spec/returning_voter.pml) has three fixed voters, crashes between any two steps, one write, three bootstraps and two wrong disks.
The rule held in all 52,566,899 states. A search with four wrong disks was stopped unfinished.

[`changing_voters.pml`](../spec/changing_voters.pml) takes a rejoin and a bootstrap as one step each, and adds changes of voters, configurations, a reader and the marks.

| Founders | Changes | Writes | Wrong disks | Bootstraps | Reader | States |
|---|---|---|---|---|---|---|
| 1 | 2 | 1 | 2 | 1 | no | 1,789,678 |
| 3 | 2 | 1 | 2 | 1 | no | 7,504,164 |
| 1 | 1 | 2 | 3 | 2 | no | 3,796,015 |
| 2 | 0 | 3 | 2 | 1 | yes | 966,114 |
| 1 | 1 | 3 | 1 | 1 | yes | 3,940,815 |
| 1 | 2 | 1 | 1 | 1 | yes | 4,612,499 |

All hold. Three voters that all go back under a reader, with three writes, was stopped unfinished after 90 s.

## The simulation

The engine's simulation used to give a seed wrong disks or changes of voters, never both, and kept some disk with every write. Both defects lay outside it.
Now it mixes the two, edits configurations, puts every voter back on an old disk under a running reader, and runs the real read barrier.

`go test ./internal/raftlog/protocol -run Simulated -seeds 3000` runs seeds of 30 s each. At 21e50c8 all passed: 1.1 million appends, 296,000 questions to the barrier, 251,000 crashes,
48,000 wrong disks (1,449 of them with another list of voters), 4,092 changes of voters, and 822 readers that outlived the log.

With the cures switched off, 3 seeds in 200 lose a write to an old list of voters, and 6 show the stale or stuck marks. None shows the reader's needless exit, which only its own test does.

Later runs, of seeds up to 6,000, were not all clean: five more seeds failed. After the last cure, seeds 4,000 to 5,999 all passed, and the rest were not run again.
The simulation found four defects of its own, each of which is in [the list of bugs](bugs-found.md). In the first, a reader that knew only the voters of the lost log never rejoined. Our first cure for that trusted more voters while waiting than while joining, and the engine spun between the two.
Four failures were the test's. Twice it took a voter for cut off from itself. Once (seed 1215, at the time) a reader that the configurations named remembered that the only voter
was one whose disk had been lost. The cluster rightly asked for an operator. Such a reader now loses its disk with the rest.
Once (seed 3267) it put back disks from before the founding, when no voter had a log. It now copies them only once the cluster has served.

A review then found two premises of its own making. It changed the voters only while all had a log, and spared a disk that any pending list of voters needed. Both are gone: only the present voters count.
Seeds 0 to 799 passed without them, with 866 changes of voters and 418 disks of another list. At 62a2792 so did seeds 800 to 2,099, with 1,388 and 535. The longest that a quorum had no leader was 6.3 timeouts.
A name now votes once, so a seed has fewer changes than it had. A configuration that goes with an old disk still names the voters of a pending change too, since they may be the present ones by its next start.

## On etcd

The rule was first built on an embedded etcd, [since replaced](raft.md). That version's guards for its database, and its runs, are in this file as of aadf8e7.
Its last run had 600 rounds of kills and wrong disks, and lost none of 66,309 acknowledged writes. The slowest return took 3.6 s.
