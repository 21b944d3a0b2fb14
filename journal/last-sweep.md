# The last sweep

Simulated seeds, chaos, the old failing seeds, the mutants, the models and the audit, run by a model that wrote none of the code.
All ran on one virtual AMD EPYC of 32 cores, beside other work.

## What ran

**The aim was 50,000 simulated seeds at one commit, and 17,740 ran, at seven.** There was little idle CPU, and each cure began a new commit.
Every seed draws announcements, false words and agents. 14219922 is on no branch; bbd9ca38 has its change.

| Commit | With derived chains | Without | Failed | Met a listed bug |
|---|---|---|---|---|
| f62500d0 | 360, from 1000010000000 to 1000010000359 | 80, from 20000000 to 20000079 | 2 | 2 |
| e58e006a | 980, from 1000010000360 to 1000010001339 | 140, from 20000080 to 20000219 | 4 | 4 |
| 14219922 | 440, from 1000010001340 to 1000010001779 | 60, from 20000220 to 20000279 | 3 | 1 |
| b082eee8 | 3,340, from 1000010001780 to 1000010005119 | 480, from 20000280 to 20000759 | 10 | 13 |
| 13898989 | 3,040, from 1000010005120 to 1000010008159 | 440, from 20000760 to 20001199 | 9 | 5 |
| 492c4c01 | 2,240, from 1000010008160 to 1000010010399 | 200, from 20001200 to 20001399 | 5 | 7 |
| e0a59cc6 | 5,940, from 1000010010400 to 1000010016339 | 0 | 20 | 15 |
| All | 16,340 | 1,400 | 53 | 47 |

| Check | What ran | Result |
|---|---|---|
| New chaos seeds | 101: 600000 to 600048 at f62500d0; 600100 to 600133 at 492c4c01; 600134 to 600151 at e0a59cc6. The odd ones have derived chains, and half have agents. | 93 passed |
| `make regressions` | 53 of its 121 seeds, each as a test by itself: 34 at e58e006a, and 19 at 492c4c01 | All passed |
| `make model` | All 27 checks, at f62500d0. The models have not changed since. | All passed |
| `make mutants` | The first 38 of the core's 151, and the first 209 of the 383 guards, at 492c4c01. The core's model was run only where no script noticed. | 7 survived, there or earlier, and are now caught |
| `make audit-all` | Seeds 1 to 4, at 492c4c01 | All four failed rules of time |

**Not run:** the other seeds and mutants, and the search of `scripts/simulated-defects.sh`. Each mutant's and defect's text is still in the source.

## Wrong answers

Each cure has a test that was seen to fail without it.

| Seed, commit | What Belay did | Cure |
|---|---|---|
| 1000010000184, f62500d0; 1000010000511, e58e006a | A derived chain that was abandoned by force replaced a credited block on every node. The block stayed cross-safe, and could be finalized. | A rival un-posts it, as it does without the force. Until the notice it gets retry. `TestDerived_ARivalUnpostsABlockOfAChainThatIsAbandonedByForce` |
| 1000010000923, e58e006a | Such a chain posted a block that the abandon had rolled back. Its logs stayed invalid. | They get retry unless the nodes are silent. `TestDerived_AForcedAbandonCallsNoLogInvalidThatHasSinceBecomeSafe` |
| 20000204, e58e006a | Behind stuck nodes, a chain posted X, dropped it and built Y. X's log was invalid for the 0.6 s by which settlement's node trailed. A false `unsent` allows that in this seed, but Belay's answer did not rest on it. de916af3 has the same rule. | No log is absent from a block in its first second, if the nodes were unheard or overdue before it. `TestNoLogIsAbsentFromABlockThatHasJustEndedAGapInWhatTheNodesShowed` |
| 1000010002420, b082eee8 | After a restore, a sound block fell for ever by a declared link to a derived block that only the backup held invalid. | A declaration waits for that chain's safe head, as a message already did. `TestDerived_ADeclaredLinkToABackupsInvalidBlockWaitsForItsChainsSafeHead` |
| 1000010005545, 13898989 | A log was invalid by the word of a node that had counted as frozen for 0.1 s. A validator sees a head change up to a poll late. | For an invalid answer, the freeze is timed from the last poll before the change. That can give retry a poll too soon. `TestNoLogIsAbsentOnceItsNodeMayHaveFrozen` |
| Chaos 600125, 492c4c01 | A check that had waited was valid by nodes that had counted as frozen for 0.6 s. The block did stand. | A node that answers only once it has frozen is not heard: e0a59cc6. |

