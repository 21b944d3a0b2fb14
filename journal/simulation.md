# Simulating whole clusters

## The problem

Only the core, the verdicts, the log's protocol, the read barrier and the digest planner were passive. The code that joins them has
goroutines, 22 `select` statements and about 100 calls to the clock. It could be tested only with real processes, at 75 s a seed, and a
failure could not be replayed. Yet half of the guards that matter are in that code: that a halt is confirmed before it is acknowledged, for one.

## The options

| Option | For | Against |
|---|---|---|
| Make the rest passive too, and write a second shell for the simulation | It is how raft and TigerBeetle do it. | About 2,500 lines become state machines. "Fetch, wait for agreement, compare, read again, report" is clearer as it stands. And the real shell, with whatever is left in it, is still not simulated. |
| `testing/synctest` | It is in the standard library. | It does not replay: `select` and equal timers are random. It has one clock, and cannot pause or kill some goroutines. |
| Pass a clock and a scheduler to everything | It needs no tool. | Every `select` becomes a call through an interface, on the path of a check too. |
| **Rewrite the source as it is compiled** | The product does not change and pays nothing. Its goroutines are simulated too. | A tool of 310 lines, and some Go that the product may not use. |

Only the last was built, so the others have no numbers. [gosim](https://github.com/jellevandenhooff/gosim) has the same idea, and applies it to
the whole standard library. Here only Belay's own packages are rewritten, by syntax alone.

## How it works

`test/simulation/build` gives the compiler an overlay, in which `go`, `select`, channel operations, timers, contexts and random numbers call
`test/simulation/sched`. That runs each goroutine as a coroutine, one at a time, in an order drawn from the seed. Each process has its own clock.
Lines keep their numbers, so a panic points into the real source.

The real `Serve` runs. A function with a namesake in `build/_standins` gives way to it. Those are all that is imitated:

| Stand-in | So this is not simulated |
|---|---|
| `peer` | TCP, TLS and the mesh's queues. The handlers, and HTTP between validators, are real. |
| `ethrpc` | JSON-RPC, and the checking of hashes and receipt roots. Old final headers are found by their parent links, and not by a vote of the nodes. The choice of a node and the hedging are real. |
| `store` | The log's file format. |
| `logindex` | The index's files, its pacing and the archive. A restart always finds it empty. |
| `rpc`, `console` | The listeners, with their limits and keys. Clients call the validator's methods, and hold a check with `wait` by the same two calls as the front door. |
| `raftlog.Append` | Nothing. It can hold a record on its way. |
| `cluster`, `bulk` | Checkpoints come every 8 KB, and bulk work has no threads of its own. |

The log's own simulation stays, for it changes the voters and scripts scenarios. This one runs the log's real shell, and shares with it only the
idea of a disk, and the premise under which one may be swapped.

### Small horizons

A run lasts a minute, and would never reach what Belay forgets or caps. So in every fourth seed, stand-ins make those bounds small: no gone block is kept below finality, a record has 5 headers,
a chain 12 posted hashes and 4 announcements, a piece of a digest one edge, and the log 4 entries before a checkpoint. Those seeds have one more fault. One validator alone reads a chain, and is paused
with a match in hand while its source is rolled back. That finds [A1](bugs/a1-forgotten-match.md) within 200 seeds, where chance took 1,610.

## What it costs the product

Under `internal`, do not range over a channel, pass arguments in a `go` statement, or import `time` by another name. A test in `test/simulation/build` enforces that.
Nor may the order of a map decide what is done, which only the test that replays seeds would notice. Work takes no simulated time, and a goroutine is interrupted only where it waits, so data races are left to the race detector.

## Speed

The first version ran 87 to 100 simulated seconds for each second of a core, on a busy shared machine. The log's heartbeats took about 40% of that,
mostly to decode RLP. With an election timeout of 500 ms in five seeds out of six, and the default of 100 ms in the sixth, it ran 120 to 140.
The wider world runs 40 to 60 on a busy machine, about 0.8 s a seed: half of the seeds now have the default timeout, and there are more nodes and quicker chains. No one function takes much.

## The world was too narrow

100,000 seeds had found 27 failures. A few hours of aimed testing then found more kinds than that, because every seed ran in nearly the same world:
blocks of 1 or 2 s, right clocks, and no abandons, declarations, returns or restores. Now each seed draws:

| | From |
|---|---|
| Block times, of each chain and of settlement | 250 ms to 12 s. One in ten is left out of the configuration. Quick chains share timestamps. |
| Finality | At once, up to 30 s. |
| Nodes | One to five for each source, up to 300 ms behind. Some forget the blocks that they have left. |
| Validators | One, three or five voters, and up to two readers. Half of the seeds have the election timeout that ships, and half have wrong wall clocks, by up to an hour. |
| Faults | A few of each of three families, out of 55 kinds. The rest are off, so that these go deeper. |
| The operator | Halts, abandons, forced abandons, voids, added chains, changes of voters, `abandon_after`, and in one seed of six a restore. |

**Aiming.** A fault that comes at random seldom falls between a reading and the record that is made of it. So a third of the seeds hold records on their way to
the log, change the world against them, and let them go just ahead of the next record that would make a notice. That knows no kind of record, only what each would
do to the state. Other aims freeze a source's nodes just before it changes, stop a validator's clock from one liar's turn to the next one's, and drop an abandoned chain's last batch.

**Recovery.** After the storm, every validator must come to agree with the truth. A chain may be dead for good, a posted block lost, and a spare node may lie for ever.
The operator then runs the commands that the diagnosis gives, but only on a dead chain or a block that no node serves.

## The model of the truth

The first model was small because a block that had fallen had fallen for ever. It could not follow a chain that returns, a log that reappears, or a batch that settlement
drops, and so it forbade those, or gave up on the run. Patching it would have meant a flag for each.

Now it is a function of a *moment*: settlement's head and each chain's. After every change it works out afresh where each block stands. Where the promises allow two outcomes it
gives two readings: what *may* have fallen, beyond which Belay must not go, and what *must* have, which Belay has to report. Each notice is held against the past moments
until one is found of which all of it is true. Then it becomes part of the truth. That takes about 4% of the time.

`test/simulation/allowances.go` has each allowance once, with the words that give it. These readings of the promises are the model's own:

- A notice that first reports a rollback may trail its source by the nodes' lag, and so may name consumers that are that much newer.
- A rollback that gets a notice stands, even if its chain has taken it back, until its blocks are posted. Once a new block is on top of them it fells no new consumer.
- A forced abandon is true by decree, even of blocks whose batch Belay had yet to read, if that is under 10 s old by the cascade's clock.
- While a source shows timestamps that fall, or Belay cannot read what it has posted, no clock runs for a consumer that it has yet to match.
- A batch at the wrong heights may displace blocks only while no validator with a quorum may be able to read the block that contradicts it.

It does not judge whether a retry was needed, except at recovery. Meridian does.
A restore comes only after the storm, with a few faults of its own. Messages never expire, and every block is small.

### The cascade's clock

The first clock stopped during any fault of any validator, and counted only the last unbroken stretch. In a storm it hardly ran. Now each tick of 100 ms notes which validators have a connected
majority that works, and what each can reach. A doomed block's clock is the sum of the ticks that had all it needs. A slow link stops nothing. A lost message parts two validators for a tick.

With a restarted validator counted from its first answer, 2 of 3,630 seeds failed in the same way. A lone voter was restarted about once a second, for half a minute, and its lives added up to 10 s. A refutation needs a request
sent 1 s after the block was seen, and no clock outlives a restart, so no life could make one. The promises give rejoining up to 15 s. So the last 5 s of a life that ends sooner than that, which is what a proof may take, are not counted.

## What it found in the earlier design

The wider simulation was written first, to see it find what had been found without it. `scripts/simulate-earlier.sh` runs the simulation of 45f702c on the Belay of 3451a5b,
which has none of the cures, and replays every row below. `scripts/simulate-earlier.sh -only FAULTS -seed N` prints one trace.

Each search began at seed 0, so a row's seed is also the most seeds that it took. With `-only`, a storm draws only the faults of that name, though the world and the aims are drawn as usual.
With all faults, 219 of the first 1,000 seeds fail, many only because the rule on conflicting batches has changed. So each cause was read from the trace.

| Defect, found earlier without it | `-only` | Seed | What the trace shows |
|---|---|---|---|
| A slow chain's nodes freeze, and a sound block is invalid for ever | `^rollback$` | 6 | A chain of 6 s rolls back behind frozen nodes, and a consumer of its new block is refuted. The seed passes if slow chains must show a sign of life too. |
| The same for settlement's nodes | | 25 | They freeze as settlement drops a batch. The chain follows settlement, and is sent back to that batch. |
| A rollback is applied as a conflict with a dropped batch | | 761 | A batch is read, dropped, and its record held for 8 s. The chain's rival is ruled on as unposted, and its record lands just after the batch's. |
| A slow wall clock makes a frozen head seem to have moved | `^rollback$` | 460 | The clocks are 2 to 4 s slow. A restarted validator refutes a sound block on its first reading of frozen nodes. The seed passes with right clocks, and that notice is not given if only a move that was seen counts. |
| Two liars add up across a stopped clock, and a block is falsely finalized | `about finality` | 19 | One node stops lying as a validator's clock stops for 1 s, and another begins as it goes on. |
| `abandon_after` counts Belay's own outage | `every node` | 8 | All nodes are cut off for 16 s. A chain is abandoned 0.1 s after settlement's come back. |
| Or its pause | | 956 | All voters are paused for 11.7 s, and abandon a chain as they wake. |
| An announcement undoes a posted block | | 228 | The batch had been on settlement for 0.7 s. |
| One node that drips receipts stops its chain | `drips` | 2 | A spare node drips for good, and its chain's cross-unsafe head stands for 40 s. The seed passes if a chain may have 400 fetches at once, and not 4. |
| Two forged rivals wait for each other | `two rival` | 2 | Each forges a log of the other. After 11 s each is still its chain's posted head, and waits for the other. |
| Settlement drops an abandoned chain's last batch, and its dependents wait for ever | `goes dark` | 77 | The batch is dropped 2 s after the abandon. Its consumer gets no notice, and waits for the dead chain. |

Aims were added with the causes known, so the rows show that the judge can see each defect, and not that a search without hindsight would have met it. The first version of the wider
simulation found only the freeze, the dropped batch and `abandon_after`. The slow wall clock was the last: 1,600 seeds with all faults had not met it.
It also found a loop in the digester that never waits, which is why the scheduler now ends a run at one.

## Planted defects

`scripts/simulated-defects.sh` puts defects into the present Belay, one at a time. [The record of runs](test-runs-to-de916af3.md#the-simulation-of-whole-clusters) has the seeds that the older ones took. Many need a rare meeting
of faults, and are searched for with only those. Ten it does not find. For each of those the script runs a test, which must pass without the defect and fail with it.

| Defect | Why the simulation does not find it | Not found in | The test that does |
|---|---|---|---|
| A restarted voter counts before it has recovered | A voter rejoins through the others, so by then they have the entries that it had been told of. The asker would have to store those and not apply them, for the whole of that rejoin. Applying takes no simulated time. | 1,600 seeds | `TestNothingOlderIsShownAfterwards`, which stalls the two apart |
| Support is reused for another state | It is reused for 5 ms, and no promise is as tight as that. It showed only as a panic, in one seed. | 400 aimed seeds | `TestSupportIsNotReusedForAnotherStateOrForLong` |
| A fall, or a refutation, is applied on another basis | The record was true when it was made, and the promises allow a notice that was true up to 10 s before. The guard is stricter than they are, and the judge holds Belay only to them. | 1,600 seeds each | `TestARecordThatIsHeldUpAcrossAReorganizationIsRefused` |
| A refutation uses readings from before the block; evidence may be older than its suspicion | Probably because settlement is now read a second later, and the nodes are asked again meanwhile. It found both before that. | 400 seeds each | `TestARefutationNeedsALateReplyOfTheChainAsWellAsOfSettlement`, `TestANodeThatTrailsARollbackDoesNotUndoIt` |
| Only the first two validators look at a block | Not traced. It made a cascade late before validators asked for each other. | 360 aimed seeds | `TestABlockGoesToEveryValidatorInTurnUntilOneCanDecideIt` |
| Belay's own outage counts as silence | Not traced. It found this before the gate's new rules. | 360 aimed seeds | `TestSilenceCountsOnlyWhileTheValidatorRunsAndHearsSettlement` |
| A block stands afresh by its sources as they were agreed | Not traced. One seed of 30 found it at 30ed157d. | 120 aimed seeds | `TestDerived_NoBlockStandsAfreshByALogThatHasGoneAgain` |
| A restore forgets the backup's fallen blocks | Probably because the restore voids most of them again. | 20 aimed seeds | `TestScripts` |

The script has not been run whole since the judge became strict. Nine newer defects were tried:

| Outcome | Defects |
|---|---|
| Found by the script | Settlement unread for 3 s; three blocks after a reorganization; a reading 1 s old; a stalled rollup node; a rival that un-posts late |
| Found in 7 of 20 seeds, outside the script | A restore forgets the halts |
| Found in one seed of 30, but not in the two that the script demands, within 80 or 120 of its 2,000 seeds | A safe block falls with no rival; a block that is due afresh is proof |
| Moved to a test | A block stands afresh by its sources as they were agreed |

The reasons in the first table are from reading the code and the judge, and a longer search may yet prove one wrong. One seed did fail with the fall's guard removed, and passed without the defect. But its trace showed
a bug of the clean build, which the defect had only made likelier: `rollbacks/posted-after-its-source-fell`, among the core's scripts.

## Campaigns, and the cause of each failure

A seed replays only at its own commit. Each cause was read from the trace, and most were then confirmed by prints or by replaying the seed with the cure.
Campaigns ran on machines of 8 cores, each with its own 10,000 seeds, and were stopped after a set time.

| Commit | First seed | Seeds | Failed | Belay's | The judge's |
|---|---|---|---|---|---|
| a4f0765 | 1700000 | 44,660 | 16 | 13 | 3 |
| 5d8db25 | 2000000 | 55,580 | 20 | 15 | 5 |
| 2c29bc1, with the narrower judge | 2200000 | 37,970 | 34 | 20 | 14 |
| c557235 with the gate's first cures, and a draft of the judge that gives their waits | 2400000 | 40,740 | 10 | 7 | 3 |

[The record of runs](test-runs-to-de916af3.md#the-simulation-of-whole-clusters) has the later ones. The rate has only halved, from one seed in 4,000 to one in 7,000, while each campaign's failures were mended or explained.
Few causes came twice, and several were the price of the cure before. So the tail is long, and mending seed by seed will not reach 200,000 clean ones. About two thirds of what is left is a notice that is late because
several waits, each within its own bound, follow each other. Nothing yet budgets them against the cascade's one clock.

| Cause | Seeds |
|---|---|
| A node counted as silent while the blocks under its head were read. | 1705820, 1724130, 1725526, 1733958 |
| A misplaced hash was not looked for among the fallen blocks. | 1732575 |
| Blocks built while astray counted as rolled back, though no notice had named them. | 1743513, 1753005, 2042717, 2220609 |
| A log was called absent by nodes that held its block. | The same, and 1704828, 2152570 |
| A new block did not bring its ancestors back, because it had been announced as dropped since. | 1704828, 2060045, 2350276 |
| A low head rolled back only the agreed blocks, and a replica brought them back under one that had been dropped with them. | 1751501 |
| The allowance for support was added to the time for which settlement's nodes had been frozen. | 1714079, 2040575, 2073327 |
| A rollback overtook a batch that had been seen, once settlement's node froze or died. | 1712387, 2040380, 2210955, 2241333, 2281500, 2300576 |
| A late consumer of a source that had rewound and stopped was not refuted, as all its nodes counted as frozen. | 1704209, 2031997, 2210821, 2301016 |
| Sending back, or refuting by a posted block, did not wait for slow settlement to move; or did, where the judge allowed no wait. | 2063579, 2063617, 2112457, 2221304; 2073588, 2343098 |
| A restarted validator did not fetch the fallen block that would have spared it a wait. | 2142521 |
| One lying settlement node held a rollback up for 5 s. | 2012556, 2311688 |
| Every witness of a node's last move had had its clock stopped. | 2030074, 2260180 |
| Every validator that had seen the sequencer's node show a block restarted before that was agreed. | 2082629 |
| A record was held up, its blocks were posted or built on meanwhile, and it then felled consumers that had come since. | 2272105, 2290017, 2311238, 2450795, 2451499 |
| A block known only from a dropped batch was rolled back only once its slow chain had moved. | 2201972 |
| Blocks did not return under a tip that kept changing. | 2210462 |
| A dead chain's posted forgery could not be read a second time, and its consumer outlasted the abandon. | 2260516 |
| Nodes that had been cut off were not asked again while another dripped. | 2301108 |
| A restore did not wait for a node that trailed. | 2340837 |
| A restarted validator counted a chain's silence while settlement was frozen. | 2470627 |
| Behind a slow link each reading went stale for a moment, and a suspicion began again. | 2570125 |
| A witness dated a node's move by its first reply after a suspension. | 3231686 |
| A block that the sequencer had long dropped was agreed from the replicas, and was valid until the next poll. | 3164287 |
| Only validators that did not record a block had seen the sequencer's node show and leave it. | 3112603 |
| A slow link put off the moment at which a node counted as frozen. | 3481810 |
| A batch had been read, its record was refused, and settlement was then cut off. Its block fell as unposted. | 3491363 |
| An announcement still spoke for nodes that showed a new block in place of its last. | 3550470 |
| The judge's: it began a dip's 8 s again when the node fell further. | 3545486 |
| The judge's: it allowed no lag to a node that had restarted 0.3 s behind. | 3406010 |
| A conflict and then a refutation each waited for a block of settlement. | 3762380, 3810120 |
| Nodes that had frozen before a posted block hid a log that reappeared. | 3973422 |
| The judge's: it timed a consumer while its source was held to a misplaced batch that no node served. | 3924225 |
| **Open.** A conflict waited 4 s for settlement. Three validators that were cut off from the chain then held its block in turn, before the fourth read it. | 3970641 |
| **Open.** Conflicts and reorganizations kept a consumer off its branch for 6 s. The validator that then took it had its records held, and no other stepped in. | 3920899 |
| Every validator restarted at once during a dip, and timed its 8 s afresh. No design can do better, but the judge allowed it only after a stop of over 200 ms. | 3871808, 4261307 |
| The one validator that heard settlement could not read the consumer. It now borrows the block from a peer, but that cure reshuffles this seed. | 4202318 |
| The only voter restarted during a dip, and timed its 8 s afresh. | 2561202 |
| A slow chain went back to a fallen block. Its rival was agreed only afterwards, and was rolled back only once the chain had moved. | 2410985 |
| A chain dipped while it was abandoned by force. Once it was readmitted, its replicas brought the dropped blocks in. | 2531272 |
| The judge's: it put the lag of a node that had restarted behind at 2 s, where it was 2.3 and 2.9 s. | 3231055, 3281304 |
| The simulation's: it let 700 announcements past the front door's ration after a pause, and took their work for a spin. | 3101642 |
| Blocks did not return, after an abandon, under a new block that was replaced every 300 ms. | 3122905 |
| A batch landed while blocks waited to return, and their chain was sent back only at slow settlement's next block. | 3164143, 3203660 |
| A voter woke from a pause, took old statuses for a deadlock, and gave up a vote that was needed. | 3184099 |
| A removed voter was listed as a reader while its vote counted, and was stopped. | 3260882 |
| The judge's: it took a move to the settled head for a rewind that a faulty node hides. | 3220762 |
| The judge's: a low head that was timed afresh after a restart had no time left at the first rival. | 3183928 |
| The judge's: it did not follow a notice which showed that a posted block had been skipped. | 3102962 |
| The judge's: it left out the source of a posted block that consumed what a doomed batch displaces. | 5000395, in a run between two campaigns |
| Settlement's node restarted behind, and its old head showed that there were no more batches. | 3493829 |
| The doubt of a long dip ended at the sequencer's rival, before the replicas had that. | 5020999, in an aimed run |
| Blocks did not return while the nodes got each changing tip in turn. | 3481362 |
| An abandon rested on a silence that had ended while it waited for settlement. | 3534311 |
| One validator could read a forger's block, and only another heard settlement. | 3450020 |
| The judge's: it counted moves of a node's head while that node was down. | 3533431 |
| A held record of a reorganization named blocks built since, on consumers of an abandoned chain. It is now allowed, as for a rollback. | 3436295 |
| Slow settlement froze on a dropped batch, whose blocks only validators that had since restarted had seen. It is now allowed. | 3400603 |
| The same two causes as 3450020 and 3533431, before their cures. | 3793167, 3763412 |
| The judge's: it timed the consumers of a chain whose next posted block was misplaced, and served by no node. | 3710368, 3752990 |
| The judge's: it let the void of a misplaced hash undo the finalized block that has it. | 5030206, in an aimed run |
| Only one validator heard a chain that had left a posted block, and it did not hear settlement. None could send the chain back. | 3833481 |
| A chain followed a reorganization, built a rival and stopped. The reorganization's record was held up, so the rollback waited for a later move. | 3780678 |
| Two of settlement's five nodes were down and one lied, so a reorganization was recorded without its last block. That posted an abandoned chain's batch again. | 3732396 |
| The judge's: a batch counted as seen, though every validator that had read it had restarted. | 3700051 |
| With settlement not reached, a reorganization was recorded without the block that posted a batch again. It is now allowed, as is 3732396. | 3852327 |
| A log reappeared behind nodes that had frozen on blocks announced as dropped. It is now allowed. | 3730598 |
| The judge's: a chain left a block that Belay never had, and frozen nodes of settlement hid its batch. The judge let such a block count as unposted for notices, but not for checks. | 9, at dbbe3141 |
| The only voter's clock stood still while settlement's node moved and froze. It took that move for new, and abandoned a dead chain after 2.4 s of the 5 s that should count. Not mended. | 4221370 |

## A chain's word, and an agent's

Seeds from 8000000 on aim at the notices that do not wait for settlement. Lower seeds draw none of this. Half of the chains say `unsent` when that is true, and most have an agent.
The faults are a false word, a rollback of sent blocks, a brief rival, dead and paused agents, a consumer that is sealed as its source falls, and one that flaps between two blocks meanwhile.
The agent is a model whose word is always true. The validator's side of it is the product's.

| The judge | Rule |
|---|---|
| allows | A block that was announced as unsent may fall though it is posted, unless an earlier status had shown its batch. An agent's word allows nothing. |
| demands | The notice of unsent blocks comes within 300 ms, if the cluster has had no fault for a second. Before the quick path was built, 24 of 90 seeds broke this. |
| demands | A block whose declaration a notice has overtaken falls within 1.3 s, of which 1 s is for its nodes. Only about one seed in thirty is calm enough to time that. |
| demands | `belay_block` does not call a flapping chain's doomed block live once its clock has run out. |

Three early failures were the judge's. In 8000371 a paused cluster first got a block after its announcement, under a child, and the judge wanted a notice for `rolled-back`.
In 8001337 a chain went back to a doomed block that it had announced, and built nothing for 12 s. The judge timed a cascade for a block that its own chain had rolled back.
In 8002629 a source flapped between a fallen block and its rival, and the judge took it for one that had built nothing.

One was Belay's. In 8002586 a block's digester kept a core busy: its refutation was refused, and the signal of an earlier word from an agent woke it again at once. The test is `TestABlockFallsWithOneSourceThoughAnotherWasFinalizedMeanwhile`.

About 2,000 seeds ran, of which 1,400 had the agent's path, and none gave a false notice. A planted defect, by which validators ignore the height that an agent has released, gave false notices in 10 of 40 seeds
with `-only 'word: rollback of sent'`, and in none of 30 with every fault.

## Wrong guesses

- The first fault that spoiled a validator's state added a key, and nobody noticed: the fingerprint left keys out. That was a bug in Belay.
- The fault could then spoil two validators in the same way. They outvoted the third, rightly. It now spoils one at a time.
- Until that was mended, one defect of `scripts/simulated-defects.sh` seemed to be found, and was not. Read what the table says was broken.
- The judge at first excused, as trailing, a rollback of blocks that Belay knew only from a dropped batch. A second reader refused that: the chain had
  never dropped them. It was a bug in Belay.
- 4,500 seeds with one failure seemed to say that one bug was left. 100,000 gave 27 failures, of at least six kinds. Seven were false rollbacks
  from a limit that we had written down as harmless: a starting validator assumed that a lone node had shown every agreed block, and a batch can
  bring blocks that no node has shown. The rule's own model missed it because it has no batches.
- The wider model's first failures on the new core were often its own. It timed a fall from an earlier cause that had since ended. It let a batch be skipped after a notice had
  taken it. It called a rolled-back block invalid if it could have been either. And its operator, retrying late, added back the voter that it had just removed.
- At 4268754, 41,000 seeds gave 91 failures. Replayed under the mended model, about 25 were left for Belay to answer. So read a trace before changing either side.
- A planted defect first counted as found if the clean build passed the same seed. But a defect reshuffles the seed, which may then meet another bug. Then the clean build had to break
  that rule in no seed of the range. A rarer bug could still pass for a find, and one of the model's own did. So the defect must now break the rule in two seeds.
- The judge also hid a bug. It excused a batch at the wrong heights whenever any validator had been in trouble, and a restore counts as trouble. So a false notice after a restore
  showed only as a stall, 20 s later.

[The record of runs](test-runs-to-de916af3.md) has the results, and [the list of bugs](bugs-found.md#in-belay-by-the-simulation-of-whole-clusters) what it found.
