# A paced read barrier

**The problem.** At peak, the read barrier and the peers' streams took 0.85 of a core over three validators, in a review's profile, against a limit of 0.1. On a quick network nothing paced the rounds,
and each woke two writers, two readers, two more writers and two more readers.

| Option | Result |
|---|---|
| At least 1 ms between any two requests | The review's trial: 5.0 to 3.9 cores at peak, and a check's median from 1.3 to 3.0 ms. Halts, notices, and the second request after catching up would all wait too. |
| A token bucket | Not built. A client that awaits each answer would empty it, and then get 500 answers a second. |
| **2 ms between checks' rounds, for as long as the wait gathers more of them** | Chosen: `internal/cluster/pace.go`. |
| **The sender writes a small message itself,** if the socket says that it has room | Chosen. It saves the writers' wake-ups, for Raft too. |

A request still begins after each question that it serves, so no answer rests on an older reply than before.
