# Auditing several nodes

[The audit](../audit/README.md) was written for one node a chain. When the promises gained **nodes** and **isolation**, it had to learn
of replicas, liars and floods, and still know nothing of Belay's code.

## One world, with every arrangement

The choice was between a second network with three nodes a chain, and one network in which each chain is set up differently. The second
was taken: every old scene then also tries a marked sequencer, replicas that keep the old branch, and a single node. No scene is played twice, so
the short audit grew only from about 75 s to 2 minutes.

## Forbidding a retry on a busy machine

"One faulty node causes no retry" is the first promise here that a slow machine can break. Three ways were weighed:

| | Why not |
|---|---|
| Allow a share of retries | A node whose fault costs one burst of retries would pass. |
| Leave out checks that were answered slowly | That hides the very fault, since a dead node makes answers slow. |
| **Probe `/healthz`, and leave out the second after a slow probe** | Chosen. That probe needs no node and no quorum. A scene that stalls have spoilt is drawn out, so that the rule has something to examine. |

On two cores of a busy shared machine, a short audit saw 1 to 20 stalls. With that machine's load at 400 it saw 190, and no false violation.
What it leaves out: a fault of a node that stops a whole validator for 150 ms would be excused.

## Wrong guesses

Each of these rules or scenes failed a run in which Belay was right.

- **A retry beside a faulty node is that node's doing.** A real reorganization of settlement, in the same scene, gave retries for a moment. The rule now leaves out the 2 s after one.
- **Frozen nodes cause no wrong answer.** Until they count as frozen they are heard, and an answer may trail with them. For those 8 s, 117 checks of the new branch's logs were called invalid.
- **An invalid block is never live after its notice.** An abandoned chain's blocks are only rolled back. They return with the chain, and fall again a moment later.
- **A halt that got no answer may be in force for ever.** That is so, but one such order then excused every later retry, until a rule examined nothing and failed.
  Without that excuse, retries showed that had another cause: a validator that had lost its disk fetches old logs only when asked.
- **A dead replica learns nothing.** The audit's own did, and came back with a block that made the old branch return.
- **Porcupine is quick enough.** One short run gave up after 2 minutes: it tried every subset of overlapping reads. Reads with equal
  results are now taken in their order, which loses no history, and that record takes under 2 s.

## Whether the new rules bite

Besides the doctored records, the audit itself was sabotaged, once each:

| Sabotage | Failed |
|---|---|
| Two nodes of three ail, in place of one | no retry for a faulty node; `silent`; support |
| The made-up sibling stands for 1.5 s, in place of 25 ms | containment; no made-up block is live |
| An announcement is recorded, but never sent | never valid for an announced block |
| A check asks for half of the wait that is recorded | retry only when its time is up |
| `tuning.block_allowance` of 5 s, with a liar beside a dead node | Nothing. Belay doubts such blocks at once, without that allowance, so only a doctored record has failed the rule of 1 s. |

