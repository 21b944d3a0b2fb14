# The judge

## The problem
Millions of answers must each be held against a truth that moves, by a model that shares nothing with the
validator. `meridian/internal/judge` was written from [the promises](../docs/promises.md), without reading
`internal/safety` or `internal/validator`.

## The model
Every consumed message is compared with every block that ever stood at the height that it names. The chains' and
settlement's records are then replayed in order of time, which gives each block its true level at every moment.
An answer is right if it was right at some moment between its sending and its receipt, widened by the stated
clock error. The eight promises are split into 24 rules, which `report.json` tallies one by one.

**Where two outcomes are allowed.** If a log vanishes and later reappears, its consumer may stand or fall. Two designs
were weighed on paper. Keeping a "may have fallen" truth beside a "must have fallen" one fails because the doubt spreads to every
descendant and consumer, for ever: after one such block, containment is never examined again. So the doubt stays on the one
block, as an *excuse*. If a notice names that block, it falls, with all that follows; if none does, it stands.

## Readings of the promises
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

## Cost
Single runs, on a busy machine.

| History | Facts, polls, checks | Judged in |
|---|---|---|
| `peak.yaml` | 110, 4 and 157 MB | 4.7 s (12.6 s of CPU), 248 MB |
| `faults.yaml` | 194, 8 and 378 MB | 11.6 s |
| `BenchmarkTruth`: 120 chains, 72 million messages, no checks | | 21 s on 4 cores, 2.7 GB |
| The same, changed to 12 chains, an hour, 2,000 messages/s | | 2.4 s, 359 MB |

A log is recorded as a 32-bit tag. Checks and polls are streamed, never kept. Judging each machine's checks where they
lie was dropped: every machine would need all the facts, and copying those to 12 machines is more than copying everything
to one. Gather the folders on one machine of the run, judge there, and fetch only the report.

## Its own mistakes
- Judging a run that was still going gave 77 false "not published yet": the answers were read later than the chains'
  files. Such a history is now judged only up to the moment when its facts were read.
- The rule keeps-up compared heights across branches. A validator 0.4 s into following a settled rival was flagged as 20 s
  behind the longer branch that had lost. The story "a level sticks on a settled rival of a longer branch" pins both sides.

## What it does not test
That a level never falls is tested against earlier statuses, not earlier check answers or `belay_block` replies.
The paths and waits in `belay_block`, `belay_exposure`, and a notice's cause and `messagesLost` are not compared with the truth.
A fallen block may be called either invalid or rolled back. Durability is demanded even if every disk that held a record was lost.
