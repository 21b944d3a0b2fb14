# Trying to break the last changes

A model that had written none of them read the product's changes from f62500d0 to b082eee8, but for the gate's restyling, and tried to break them.

## What broke

### An abandoned derived chain that replaces a credited block

Real processes ran one scene in seven ways. A derived chain replaces a credited block with a safe rival, and another chain consumes from that rival.
The chain was not abandoned, abandoned and back, forced out, readmitted, retired, voided or restored.

| When | What went wrong | The rule now |
|---|---|---|
| After any abandon | The rival's log was invalid for 1.1 s, though the nodes showed it. | An abandon shows a log absent only while the nodes are silent. |
| The chain was back | The sound consumer fell for ever, in the moment between the rival's notice and the abandon's end. | A wait for any block that is not final first gives the chain time to return. |
| The chain was retired by force | The replaced block was finalized, and the consumer was called forged. | A rival un-posts a retired chain's block too. |

A validator that cannot hear the chain still [believes the abandon](../docs/guarantees/known-issues.md#wrong-answers).
The price of the first rule is that a forgery of a forced-out chain's credited log waits for that chain's next block, as it does with no abandon.
The simulation had missed all three. It gives an abandoned derived chain no new batch, and retires no chain.

### A very slow validator took its share back

It did so whenever the others had been busy for a second, which they are in every round once they are three quarters loaded. Its blocks then waited to be overtaken, behind all of the others' own.

The table has the longest wait for a round of large blocks, in the planner's model of three validators. Blocks come every 2 s. The first five rounds of the steady rows are left out.

| Case | Beside a dead one | One that takes 5 s | One that takes 60 s | Either, now |
|---|---|---|---|---|
| Steady: 120 chains, 300 ms a fetch | 1.5 s | 1.9 s | 1.9 s | 1.5 s |
| Steady: 120 chains, 350 ms | 1.75 s | 6.2 s | 12.3 s | 1.8 s |
| A burst of three rounds: 60 chains, 300 ms | 6 s | 10.2 s | 13.3 s | 6 s |

Now it takes its share back only if some fetch has taken under a second, since the race that it lost began.
To wait for 3 s of overload cured the steady rows, but not the burst. With 12 chains, no share is ever taken back.

`TestASlowValidatorTakesItsShareBackWhenTheOthersCannotCarryIt` had every fetch slow, and now has half of them so. It still fails if no share is taken back, and its author has read the change.

**One lateness is left,** which also shows if no share is taken back. With 120 chains and the others three quarters loaded or more, a validator whose fetches take 1 s makes a round take up to 4 s, and not 1.5 to 1.75 s.

### A chain's name was dear

Any public call could give a name, and listing the names searched the configuration once for each chain. That search took 25 ms with 1,000 chains, on a busy machine, and `belay_gate` may work for only a few. It now uses a set. No test times it.

### The client's retries grew without limit in JSON

A later change stopped the stream from rewarding a retry that no validator could hold. JSON still did so, and 10,000 checks made 124,000 attempts in 2 s.
Now they make 61,000, which is two for each pass: one to ask, and one to be held. Recovery from an outage was not timed again.

## What held

| Change | How it was tried |
|---|---|
| Lookups in stages, final blocks, and the table of blocks | 650,000 mixed lookups under the race detector, while segments closed and blocks were corrected and evicted. No forged claim was found, nor a rival's as final. The table kept no more blocks than the queues. |
| `data/last-known` | With real processes and no quorum. A cut or empty file shows no state. A later format stops the validator. After a restore it shows the lost cluster's state, marked stale, until the voters meet. |
| A void, a readmit and a restore of a forced-out derived chain | The scene above. They showed no further wrong answer. |
| Waiters' memory of their logs, the longer pause of held checks, and `fellOvertaken` | Only read. |
| The log copy's order of writes, and the backfill's parents | Only read. |
| Names in JSON-RPC | Only read. A misspelt, empty or ambiguous name is refused, and halts nothing. A name that reads as an ID, such as `10`, is taken for that ID, as the commands take it. |

`abandon_after` on a derived chain was not run, nor was `data/last-known` on a full disk.
