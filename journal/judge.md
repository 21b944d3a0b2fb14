# The judge

## The problem
Millions of answers must each be held against a truth that moves, by a model that shares nothing with the
validator. `meridian/internal/judge` was written from [the promises](../docs/guarantees/promises.md), without reading
the code that decides: `internal/safety`, `verdict`, `ingest` or `validator`.

## The model
Every consumed message is compared with every block that ever stood at the height that it names. The chains' and
settlement's records are then replayed in order of time, which gives each block its true level at every moment.
An answer is right if it was right at some moment between its sending and its receipt, widened by the stated
clock error. The ten promises are split into 41 rules, which `report.json` tallies one by one.

**Where two outcomes are allowed.** If a log vanishes and later reappears, its consumer may stand or fall. Two designs
were weighed on paper. Keeping a "may have fallen" truth beside a "must have fallen" one fails because the doubt spreads to every
descendant and consumer, for ever: after one such block, containment is never examined again. So the doubt stays on the one
block, as an *excuse*. If a notice names that block, it falls, with all that follows; if none does, it stands.

## Several nodes

With one node, a chain was either in reach or not, and a notice could only follow the truth. The promise `nodes` changed both.

**Health comes from what a node showed, not from the workload.** The judge could have worked a node's head out from the events: frozen here,
9 s behind there. That would copy the simulator into the judge, and be wrong whenever a busy machine delays a replica. So every node records
each head that it shows. The times in which it was frozen, or over 1 s behind, become faults like any other, and the old machinery
for "who surely, or maybe, reached whom" needed only to count to `agree`.

**Three outcomes, one mechanism.** A notice may now undo blocks that are still on their chain: it took a rollback back, its sequencer's node
stayed low for 8 s, or it was abandoned. In each case the judge first decides, from the records alone, whether the notice was allowed. If so it
*holds* those blocks: they fall, with all that follows, and return once they are posted or `agree` nodes show a new block on top. The old rules then
need no exceptions. The other design, weighed on paper, kept the truth as published and listed the times in which each rule must look away.
Every rule would have needed that list, and the held blocks' consumers would have been left out of it.

**An excuse now expires.** A consumer whose source comes back may stand. But nobody can know that it will come back, so after 10 s its chain must have been told.

**A retry has no recorded cause.** "Nothing that the others do causes a retry" is judged by elimination: the answer had been true for 2 s, every source had
enough healthy nodes, some node was faulty, and no validator had been disturbed lately. A stall of the machine itself would be blamed on the node.
The rule was left that strict, and it earned it. It found a 25 ms limit on waiting for a poll, and a retry at each settlement block when no node was spare.

## Without disputes

The judge used to copy Belay's old rule: a conflicting batch waited until it was known to be sound. That needed a second loop in the replay, a history of disputes for each chain, and an
excuse for every chain's retries while any was disputed. Now the batch displaces at once.

**A forged batch has two right outcomes:** Belay skips it, or it displaces first and is found invalid afterwards. Two ways to follow were weighed on paper. The judge could displace at once
and take that back if no notice came, but by then it has condemned the consumers for ever. So it skips a rival that can already be refuted, and lets a notice *hold* the published blocks,
as one does after an abandon. That needed one more case and no new mechanism.

**A notice is true of one moment.** Each block in a notice used to be tested alone. That passed a notice which joined a batch that settlement had dropped to blocks published since.
The judge now looks for a moment at which every named block existed and had fallen, with the rival on settlement. Only the ends of those stretches need trying. Blocks that may go either way,
such as the consumers of a rollback that was taken back, set no bound on the moment, because the promises leave them to the notice.

**One file of allowances.** "May trail" had three forms: the recorded lag for checks, the configured lag for conflicts, and a flat 2 s that also served for abandons and recovery.
`allowances.go` now has each under its sentence. Two figures there are the judge's own, as the promises give none: 2 s for Belay to catch up with a new block, and 1 s for which a notice may exist unseen.
In one place it is stricter than promised: an abandon, or a block taken for unposted, must be true of the last 2 s and not of the last 10.