[The findings](#findings) list what it then found in Belay. The worst, which ended every validator, came from an old scene that only the full audit played.
A brief scene of that kind is now in the short one.

## Four seeds that failed

Seeds 11, 12, 14 and 22 had each failed once, and their records were gone. Played again in full at aadf8e7, with five voters, 12 and 14 showed none of
their old violations. A seed does fix the blows, though. In both, a chain rolls back just before every validator crashes, and posts its new blocks
while they are down. Meanwhile another chain loses blocks that those may have consumed.

| Guess | Directed scene | At aadf8e7 |
|---|---|---|
| Belay acts on a batch that settlement has dropped, as it did in the simulation. | A batch lands as all crash, or as the leader is paused, and is then dropped. | No violation in 15 crashes and 60 pauses. The first guess was probably wrong. The scenes stay. |
| Belay acts on a batch that is invalid, for a reason that it has yet to see. | While all are down, a chain posts a rival that consumes from a block which was just rolled back. | **The audit of that commit fails 8 plays of 10 as 14 and 22 did** (the cause is untrue), **and 5 as 12 did** (a notice, and the status after it). |

Trials were meant to prevent that, and could not: a trial judges the batch against what Belay knows, and it reads settlement before the other chain.
So Belay broke the promise of the time, that a batch displaces blocks only once it is known to be sound. It did little harm, as the chain had itself
dropped those blocks, and the next notice was right. That promise is gone. The same record passes the present rules.

Seed 22's flood recurred with seed 12. It had 24 senders, each waiting for its answer, and a validator may keep that many waiting without refusing one.
The senders now double until each validator turns a request away.

**Seed 11 did not recur,** in 33 plays of its scene at aadf8e7 and 8 at d17622e. That scene ends with a deep reorganization of settlement, and only two reports were wrong. So the
likeliest cause is a report made as batches are dropped and taken again. A scene now does that ten times in a second and a half, under a stream of such
reports. It found nothing in 120 reorganizations at aadf8e7, or 80 at d17622e.

## Measuring the lag

An answer may trail the truth by the nodes' lag. Each scene used to declare a lag, which then covered every chain: 1 s where nodes trailed by half of that.
The record already had the head that each node showed, so the lag is now worked out from that, for each chain. A scene cannot claim more than it caused, and a new scene need claim nothing.

## Following the notices

A forged batch may now displace published blocks, or be skipped. The truth must pick one, but the audit's chains need it as they run, before any notice.
They go on as if the batch were skipped, and learn otherwise by obeying. The rules pick afterwards, from the notices. That is sound only if the displaced blocks are not posted
meanwhile, so the chain withholds its batches in that scene.

The first version took any later conflict at that block for the forged batch's, and failed a run in which Belay was right.

## Whether the later scenes bite

Against aadf8e7, which has the defects that they are aimed at, each of these failed at its first play:

| Scene | What the record shows |
|---|---|
| An abandoned chain loses its batches | No notice for their consumers, which were still valid 30 s later. |
| A batch is off by one | No validator showed the true heads in 30 s. |
| Settlement's nodes freeze as it drops batches | A chain was sent back to a dropped block, and four sound blocks were refuted. |
| A voter returns on its disk from before there were others | It answered alone: valid through a halt, a lower finalized head, and other notices under the same numbers. |

## A flood that starved the audit

With five voters, 768 senders left one validator unharmed. With 3,072 the flood bit, and rollbacks were reported 3 s late, or not before the next. That was not
Belay. The senders shared a process with the chains' nodes and the relays, and the record shows that process missing its own blocks by half a second, with 251 stalls in 82 s.
It may also have run out of files. Each validator's flood now comes from a process of its own. On the same busy machine there were then 4 stalls in 28 s, and no notice was late.

## The first full audits of the gate

| Seed, voters | What failed | Who was wrong |
|---|---|---|
| 31, 3; 32, 5 | A voter on its disk from before the others answered alone. | Belay. That build lacked the cure. |
| 31, 32 and 33 | A reader that restarted beside frozen nodes took them for healthy, and the chain for heard. | Belay. |
| 31 | A block was live that was built on replaced ones. | The audit. They had returned, and the block had only just lost to a batch. |
| 31 | A rolled-back block was live again, by a batch that settlement had dropped. | The audit. Settlement's nodes trailed, and showed that batch after the notice. |
| 33 and 35, 3; 34, 5 | **A settled log was called invalid,** with one of settlement's nodes lying and one dead. Once in a million checks. | Belay. A scene aimed at it gave 1,001 wrong answers in 25 plays, none in 20 at aadf8e7, and none in 25 after the cure. |
| 34 | An acknowledged halt seemed to be missing. | The audit. The order had given a first halt, which another operator lifted. Belay halted again, so as to acknowledge only what is in force. |
| 34 | One validator turned nothing away in a flood. | The audit: see above. |
| A short one | `belay_block` called a block unknown that a notice had just named as invalid. | Belay. |

At bd4880e, with those mended, seed 36 with five voters held all 82 rules: 521 s of scenes before the restore, and 1.6 million checks. That is one run, after five that failed.

## The flood starved the audit again

Three full audits of eight, on machines of 8 cores, had a rollback with no notice in a flood. Their records were gone. There were three suspects: Belay's
following of chains, the audit's nodes, and the rule. To tell them apart, the audit now records when its own process is late, and its timeline shows when each block was first reported.

On 8 cores, with three voters and a flood, the kernel's `schedstat` gave the validators 5 to 7 cores, the senders under one, and the audit half of one. Its threads waited
for a core 8 to 10 s in each second. Each validator takes all the cores that it sees for its own, and offers half to the public. Each also has a session, and so as large a
share as the audit and all the senders together. But the audit serves every node, and carries every byte between validators. Once a round trip took longer than a block, reading a head never caught up.

Validators and senders now run on three quarters of the cores. These runs had eight floods each, five voters, the same seed and the same Belay, on 8 cores of a machine that others kept at a load of 35 to 100:

| | Sharing all 8 cores | On 6, with 2 kept |
|---|---|---|
| The audit was over 50 ms late | 524 times, by up to 952 ms | 5 times, by up to 73 ms |
| A block was first reported after: median, worst | 2,509 ms, 15 s | 133 ms, 680 ms |
| Rolled-back blocks that lasted over 0.55 s, and were never reported | 19 | 0 |
| The slowest halt | over 2 s | 1,084 ms |
| Requests turned away | 20,652 | 32,129 |
| Rules broken | 3 | 0 |

That is one run of each. Belay did better with fewer cores and a larger flood, so it was not the one that starved its following. The first report includes the wait for the next status, which is asked for every 100 ms.
`nice` was not tried: it has no effect between sessions where the kernel groups by them.

The rule was also stricter than the promise. It wanted a notice for a block that lasted 0.6 to 0.9 s, which a delay far under 2 s can hide. Such a block now needs none, but
its consumers must be told within the same 2 s. The bad run above still breaks the new rule 10 times in 11.

## The audit against the promises, once more

Each sentence of the promises was set beside the rules. Three rules were too wide, and [are narrowed](tests-replaced.md#in-the-audit-since-aadf8e7). These had no rule or no scene, and now have:

| Added | Against aadf8e7 |
|---|---|
| `abandon_after` | Fails at its first play: a chain is abandoned as settlement comes back. |
| Liars in turn | A false `finalized`, within six plays. The first version killed the first liar, and found nothing: its old lie counted only while it went on answering. |
| `belay recover`; rejoining in 15 s; a block that has waited 8 s; the oversize alert; a key that talks nonsense; a flood of subscriptions | Not run. Only doctored records have failed them. |

Two of these first proved nothing. The narrower rule on cross-unsafe would have rejected no block of a full audit, until a scene consumed a log after its notice. And the flood got 16 subscriptions, until
its subscribers were given a start on its senders. They now reach the limit of 1,024, though most are closed once the senders come.

A third, on the block that waits, examined nothing in seed 214, and so failed that audit. Its scene had left the checks to chance, and now aims them.

One allowance is still wider than the words: a node counts as frozen a tick (300 ms) after its four block times, as no validator can date a block better than its poll.

## Old failures of the simulation

Both seeds replay at aadf8e7. In 178275108735 two chains post forged rivals in one settlement block, at 2 s, and each names a log at the other's height. Both were still waiting 50 s later. With a
patch that refutes a log which neither rival has, the seed passes.

Seed 555000014608 looked the same, and that patch cures it too, but only by changing the run. That guess was wrong. With the bound raised to 80 s, the records show no deadlock: some twenty forged
batches had queued up while the chains were out of reach, and from 52 to 74 s they were refuted in turn, a few at each of their sources' blocks. The gate is no quicker. Twenty forged batches in one settlement
block, each naming an unposted log of a chain with 2 s blocks, took 40 s. A refutation wants a sign of life from after its block was seen, and a block counts as seen only when it enters the branch.
Dating it by its batch would let one sign serve them all. That is not built.

A review had also seen three late cascades in 2,800 seeds, with a patch that holds records back, and had not kept them. Seeds 1 to 2,800 with that patch had two, which may or may not be among them.
In one, two forged rivals named each other's height. In the other, a forged message named a chain that had posted 15 forged batches, and was still in dispute at the end.

## Findings

| | What the audit saw | Cause | Shown by |
|---|---|---|---|
| 1 | A settled, canonical log was answered `invalid`, and sound blocks that consumed it were refuted for ever. | An unposted block was confirmed only by its chain's node, which goes on serving it after settlement has taken a rival. | `-only "which are then consumed"` |
| 2 | Logs that settlement had displaced, and their dependents, were still valid at cross-unsafe after 10 s. | The same. | The same. |
| 3 | A chain was told to rebuild on a forged block. A second notice took that back. | A batch had a sound block under a forged one. The first displaced the published blocks, and the notice named the batch's last. | `-only "under a forged"` |
| 4 | Every validator panicked, on the same record. | Nobody heard a chain while it rolled back, and its new blocks were posted and finalized. One record then both replaced blocks and finalized their rivals, and the log index was told of the replaced ones. | `-only "nobody can hear a source"` |
| 5 | A finalized log was answered `invalid`, for a few milliseconds, to checks that had been waiting. | The same, where the replaced branch was long enough not to panic. | The same. |
| 6 | A settled log was answered `invalid` by a validator that had just restarted, until the notice of the conflict. | Not known. While every validator was down, settlement had reorganized and taken other blocks. | Once in eight full audits, with `-seed 7` |
| 7 | One check got retry after 258 ms, just after the link to one node of three was cut. | Inferred from that time: a check waited only 250 ms for a healthy node that was late. It now waits for a second. | Once in eight full audits, with `-seed 6 -voters 5` |

[The journal](bugs-found.md#in-the-gate-by-the-audit) lists the later findings. The first five here are fixed, though the promises now allow the third. For the first two, such answers now need settlement's head too. The price is that while no validator can reach settlement, a
forged message waits instead of being refuted, and after 8 s checks below cross-safe get retry. Neither needed a cut link to show:
the first appeared in the milliseconds before a settlement block was read, and the second just after a quorum came back.

## The time of day

Belay came to hold timestamps against the voters' clock. The audit's began in 2023 and ran 2.5 times too fast, so no node counted as current, and it failed at once.
Its blocks now carry the time of day. Rings and late consumers no longer get a second of their own, as ten in a row would run ahead of the clock. A frozen world keeps settlement building, as each notice waits for a block of it.

The short audit then passed with no other change. The long scenes broke three rules, all for one cause. Settlement's blocks come every 0.9 s, and out of turn, so some share a timestamp, and its next block is always due.
A notice therefore waits for a block that is dated a second after its proof, which takes up to 2.9 s in place of 1.

| Seen | Allowance |
|---|---|
| A low head's notice came after 10.27 s, 0.17 s after that block. | It is due 1 s after that block. |
| Logs of the new branch got retry for up to 2.7 s, until the notice. | They are owed valid from 1 s after that block. |
| By reading: a rollback in a flood could not be told within 2 s. | The flood may still delay the proof by 1 s. |

Timestamps that are rounded up would have hidden this, but no real chain publishes a block before its timestamp. A least gap of a second cannot be kept through reorganizations that build 20 blocks at once.
With these, one full audit (seed 1, three voters) held all 87 rules over 1.5 million checks.