For the third, the simple rule is to wait that second for every block. It was not tried, as it would hold every forged check of a new block.

Three cases stay, and are [known issues](../docs/guarantees/known-issues.md#wrong-answers).

| Case | Seeds |
|---|---|
| An abandon vouches for a derived chain's safe blocks, though the chain had replaced one. The other choice is retry for ever for whatever rests on a dead derived chain. | Its nodes died before the notice: 1000010004147 at b082eee8, 1000010008321 at 492c4c01, 1000010010788 and 1000010013723 at e0a59cc6. The validators restarted, and the credit became final before the notice: 1000010002691 at b082eee8. |
| After a recovery from an old log, a derived block that had been judged afresh fell again by its old link, 38 s later. It was found too late to be cured. | 1000010010547 at e0a59cc6 |
| `abandon_after` of 12 s ended after 10.3 s by the judge's count. Every validator had twice been cut off from settlement meanwhile. Which moments Belay counted was not traced. | 1000010015467 at e0a59cc6 |

## Other seeds that failed

These were late, for reasons that [the known issues](../docs/guarantees/known-issues.md) give. The judge has no test of those causes, so they count as failures.

| Cause | Seeds |
|---|---|
| With only the `safe` tag and blocks of 12 s, cross-safe comes after the 20 s of recovery. | 1000010003174 and 1000010005083 at b082eee8; 1000010005499, 1000010005530, 1000010006142 and 1000010006391 at 13898989; 1000010011730, 1000010012168, 1000010012380, 1000010013754 and 1000010015002 at e0a59cc6. Those at e0a59cc6 were matched by their rule and settings, and not traced further. |
| Two waits in a row for blocks of 12 s outlast the 20 s. | 1000010001621 at 14219922; 20000600 at b082eee8 |
| A block is judged afresh only at its chain's next block, 12 s on, and its child's notice waits for that. It is newly listed. | 1000010003626 at b082eee8 |
| A rollback waited for its chain's next block, 12 s on, and a forgery on the new branch waited for that. | 1000010009988 at 492c4c01 |
| A block on top of one that is judged afresh is judged by its messages alone. So its declaration did not make it fall at once. | 1000010007663 at 13898989 |
| A chain with blocks of 12 s was back on a block that had been rolled back. Its notice waited until that was posted or built on. | 1000010014916 and 1000010015722 at e0a59cc6 |
| After a restore, a dead derived chain's consumers wait. | 1000010001850 at b082eee8 |
| After a restore, a derived chain's finality is late. So the archive's digest came back just after the deadline. | 1000010006631 at 13898989 |
| A chain announced 48 times a second while its nodes gave no safe head. Its 64 places were full, so a real announcement was refused. It is newly listed. | 1000010004247 at b082eee8 |

In these the simulation was wrong.

| Seed, commit | Cause | Mended |
|---|---|---|
| 1000010000343, f62500d0 | The judge took a refused void for a void. | yes |
| 1000010001059, e58e006a | It took a derived block for posted that its chain had left 47 ms after the batch. | yes |
| 1000010001578, 14219922; 1000010002510, b082eee8 | Resetting nodes all named a block of settlement that lacked their safe block's batch, which is a lie. | yes |
| 1000010001677, 14219922 | The judge overlooked the invalid rival that a flapping source had shown 29 ms before. | yes |
| 1000010006480, 13898989 | It forgot that a block had returned, once a rival un-posted it. The validator's clock had stood still since. | yes |
| 1000000700319, 8e9758ad, from another search; 1000010008679, 492c4c01; 1000010013308, e0a59cc6 | It allows a frozen node to hide a rival only from blocks that were posted before the rival came. | no |
| 1000010009582, 492c4c01; 1000010013070, e0a59cc6 | Stuck nodes had hidden a rival until 0.1 s before a cross-safe head was shown. Belay uses a reading for a second, and the judge allows none once the nodes are healthy. | no |
| 1000010010816 and 1000010012187, e0a59cc6 | A block was judged afresh by a log that had reappeared. That had gone again, hidden by frozen nodes or by a batch half a second old. The rule for such blocks allows no trailing. | no |
| 1000010012171, 1000010012207 and 1000010013294, e0a59cc6 | A chain took a rival back within a second, which needs no notice. The judge still took the block's first batch for void. | no |
| 1000010009732, 492c4c01; 1000010011577 and 1000010013801, e0a59cc6 | A log that reappeared seems to have closed a circle by chance; the order of its logs was not checked. The judge knows only the circles that it has planted. | no |
| 1000010007790, 13898989 | It looked for recovery until 31 s after the faults, and then met an ordinary credit that took 2.05 s. | no |

## Runs in real time that failed

| Run | Cause |
|---|---|
| Chaos 600000 to 600007, the first time | Starved: all eight began at once, on cores that other runs held. Four never got ready, three offered too little load, and three broke promises of time. None gave a wrong answer. All passed on cores of their own. |
| Chaos 600017 | The judge ran a cascade's clock for a chain that was abandoned by force, and was told 2 s after its readmit. Mended, and the same history then passed. |
| Chaos 600029 | Invalid, with no violation. Its busiest chain was killed during a burst and was slow to start, so only 90% of the messages were offered. |
| Chaos 600037 | Invalid, with no violation. Only 98.9% of its checks were offered in time, on the crowded machine. |
| Chaos 600101 and 600103 | Retry for a new branch, under a second after its rollback's notice, while some other node was faulty. The notice had waited for a reorganization, or a flap, and the judge allows 2 s from the block. Nine runs shared ten cores, which were 98% busy. |
| Chaos 600105 and 600109 | Invalid on those cores, with 98% of the messages offered. In the first a validator also lacked a quorum for a second. |
| Chaos 600125 | Belay's fault: see above. It passed once at e0a59cc6. |
| `make audit-all`, all four | No wrong answer. Each broke rules of time in a flood: all gave retry to a sequencer with its key, three acknowledged halts late, and two told of rollbacks after up to 8 s. Their ten cores were 98% busy, and each counted 200 to 500 stalls. |
| The audit's floods again, alone with five voters on 6 cores | Halts were again late, and a notice took 3.8 s. The rest of the machine was busy, and it counted 31 stalls in 57 s. **So starvation is likely, and not proved.** |
| The audit's seed 2 also | It demands recovery of a chain whose own key announces 600 made-up blocks a second. That chain's heads trailed by up to 15 s. By reading, its announcements' records go before its heads. Other chains got retry for a moment in two scenes with an unruly chain. |

## Mutants that survived

| Mutant | Why | Now |
|---|---|---|
| A link is matched by height alone | Its text had come to match an earlier line, a rule for blocks that are judged afresh, which had no test. | Each line has a mutant. The first test of the new one passed for another reason, and the mutant showed that. |
| An archived block pushes others out; receipts outlast their bucket | Receipts, and the last reading of an object, had come to hide the lack of each. | Each test has a case that reaches the rule. |
| A doubt is proof as a low head; a low head does not wait for settlement | A second condition refused the same fall. | Each mutant disables both, and an old test notices. |
| A skipped voter is joined; a skipped voter leads on | Each rule hid the lack of the other. | Each has a test in which messages go only one way. |

## Making a seed cheaper

A seed takes 2 to 4 core-seconds on a core of its own, and took 5 to 14 on the crowded machine. The profile is flat: allocation has 14%, the scheduler's selects 10%, and no function of Belay's has 1% by itself.
Three seeds were run once with each setting, all at the same time, and gave the same results. Nothing gained, so nothing was changed. A profile-guided build was not tried.

| Setting | Core-seconds |
|---|---|
| As it is, with `GOGC` at 800 | 14.9 |
| `GOGC` at 300, and at 100 | 15.3, 16.9 |
| Huge pages for the heap | 15.3 |
| No preemption by signals, and no `MADV_DONTNEED` | 15.3 |

## Afterwards, at e0a59cc6

**1440 more derived seeds** ran, from 1000020000000. These failed, and none was traced. The first four may be wrong answers.

| Rule | Seeds |
|---|---|
| Valid for a block that a notice had undone | 1000020000884, 1000020001434 |
| Cross-safe for a block that is not settled | 1000020001056, 1000020001431 |
| A late notice, or late recovery | 1000020000092, 1000020000711, 1000020000945, 1000020001387 |

**`make floods` failed.** It had 16 cores, while other runs filled the rest of the machine, and was stopped after 1,000 s. By then 24 tests had passed, and four had failed. None was traced or run again.

| `TestIsolationFrom` | What was late |
|---|---|
| `VastBodiesThatNeverEnd`; `HandshakesBehindAProxy` | A new connection took 1.5 and 1.4 s, where 1 s is allowed. |
| `ChecksAllOverTheDisksHistory`; `VastChecksByManyKeys` | A sequencer's checks took up to 189 and 387 ms, where 50 is allowed. |

Eight runs of `make promises` were repeated, from seed 717162939: `validators`, `words`, `derived`, `unsent` and `stream`. All held.