## Readings of the promises
- While a chain has truly gone back to blocks that a notice undid, their logs are retry, and never invalid. Abandoned logs may be invalid.
- An announced rollback's clock starts when the announcement is acknowledged. Before any announcement or rival block, it runs only while the sequencer's node shows the rewind.
- "A block that has waited 8 s for a source is retry" does not say from when. The judge demands it 8 s after the block could be seen, and from then leaves such checks out of the timings.
- A conflict's clock, like any rollback's, stops while its chain's nodes are out of reach. It does not stop because they will not serve the posted blocks.
- A check at local-unsafe "rests on" a rollback that makes its block invalid, so it too is never valid after 10 s.
- A flood may not take the sequencers' p99 over 50 ms. That is demanded only if the same run keeps it outside floods.
- A block published just after an unseen rollback may be called cross-unsafe until the notice, like those before it.
- `cascade_ms` has rollbacks and settlement conflicts; forgeries and cycles are in `cascade_invalid_ms`. It is wall time:
  the promise's clock stops in a partition, but the figure does not. A stale valid is timed to its receipt. Only a block
  published after the first notice is timed from its publication.
- A counted check that is given up is timed to the end of the run, so giving up cannot improve `check_ms`.
- `longest_gap_ms` ignores answers to malformed and expired questions, which need no quorum and would hide a gap.
- Chains never stand still, so a validator "agrees with the truth" if every head is true as of at most 2 s ago.
- `freshness_ms` ends when some entry point first sees the level, so it errs on the slow side.
- `messages_per_second` counts rebuilt blocks too. `messages_kept_per_second` leaves out those that were undone.

## Does it catch anything?
Each test is a pair of stories that differ in one point: the good one passes, and the bad one breaks exactly the rules named.
A test fails if some rule has no such pair. Then a real validator had its answers spoiled at the front door, in ten ways,
through a 36 s run with a rollback, withheld batches, two partitions and a halt. Unspoiled, the run had no violation.

| The validator... | The rule aimed at | Violations of it |
|---|---|---|
| remembers valid for 1 s | not-valid-after-notice | 133 |
| says valid while halted | not-valid-while-halted | 781 |
| says valid without a quorum | not-valid-if-cut-off | 92 |
| says valid for a silent chain | not-valid-if-chain-silent | 127 |
| says invalid for not seen | invalid-only-if-false | 499 |
| calls cross-safe finalized | valid-only-if-true | 1,925 |
| calls finalized cross-safe | agreed-level | 960 |
| shows posted as cross-safe | safe-only-if-posted | 286 |
| serves the previous status | fall-has-notice | 8 |
| names one block too many | only-fallen-blocks | 2 |

The rules for nodes were also tried on a validator that still believed its first node, with three configured. In `node-faults.yaml` it gave 8 false notices,
259 levels on one node's word, and 331,352 retries with enough nodes healthy. The validator that followed had none, in 1.6 million tests of those rules.

## Cost
Single runs, on a busy machine.

| History | Facts, polls, checks | Judged in |
|---|---|---|
| `peak.yaml` | 110, 4 and 157 MB | 4.7 s (12.6 s of CPU), 248 MB |
| `faults.yaml` | 194, 8 and 378 MB | 11.6 s |
| `BenchmarkTruth`: 120 chains, 72 million messages, no checks | | 21 s on 4 cores, 2.7 GB |
| The same, changed to 12 chains, an hour, 2,000 messages/s | | 2.4 s, 359 MB |

The rules for nodes and `wait_ms` added about a fifth to the judge's CPU: 2.1 s for 1.8 s, on one history of 750,000 checks. `node-faults.yaml`, with
2.2 million checks and 39 nodes, is judged in 6 s. The table's rows are from before them.

A log is recorded as a 32-bit tag. Checks and polls are streamed, never kept. Judging each machine's checks where they
lie was dropped: every machine would need all the facts, and copying those to 12 machines is more than copying everything
to one. Gather the folders on one machine of the run, judge there, and fetch only the report.

## Its own mistakes
- Judging a run that was still going gave 77 false "not published yet": the answers were read later than the chains'
  files. Such a history is now judged only up to the moment when its facts were read.
- The rule keeps-up compared heights across branches. A validator 0.4 s into following a settled rival was flagged as 20 s
  behind the longer branch that had lost. The story "a level sticks on a settled rival of a longer branch" pins both sides.
- A rollback with no notice counted as a cascade of 0 ms, which flattered the median. It is now left out and counted, or timed to the run's end if it needed one.
- A posted block took a published one's place before anyone knew that it was sound, just as in the validator. Two models written from one
  wrong sentence agree with each other.
