# The pool's single calls to an agent

A stock pool sends each check as an HTTP request of its own. An agent's core answered 6,000 a second, and the aim was 25,000.

## The floor

A call needs one write and about two reads. Those took about 12 µs of the kernel in the profile, so no core can do much over 80,000.

| Design | Result |
|---|---|
| A loop on epoll that sweeps the ready sockets | A reviewing model's trial held 20,000 a second on 0.7 core. It had no time limits, and was an HTTP server of our own. |
| **fasthttp, and one strict decoding of a plain check** | It holds 25,000, and took 0.77 core at 20,000. All else goes to go-ethereum's server, as before. |

Both ways call the same method, and a test holds the quick one to the other's replies.

## What each change gains

[`filter-calls.py`](experiments/filter-calls.py) gives a real agent one core, before one validator that takes in 20,000 messages a second. The cores were its own, on a machine that was otherwise full. A run has three steps of 6 s, on 512 connections, and checks every answer.

| Server | Calls a second | The agent's µs a call | p99 of each step, ms |
|---|---|---|---|
| Before, three runs | 6,000 | 113 to 117 | 22 to 25, but for each first step |
| Before | 9,000 | 115 | over 280 |
| fasthttp alone | 6,000 | 121 | 27 to 43 |
| The strict decoding alone | 6,000 | 78 | 18 |
| Both | 6,000 | 61 | 16 to 17 |
| Both, three runs in turn with the first row's | 25,000 | 33 to 35 | 24 to 44, and once 56 |
| Both | 30,000 | 36 | thousands went unanswered |

So 25,000 is near the edge: one step of nine missed the 50 ms. A call costs less at a higher rate, as more share each wake and each frame to the validator.
The old server closed a new connection that was idle for 5 s, which cost each first step 512 calls. That bound is now 10 s.

Of the 34 µs, the kernel has 12, decoding 5, the check and its client 9, and fasthttp and the scheduler most of the rest. The validator's own scanner could save about 4, but it would have to leave package `rpc`. That was not tried.

## Relaying receipts

At the target, a reviewing model saw agents fall from 0.52–0.55 core to 0.44 with one Go processor each, and a pause of 2 ms to gather frames. Here each was tried alone, side by side, with 12 chains and 40,000 messages a second.

| Change | Agents' cores |
|---|---|
| None | 0.138, 0.126, 0.137 |
| `GOMAXPROCS=1` | 0.124, 0.112, 0.116 |
| `GOMAXPROCS=2` | 0.130, 0.135, 0.130 |
| The pause | 0.148, 0.140, 0.144 |

Neither was taken. The pause gains nothing. One processor gains about a tenth, but a node's JSON receipts would then hold up the sequencer's calls and the pool's. An agent that only relays pushes can be given that variable.
The scheduler is only 7% of an agent's profile. TLS's encryption has 30%, system calls 29%, and new frames 8%. Each block is sent twice, once for each hashing.
