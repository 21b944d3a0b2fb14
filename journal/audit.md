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

[The findings](../audit/README.md#findings) list what it then found in Belay. The worst, which ended every validator, came from an old scene that only the full audit played.
A brief scene of that kind is now in the short one.