- Real runs found five more in the rules for nodes, and each now has a story. A lagging replica's view of a flapping chain was taken to be current.
  Lagging replicas can bring a block back after its chain has left it. The later notices of an abandon's cascade were taken for new abandons.
  Blocks built while a chain was abandoned could not fall. And retries were blamed on a spare node when the others were about to freeze, or on a flap in a chain that depended on it.

## Seven seeds that it could not explain
Each was run four times at aadf8e7, and the histories were kept. Every one recurred, and **in every one the judge was wrong**. The guess had been that some were Belay's.

| Seeds | Recurred, in four tries each | The mistake |
|---|---|---|
| 100047, 200253 | 4, 3 | A notice's blocks were all dated from the oldest excuse that any of them had. Now those with an excuse from the notice's own cause fall first, and the rules fell the rest. |
| 200005, 200045, 210135 | 3, 2, 1 | A block that was invalid *in the end* could not return after a rollback, though no notice had yet found it out. |
| 210125 | 2 | A block that its chain had gone back to "stood", though its rival was settled. |
| 210170 | 2 | Two rules chose a log's block by different windows. They now share one. |

Six of the seven need a flapping chain. Judged again, all 28 histories pass. Each mistake has a pair of stories in `chaos_test.go`, whose good half failed before its cure.

`no-retry-for-a-spare-node`, at ten times the load, could not be run again here. Its retries were all for the run's first block. Across machines, nodes stand on the anchor for long before the
start, so each is frozen until it shows that block, and the last to do so counted as a faulty spare for the next 2 s. A story shows that, and such a node no longer counts. If a replica was
truly over 1 s late with that block, the rule still blames it for Belay's slowness, and the history that would tell is gone.

## The first runs with the gate
Sixteen seeds of one round passed. Of 23 with three rounds, four were flagged, and **again the judge was wrong in each**. In two it had skipped a batch's invalid blocks sooner than Belay could. In two a forced abandon came
after 30 s or more with no quorum, and took blocks that were final by the truth, but whose batches Belay had never seen. The promises allow that, and it costs those blocks' consumers.
Three more runs were invalid: two offered too few checks on a machine with five times as much work as cores, and one had no quorum for as long as its chain was dead.

Of 49 more seeds of one round, two were flagged, both about forced abandons and both by the judge's mistake. That is its newest and least tried part.

`node-faults.yaml` ran twice on that crowded machine. The first run broke `no-retry-for-a-spare-node` 2,113 times in 0.2 s, for blocks rebuilt 2 s before, while a replica was frozen and the load average was over 200.
The second, on a later commit, broke nothing. The rule was left as it is: it cannot tell a slow machine from a node's doing.

Without the excuse for the second before a freeze, the Belay from before the gate breaks that rule in 3 seeds of the first 22 from 300000. Each of the three passed, once, with the gate.

One mistake was too kind, and no run could have shown it. The excuse for consuming from a hidden batch also covered a source that was published a moment after its consumer. It was seen in a dump of another block.

## Two mistakes about abandons
Seed 9561404, with two rounds and agents, was flagged twice in two runs against 12f1ce31, and each time the judge was wrong.

- It dates an abandon's falls a second before the abandon's notice was seen. A flap's notice came in that second, and was blamed for sending back a block that "was only abandoned".
  That history was lost, so a story in `chaos_test.go` stands for it. Dating the falls no earlier than the previous notice would be wrong, as that notice too may have existed unseen.
  So a notice is now judged without the falls of any later abandon. That is also stricter: such a fall used to excuse a false notice just before it.
- A block came back after a flap, at 31 s, and was reported live. The judge lets no block come back while its chain is abandoned, but looked only at when the abandon ended, not at when it began: 75 s.
  Judged again, that history passes.

## What it does not test
The simulator makes no oversize block, no blocks that share a timestamp, and no posted rival that consumes messages. The last two are judged only in scripted stories.
A posted rival that becomes invalid between its batch and Belay's reading it is taken to displace. Derived chains, restores and false declarations are not simulated. A validator that runs out of memory makes the run invalid, but is not counted under `isolation`.
If `agree` nodes lie, the report says so, but still counts the wrong answers. Elections in a flood are not recorded.

That a level never falls is tested against earlier statuses, not earlier check answers or `belay_block` replies.
The paths and waits in `belay_block`, `belay_exposure`, and a notice's cause and `messagesLost` are not compared with the truth.
A fallen block may be called either invalid or rolled back. Durability is demanded even if every disk that held a record was lost.
