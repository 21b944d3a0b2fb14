# The last sweep

Simulated seeds, chaos, the old failing seeds, the mutants, the models and the audit, run by a model that wrote none of the code.
All ran on one virtual AMD EPYC of 32 cores, beside other work.

## What ran

So far: 7,600 simulated seeds at five commits, 48 new chaos seeds, 34 of the old failing seeds, and 70 of the 535 mutants. The rest is under way.

## Wrong answers

Each cure has a test that was seen to fail without it.

| Seed, commit | What Belay did | Cure |
|---|---|---|
| 1000010000184, f62500d0; 1000010000511, e58e006a | A derived chain that was abandoned by force replaced a credited block on every node. The block stayed cross-safe, and could be finalized. | A rival un-posts it, as it does without the force. Until the notice it gets retry. `TestDerived_ARivalUnpostsABlockOfAChainThatIsAbandonedByForce` |
| 1000010000923, e58e006a | Such a chain posted a block that the abandon had rolled back. Its logs stayed invalid. | They get retry unless the nodes are silent. `TestDerived_AForcedAbandonCallsNoLogInvalidThatHasSinceBecomeSafe` |
| 20000204, e58e006a | Behind stuck nodes, a chain posted X, dropped it and built Y. X's log was invalid for the 0.6 s by which settlement's node trailed. A false `unsent` allows that in this seed, but Belay's answer did not rest on it. de916af3 has the same rule. | No log is absent from a block in its first second, if the nodes were unheard or overdue before it. `TestNoLogIsAbsentFromABlockThatHasJustEndedAGapInWhatTheNodesShowed` |
| 1000010002420, b082eee8 | After a restore, a sound block fell for ever by a declared link to a derived block that only the backup held invalid. | A declaration waits for that chain's safe head, as a message already did. `TestDerived_ADeclaredLinkToABackupsInvalidBlockWaitsForItsChainsSafeHead` |
| 1000010005545, 13898989 | A log was invalid by the word of a node that had counted as frozen for 0.1 s. A validator sees a head change up to a poll late. | Not yet cured. |

For the third, the simple rule is to wait that second for every block. It was not tried, as it would hold every forged check of a new block.

One case stays, and is [a known issue](../docs/known-issues.md#what-can-still-be-wrong-or-lost): an abandon vouches for a derived chain's credited blocks.
In 1000010004147 the chain replaced one, and its only node died before the notice. In 1000010002691 the validators restarted, and the credit became final before the notice. Both were at b082eee8.
The other choice is retry for ever for whatever rests on a dead derived chain.

## Other seeds that failed

These were late, for reasons that [the known issues](../docs/known-issues.md) give. The judge has no test of those causes, so they count as failures.

| Cause | Seeds |
|---|---|
| With only the `safe` tag and blocks of 12 s, cross-safe comes after the 20 s of recovery. | 1000010003174 and 1000010005083 at b082eee8; 1000010005499, 1000010005530, 1000010006142 and 1000010006391 at 13898989 |
| Two waits in a row for blocks of 12 s outlast the 20 s. | 1000010001621 at 14219922; 20000600 at b082eee8 |
| A block is judged afresh only at its chain's next block, 12 s on, and its child's notice waits for that. It is newly listed. | 1000010003626 at b082eee8 |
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
| 1000000700319, 8e9758ad | It allows a frozen node to hide a rival only from blocks that were posted before the rival came. | no |

## Runs in real time that failed

| Run | Cause |
|---|---|
| Chaos 600000 to 600007, the first time | Starved: all eight began at once, on cores that other runs held. Four never got ready, three offered too little load, and three broke promises of time. None gave a wrong answer. All passed on cores of their own. |
| Chaos 600017 | The judge ran a cascade's clock for a chain that was abandoned by force, and was told 2 s after its readmit. Mended, and the same history then passed. |
| Chaos 600029 | Invalid, with no violation. Its busiest chain was killed during a burst and was slow to start, so only 90% of the messages were offered. |

## Mutants that survived

| Mutant | Why | Now |
|---|---|---|
| A link is matched by height alone | Its text had come to match an earlier line, a rule for blocks that are judged afresh, which had no test. | Each line has a mutant. The first test of the new one passed for another reason, and the mutant showed that. |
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
