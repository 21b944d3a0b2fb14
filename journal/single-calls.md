# The OP Stack's single calls to a validator

**The problem.** A stock pool sends each check as an HTTP request of its own. A validator of 4 cores held 60,000 a second, at 35 µs a call, and the aim was 100,000.

## The roofline

A call needs one write, one read that finds it, one that finds nothing, and its part of an `epoll_wait`. Over loopback the write also runs the receiver's half of TCP.
Profiles put those at 8 to 11 µs on a virtual Xeon, and reading and deciding the check at 2 to 3. With about 0.7 core for peak's blocks, 4 cores could do about 250,000.

## Where the time went

This was the validator's whole profile at 50,000 a second, as a sole voter on a busy machine.

| | Share |
|---|---|
| Writing; reading | 13%; 11%, of which 4 for taking turns |
| Deciding | 9% |
| Beginning a round for each call | 5% |
| fasthttp's parsing, its loop and three deadlines for each call | about 10% |
| The exchange, its memory, two hashes of the key, and a second wake-up | about 12% |

## The options

| Design | Result |
|---|---|
| Two loops on `epoll`, each sweep one batch | A reviewing model's trial held 44,000 a second on 2 cores, against 16,000. Bare fasthttp cost 0.9 core at 32,000, and bare `epoll` 0.8, so the gain was the batching. It had no TLS, time limits or budgets. |
| The same, taking connections over from fasthttp | Not built. Go's own poller would still be woken for each packet, and TLS would need a reader that never blocks. |
| Trimming the general path | Not built. By the table it saves a fifth, and the aim needed two fifths. |
| **A shortcut beneath fasthttp** | Chosen. [`shortcut.go`](../internal/rpc/shortcut.go) has the rule. |

The shortcut is no server. fasthttp's parser reads each header that differs from the last, and whatever is not a plain single check goes to fasthttp untouched.
The connection's goroutine wakes once for each call, and others write the replies, 64 at a time. Calls are submitted every 0.5 ms, or at once if they come alone.

It is not taken behind a proxy that names its clients in a header, or without a key. Those calls have the general path. A key's there still share batches.

## Measured

With three voters, on a busy Xeon, three steps at 100,000 a second had a p99 of 41 to 42 ms, on 2.7 cores. The kernel's calls were 34% of that profile.

These are three alternate runs of three steps, on 16 quiet cores of a virtual EPYC with no AVX-512. The load's generator shared the other two voters' cores. *Before* is a8bceb42. *After* also has other work on checks, and the first part of [a patch](experiments/floods-that-crowd.patch) that these calls do not reach.

| | Checks a second | p99 of the nine steps, ms | Steps within 50 | Cores |
|---|---|---|---|---|
| Single calls, before | 60,000 | 97 to 192 | 0 | 3.6 to 3.8 |
| After | 100,000 | 30 to 217 | 1 | 3.2 to 3.6 |
| After, on 2,000 connections | 120,000 | 192 to unanswered | 0 | 3.7 to 3.8 |
| JSON batches, before | 800,000 | 52 to unanswered | 0 | 3.2 to 3.6 |
| After | 800,000 | 28 to unanswered | 2 | 3.0 to 3.4 |

So a call costs about 33 µs of the whole validator there, from 62, and **both aims are missed on that processor.** The median was mostly 6 ms. We take the tail for the moments when every chain's block is hashed, but did not trace it.
The barrier's pace has also risen to 5 ms at such rates, and 1,024 connections can carry 100,000 a second only while a call takes under 10 ms. A sweep on `epoll` is what is left to try.

## JSON batches

At 800,000 a second, scanning took 30% of a validator, deciding 30%, and HTTP 11%.
Finding a string's end and decoding hex eight bytes at a time took a batch of 100 from 65 to 61 µs with access lists, and from 123 to 105 with whole messages. Each is the best of 25 runs of `BenchmarkAnswer`.
We had guessed that it would halve the scanning. What is left is a call for each token, which only a second scanner for one order of fields could save.
