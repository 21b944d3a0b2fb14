# A paced read barrier

**The problem.** At peak, the read barrier and the peers' streams took 0.85 of a core over three validators, in a review's profile, against a limit of 0.1. On a quick network nothing paced the rounds,
and each woke two writers, two readers, two more writers and two more readers.

| Option | Result |
|---|---|
| At least 1 ms between any two requests | The review's trial: 5.0 to 3.9 cores at peak, and a check's median from 1.3 to 3.0 ms. Halts, notices, and the second request after catching up would all wait too. |
| A token bucket | Not built. A client that awaits each answer would empty it, and then get 500 answers a second. |
| **2 ms between checks' rounds, for as long as the wait gathers more of them** | Chosen: `internal/cluster/pace.go`. |
| **The sender writes a small message itself,** if the socket says that it has room | Chosen. It saves the writers' wake-ups, for Raft too. |
| **A paced round asks only the nearest majority,** and the rest 2 ms later if need be | Chosen. Half the messages, and 2 ms more when that voter stalls. |

Every mark that counts for a question is still read after that question arrived.

## Measured

These are the runs at peak of [the cascade's path](cascade-path.md), with the pace and the direct writes together. Cores are summed over three validators.

| | Before | After |
|---|---|---|
| Requests in a run | 189,000 to 197,000 | 117,000 to 119,000 |
| Cores in the streams' writers | 0.24 to 0.27 | under 0.01 |
| In senders, which now write | 0.06 to 0.07 | 0.16 to 0.18 |
| In Go's scheduler | 0.55 to 0.61 | 0.40 to 0.48 |
| In all | 3.99, 3.82, 3.98 | 3.32, 3.78, 3.79 |
| A check's median, ms | 2.2, 2.1, 2.3 | 3.0, 3.5, 3.6 |

The host stole much of the last two runs' time. A write to a sleeping peer costs about 27 µs on that virtual machine, so only fewer messages can save more.

**Slow barriers wait for a core, not for the log.** At peak, the wait for the reply had a p99 of 14 to 20 ms, catching up 1 to 7, and applying a batch of records 1 to 2.

## A second round that was not needed

With 70 ms between voters, over a tenth of checks took a second round trip, and every notice half of one more. The asker read its own mark when the reply came. So each record that it had applied meanwhile had to reach a majority too.
It now counts its mark as of the request, and keeps its last 16 snapshots, to show the one that a voter's mark names.
In one rough run of each, the p99 of catching up went from 74 ms to 0.3, a check's p99 from 226 to 185, and the median cascade from 369 to 354.
