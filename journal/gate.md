# One gate for all that cannot be taken back

The waits that are described here had bounds, and those are gone. [A later entry](read-or-unreached.md) has the present rules, and replaces the last column of [the table below](#what-no-design-can-do).

## The problem

At aadf8e7 Belay had fourteen ways to decide something for ever. Each gathered its own evidence, with its own timers, and the core could not tell
which had run. Reviews by other models found fifteen kinds of wrong answer, and about half were one of these paths lacking a guard that another had:

- A chain's new head was judged as a rollback of unposted blocks, which needs no word from settlement. An old batch was agreed first, and the core
  applied the same record as a conflict. The chain was told to leave 50 sound blocks for a batch that settlement had dropped.
- One node's false `finalized` tag stayed cached while the machine was suspended, and added up with another node's later lie.
- A head that was seen for the first time was dated by its timestamp. With the wall clock 2 s slow, a frozen node seemed to have just moved.
- An announced rewind consulted the agreed state but not settlement, and undid a posted block.

Each had a small cure, one more guard. We had been adding those for a round, and each had left the next hole.

## The rule

> A record that cannot be taken back states its conclusion, and the revisions that it was judged on. The core applies exactly that, or refuses it.
> Its evidence is only replies to requests sent after the suspicion arose.

"Asked after X" stays true through any pause or wrong clock, and "at most 1 s old" does not. Three invariants follow:

1. **A head undoes no live block.** Only `Fall`, `SendBack`, `Rewind`, `Abandon`, `Void`, a refutation and a reorganization do, and each names what it undoes.
2. **A suspicion needs `agree` nodes, and so does its confirmation, by later requests.** So two liars count together only if each repeats its lie after the other's.
3. **No time comes from a wall clock or a timestamp.** `Reply` no longer has the block's timestamp, so none can.

[`gate.go`](../internal/verdict/gate.go) has the evidence for each conclusion, and [`bounds.go`](../internal/verdict/bounds.go) every constant.

## Choices

**What a revision counts.** The first plan was the old counter, which rose with every new block.

| | |
|---|---|
| Every change | A refutation of a source with 250 ms blocks is stale whenever the log takes 250 ms. A chain's key could keep every reading stale with idle announcements, and did. |
| No counter: the record names hashes | Nothing starves. But a block can fall, return by a batch and lose that batch while a record is held, and the hashes are then as before. |
| **Only undoing** | Growth cannot starve a record, and a return is caught. Where growth matters, as a chain that builds on a block has not left it, the record names the head too. |

**Time the absence, not the rival.** A rival had to last 50 ms, so a chain that showed a new one at every poll was never reported. The suspicion is now
about the agreed block, and lasts until that stands again.

**New blocks go through the gate too,** where several nodes must agree. Adding a block looks harmless, but a made-up one must later be rolled back, and that
notice would be false. It costs one more round trip to the nodes, beside the fetch of the block's receipts, which begins at first sight.

**A conflict takes two records.** The batch is recorded, and the published blocks are in doubt from then on. A `Fall` follows once settlement has been asked
again. One record would be quicker by a round trip and an append, but a batch that was held up could then displace blocks published after settlement had dropped it.

**A node that is seen for the first time may be frozen.**

| | |
|---|---|
| Date its head by the timestamp | The wrong answer above. |
| Count it as having just moved | Each restart gives a frozen node four more block times. |
| Wait until it moves | Safe, but each restart costs up to 12 s of retry, for settlement's next block. |
| **Wait, unless a voter has seen it move** | The voter gives a head and a length of time, which the asker counts back from its own request. Only a restart of every validator waits. |

The founding of a cluster counts as a move, or a chain that has yet to launch could never be heard. And a node that is not known to be frozen still counts
for a notice: otherwise a restart would add a block time to the cascade.

**An abandon is a standing rule in the core,** so it needs no refutation of its own. The digester only says what a block waits for.

**A rolled-back block keeps its links,** as hashes. If it returns after one of those has fallen, it is invalid at once. That one rule keeps a batch that was in
flight from displacing anything, and tells an abandoned chain of its blocks that consumed what fell.

**A posted block is nobody's source until its header has been read.** A batch can put any hash anywhere. Until then no notice or status names it as a head, so a
misplaced one can be cut from its batch with no notice.

## What it costs

`workloads/cascades.yaml` has 15 rollbacks under a light load. These are three runs of each build, in turn, on a quiet machine of 8 cores. All were valid, with no violation.

| Cascade, ms | aadf8e7: median | Worst | The gate (e79c737): median | Worst |
|---|---|---|---|---|
| Announced | 4.5, 4.2, 4.5 | 5.9, 5.3, 6.1 | 4.8, 4.5, 5.1 | 7.1, 8.2, 8.4 |
| Not announced | 185.9, 186.6, 186.0 | 187, 190, 190 | 185.9, 185.7, 186.2 | 188, 188, 190 |

An announcement now waits for one request to settlement's nodes. Without one, that request goes out during the 50 ms for which a rival must last. The nodes were on loopback: over a network, add a round trip to the first row.

**It did not make the code smaller,** which was an aim. These are lines without tests, then named lengths of time, then conditions with three or more `&&` and `||`.

| | aadf8e7 | a4f0765 |
|---|---|---|
| `safety` | 3,588; 1; 15 | 4,038; 1; 17 |
| `verdict` | 1,389; 6; 6 | 1,838; 10; 21 |
| `ingest` | 3,411; 47; 15 | 3,093; 42; 13 |
| Together | 8,388; 54; 36 | 8,969; 53; 51 |

`validator` grew too, from 2,827 to 3,353, of which about 160 are the voters' hearings. Trials, the guess in a replay, gathering and one batcher went. Voids, forced abandons, the steps of a restore, the archive's digests and
the reading of old checkpoints came, and so did what the wider tests then found. Most of the long conditions say when a node may have frozen. The rule is one, but the evidence for it is still special to each conclusion.

## A second pass

At a4f0765, 16 of 44,660 simulated seeds still failed, and 16 of 3,000 histories of the gate's model. Traced one by one, most came from four rules that were missing or held only in part.

**Ask again, for every conclusion.** A rollback asked its nodes once more after they had concurred, and a refutation did not, so two liars in turn could still refute. The step now belongs to the suspicion,
and every conclusion that several nodes must bear out takes it. We first tried to do without state, by demanding that the nodes' last two replies overlap in time. A near node and a far one never do.

**Wait only for what can be known.** Whether to wait for settlement's next block depended on whether the chain had ever shown the posted block. Belay forgets that, or never sees it, and three
seeds then had a false notice. Now a chain that is off a posted block always waits, and a field and two special cases went. The price is a notice up to 12 s later for a chain that ignores a conflict.

**Patience runs only while nothing is getting on.** A rollback waited 1 s for settlement's first reading and 5 s for its blocks. After a long outage both ran out while healthy nodes were serving the backlog, and a finalized
block was rolled back. The wait now starts again with each block that is read.

**Remember which nodes showed a block.** A low head counts only from a node that had shown more. After every validator had restarted, that was known only of the sequencer's.

| | |
|---|---|
| Count it if all the nodes are low | As before. One replica that keeps the old branch hides the rollback for good. |
| A file on each validator | It is lost with the disk, and must be synced for each block. |
| **In the agreed log** | Four bytes for each node and block. With no sequencer marked, a node that gets a block late costs one more small record. |

We also weighed dropping the voters' word on a node's last move, as it fails if all their clocks have stood still. That would have saved 90 lines, and cost each restart up to 12 s of retry. We kept it.

## A third pass

At c0c3a22, 21 of 88,990 seeds failed, and a third attack with real processes found 17 faults. Three more rules came of them.

**A fall takes no block that is newer than its evidence, unless it is built on one that falls.** A fall can wait seconds for a leader. Meanwhile its cause can be taken back, and a new, sound block consume from what it names.
The revisions do not catch that if the new block reaches the log first. So every block gets a serial number as it joins a branch, and a fall states the newest that its proposer knew.

| | |
|---|---|
| Refuse it for any newer block that it names | That is the letter of the promise. But a chain with 250 ms blocks would starve every cascade that reaches it, whenever the log is slow. |
| Refuse a record that is over 1 s old | It needs a clock, and only makes the window smaller. |
| Let the newer consumer wait, and refute it afresh | No record is refused, but that consumer's notice comes 1 s later. |
| **Refuse it for a newer first block** | A chain has one first block to lose, and no check is valid meanwhile, so refusals end. Each costs one more append. |

An announcement's consumers are not fenced in this way. It is the quickest path, where one more append would show, and its blocks do not return until they are posted or built on.
The same number replaced two ways of telling that the chain itself had grown, which between them missed a block that came and fell again.

**Wait for a block, and not for the present.** A rollback waited until the agreed log had all that settlement's nodes had shown a second ago. If settlement's blocks came as fast as they were read, that never happened, and each cure for it
was a flag that some other case defeated. Now the branch that they have within the first second is noted. We first noted only a height, at the first replies, and two seeds in 92,000 showed each of those wrong. A node that comes back behind still counts for what it had shown.

**A proof lapses only with what it rests on.** A refutation was stale after any revision of its source, so a source could hide a forgery by dropping its top blocks one at a time. It now names the block that lacks the log. Rollbacks had had the same fault, and we had not asked what else did: conflicts had it too.

**The code grew again.** At e876d9b, counted as above but for three lengths of time that this count misses in `ingest`:

| | aadf8e7 | e876d9b |
|---|---|---|
| `safety` | 3,588; 1; 15 | 4,052; 1; 20 |
| `verdict` | 1,389; 6; 6 | 2,088; 11; 11 |
| `ingest` | 3,411; 44; 15 | 3,391; 28; 7 |
| Together | 8,388; 51; 36 | 9,531; 40; 38 |

`validator` has 3,412 lines, and had 2,826. There are fewer timers, but no fewer special cases. The core's three rules each replaced something. Most cures in `verdict` did not: each says when one more kind of node may have frozen.

## What no design can do

In each case a validator gets the same replies in two worlds, which need opposite answers. The promises say that only two decisions wait for a sign of life, and that a notice may trail as the nodes do.
So in the first six Belay reports in time. *Slow* means that blocks take over 7 s. We first drew that line at the promises' 4 s, but a wait of 7 s still fits in a cascade.

| The nodes show | It may also be that | Belay |
|---|---|---|
| A chain that has dropped an unposted block | its batch landed under 1 s ago, and all of settlement's nodes trail | reports in time |
| A batch that conflicts with a chain's blocks, where settlement is slow, and no running validator saw the chain show the posted ones | it was dropped before they were built, and the nodes froze | reports in time |
| A head that has been low for 8 s, and a block of settlement that cannot yet be read | that block posts what the chain has dropped | reports in time |
| A posted block that lacks a log, on the chain and on settlement, which are both slow | both froze, across a reorganization | refutes in time |
| A rival of a block that only a dropped batch had, on a slow chain | the chain followed that batch, and its nodes froze | reports in time |
| A source that has rewound, and built nothing | the nodes froze, and it has built the same log again | refutes in time |
| A branch that the chain had left, on nodes never seen to leave the present one | they froze on it | waits for their next block |
| A source that is late with its next block | its nodes froze | waits for that block |
| A chain that never took a posted block, and slow settlement | settlement dropped the batch, and its nodes froze | waits for settlement's next block |
| A head that is low, after the only validator that watched it has restarted | it rose and fell meanwhile | times the 8 s afresh |
| A sequencer's node that was low, and is then not heard | it has died, and dropped nothing | says retry |
| A node that stays below a block, which only validators that have since died saw it show | it froze just before that block | gives no notice |

The first is a choice, and the only one that needs no fault. Only a request a second later rules it out, which would add that second to every cascade, where the gate may add 5 ms. We considered waiting only while settlement's next block is due.
With 12 s blocks that keeps the median, but makes one cascade in twelve take up to 1 s, and a reorganization can bring a block at any time. Belay asks at once, and waits only if some node shows a block that is not agreed.
A chain gains nothing by it: had it dropped the block a second sooner, the same consumers would have fallen.

## Wrong guesses

- **I took a log that was known to have fallen for proof enough,** with no sign of life. The simulation froze a chain's nodes on their invalid branch, while the chain
  rebuilt with the same log. A node that still shows the fallen block must now move.
- **I let blocks return at the first sight of a new one on top.** Replicas 300 ms behind brought back a branch that their sequencer had left, and a consumer of the
  new branch fell with it. Blocks that return are now asked about again 1 s later.
- **I thought that an abandoned chain's final and digested blocks need no node.** Their logs may be in no validator's index. A digest now says when it waits in vain.
- **I counted silence on each voter alone.** One voter heard the chain all along and then crashed, and the others abandoned it at once. They now ask each other while they count.
- **I named every replaced block in a notice.** One whose header was unread could not be remembered as invalid, as it may not be built on the others at all. The audit saw it reported as unknown.
- **I let any head that a node had kept show that settlement had no more.** Nodes that thawed after 15 s counted at once, with the whole of their freeze, and a displaced block was valid again until the backlog was read.
- **I had every undoing restart the gate's suspicions,** and thought that only growth could starve it. A sequencer announced its top block as dropped every 22 ms, and hid a deeper rollback for 26 s.
  Refusing such announcements was a guard, and the attacker had four ways round it in ten minutes. The rule was wrong: that higher blocks fall says nothing against a rollback. It now outlasts any revision in which the branch only shrank.
- **I took a cure because the simulation asked for it.** It dated a node's last move from the poll before, so that no answer trailed a frozen node by a moment too long. With real processes that gave retry
  a moment too soon, in 28 of 300 chaos seeds. A move is known only to within a poll, and the promise leaves slack on one side. The simulation does not judge needless retries, so it could not say which.
- **I let a refutation use settlement's word of up to 5 s ago,** to end a wait that never did. Within minutes an attacker had a false refutation from it: that word must be no older than the source's own.
