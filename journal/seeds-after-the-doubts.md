# New seeds, after the doubts

The gate's [new rules](doubts.md) came with five new faults in [the simulation](simulation.md), and with new bans in its judge. The aim was 20,000 new seeds with no wrong answer and no lost data.

## The runs

**The aim was missed at first.** [The rest](#the-other-10870) ran later. Only 9,130 seeds ran, as they shared a machine with timed tests. Six had a violation: two were wrong answers of Belay's, and four were the judge's mistakes. All six were traced, with `-seed N -v`.
None lost data. No new seeds have run on b6c71768, which has both cures.

| Seeds | Commit | Violations |
|---|---|---|
| 7100000 to 7101999 | 01c9a150 | 7100243, 7100662 |
| 7102000 to 7104479 | f7f2b8c4 | 7103380 |
| 7104480 to 7104879 | 4e8bc7af, with the judge's change of 06f89336 | 7104676 |
| 7104880 to 7105009 | 06f89336 | |
| 7105010 to 7105299 | b39000ef | |
| 7105300 to 7108759 | 4b466197 | 7107049, 7108134 |
| 7107980 to 7109129, of which 780 had run before | cf0aaa39 | 7108134 again |

54 seeds had a late notice that is a known issue, and some had two: C-dead-rival 27, C-slow-settlement 15, C-restart 13, C13-waits-in-a-row 4, and C-slow-chain 1. The judge classed those, and they were not traced.

`chrt -i 0` did not keep the workers out of the timed tests' way. They had a session of their own, and Linux shares the processors between sessions first. Pin them to other cores.

## Belay's bugs

**7107049: a sound block fell while its chain obeyed by way of a sibling.** The chain's nodes had frozen, so Belay knew its newer blocks only from a batch, which settlement then dropped. A notice replaced some of them.
The core records a rebuild only for a block that nodes have shown, so none was owed, and the sibling felled `rebuildOn` in 1.1 s. Its consumers would have been invalid for ever.

A sibling of an unposted top block is now a doubt too, if a notice made an unshown child of that block invalid. `TestASiblingIsOnlyADoubtAfterANoticeOfBlocksThatNoNodeShowed` failed without that.
The first cure covered posted blocks as well. A chain that stood on a rival of such a block was then not sent back, which a story showed. Sending a chain back makes no posted block fall, so that does not wait.
The cost is that a real rollback onto such a sibling waits for its child, as in C-old-branch.

**7108134: a rebuilt block's log was called invalid.** A void felled a block that nobody had read. Since its logs may never be read, every claim with its height and timestamp counted as one of them.
The sequencer rebuilt with the same timestamp, while its replicas kept the old block for 300 ms. Such a check is now retry while the rebuild is owed, until the voided block has been read.
`TestCheck_ARebuiltBlocksLogIsNotInvalidForAnUnreadBlockThatWasVoided` failed without that.

## The judge's mistakes

A second reader checked each change.

| Seed | The judge said | What happened | The judge now |
|---|---|---|---|
| 7000311, of an earlier run | A chain is not told of a doomed block | The chain had posted a rival that no node served, so its own blocks were never read. That is C-dead-rival, and the notice is truly late. The judge forgot that cause 56 ms after the rival was voided. | It gives the notice 10 s from the void, and counts the seed under that issue. |
| 7100243 | A block is cross-safe that is not settled | An operator voided a dead chain's posted block, and then restored a backup from before the void. The judge forgot the void, but kept the block's unposted children invalid. | It forgets those too. |
| 7100662 | A block falls for a childless sibling | The replicas were on the sibling. The sequencer's node lagged, and so stayed for 8 s on the block's parent. That is a rollback, whatever the truth. | The ban yields to such a low head. |
| 7103380 | A rollback is true of no moment | A chain left a block whose batch 429s hid. Every validator then lost settlement for 5.7 s. One read the batch in the 5 ms between the fall's proposal and the notice. | A batch that is first read after the proposal, and is not recorded, was unseen. |
| 7104676 | The same | The same, but the chain went back to the block 0.4 s after settlement was lost. The judge looked only at the time when the chain built its rival, and settlement was then still refusing. | It looks at all the time until the chains' next change. |

In the last two a posted block fell, and in the first of them its consumers too. The promises allow that while settlement is unreached, and [the known issues](../docs/guarantees/known-issues.md#wrong-answers) say so.
Refusals make it likelier than it looks: the proof of a drop waits through them, and any outage of 3 s that follows lets it fall.

To see that the judge was still strict, a validator was made to take a 429 for unreached again. With `-only 'too many'`, 7 of 20 seeds then broke containment.

## Three questions about the gate

The last two were tried once each, with one real validator and mock nodes. No rule was changed.

**A break of a second after a low head was heard leaves only a doubt.** The promise excuses only a break between the two heads, so this notice is late (C-restart). It stays so. During the break the node may have
caught up and crashed to the same head, and its replies would be the same. A notice would then be false.

**Does settlement look unreached if each 429 is slow?** A chain left a block just after posting it. Its consumer stood for 20 s where each refusal took 2.2 or 3 s: the poll gives up at 2 s, but other calls wait longer and see the refusal.
At 4.5 s it fell after 4.1 s, before the first refusal had come. Until then the node has answered nothing, like one that is dead.

**Can a load balancer in front of settlement make a sound block invalid?** Yes, if the chain has also left a block that it posted. Settlement's only URL turned to the head of a dropped branch, which lacked the batch, for 15 s.

| The dropped branch | Settlement's block time | The chain keeps its block | The chain has left it |
|---|---|---|---|
| Belay had seen it | 12 s | The consumer stands | It stands |
| Belay had seen it | None | It stands | It falls in 3.2 s |
| Belay had not | 12 s, or none | It stands | It falls in 2.3 to 2.4 s |

An unseen branch looks just like a reorganization, whose notice may not wait for another block. With no block time, a node that stands still counts as lying. Both also break the premise that each URL is one node.
The second row could be cured by making a dropped head of settlement only a doubt, as a chain's is. A true return to that head would then have no notice until settlement's next block. That was not built.

## The other 10,870

Seeds 7109130 to 7119999 ran at 36048932, which makes 20,000. Seven had a violation, and all were traced. None lost data.
The judge put late notices down to known issues: C-dead-rival 21, C13-waits-in-a-row 12, C-slow-settlement 11, C-restart 10 and C-slow-chain 5. Those were not traced.

**7111768 and 7111873: a dropped block was valid 10.3 s after its rollback.** The sequencer's node showed a block, rewound, and built nothing. Its replicas had been stuck, and got that block 3 to 4 s later.
Belay took that for a new block, and began the low head's 8 s again. A head is now not new if the sequencer's node showed it over 9 s ago, since a healthy replica would have had it for 8 s.
The rule for a sequencer's node that is unheard had the same mistake. `TestReplicasThatGetADroppedBlockLateDoNotKeepItValid` failed for both without the cure. Only checks change: the notice's 8 s still begin again, as the promises say.

The agreed state also says which nodes have shown a block. Going by that alone would give retry for ever at a validator that cannot hear the sequencer's node, so it counts only if that node has answered since.
If no validator saw the node show the block, nothing tells it from a new one.

**7114928: a validator's reporter kept a core busy.** The gate wanted two posted headers, for a conflict and for a stray branch, and the search remembered one. Finding either lost the other, and both came from a cache, so it never waited.
It now remembers eight. The test is `TestFindingOnePostedHeaderDoesNotLoseAnother`.

| Seeds | The judge's mistake |
|---|---|
| 7111170 | A chain went back to a branch, and built on it in the same instant. The judge overlooked that block, and called the notice unproved. |
| 7112633 | A validator was paused for 10 s before it replied `rolled-back`. The block had meanwhile been posted, and reported for the first time, and the judge wanted a notice for it. |
| 7112330, 7117755 | An operator voided a dead chain's posted block, and then restored an earlier backup. The judge held the restored cluster to that void. |

## Five seeds at a8bceb42

| Seed | Cause | Outcome |
|---|---|---|
| 20270110083, 20270112926 | [A posted block and its consumer waited for each other.](bugs/consumer-under-its-source.md) | Cured |
| 20270112106 | A chain had left a posted block, whose source had too few healthy nodes. | `unproven-posted-block`, which the judge now knows |
| 20270112336 | A chain went back to a block that it had announced, and then announced each child within 300 ms, for 18 s. | `C-old-branch`, likewise |
| 20270110052 | A sole voter waited for one block of settlement to give a notice. The source then built anew, and the refutation waited for the next. | `sole-voter`, now also for a wait behind a notice |
