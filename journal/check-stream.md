# The check stream

## The problem, and the limit

At de916af3 a check took 460 bytes both ways. A batch was answered as a whole, so one check that needed a poll of the nodes delayed the rest. A check with a wait was sent twice, and decided three times.
The front door took 0.69 cores at peak and 1.15 at 120 chains, and Meridian's entry points took 4 at the target.

The limit is about 96 bytes a check, and four system calls a batch. Version 1 takes about 80, as its numbers are varints.
An earlier throw-away stream took the client and front door from 3,700-3,900 ns a check to 1,800-2,050 at 400,000 a second. At 13,000 a second it took them from 47,000-58,000 to 29,000-41,000.

## The carrier

| | |
|---|---|
| A protocol of our own after an HTTP upgrade, or another port | Many proxies pass only WebSockets. Keys, TLS and shares would need a second path. Not built. |
| Binary bodies in POSTs | They pass every proxy, but a batch is still answered as a whole, and a wait needs a second request. Not built. |
| **A WebSocket subprotocol** | The listener, its turns and its accounts already serve WebSockets. It costs the masking of each byte sent. |

Some proxies pass no WebSockets, and de916af3's client worked through them. So a handshake that fails in any way makes the client post JSON, and try again in the background.

The validator decodes a frame into the same exchange as a JSON body, and a fuzzer holds the two to the same questions.

## What it gains

`go test ./client -run - -bench Carrier` gives the CPU time of the client and the front door together, with a backend that costs nothing and a tick of 1 ms.
These are three runs on 4 cores of a virtual AMD EPYC with no AVX-512, whose host was busy.

| Checks a second | JSON, ns a check | Stream |
|---|---|---|
| 400,000 | 3,473, 3,531, 3,539 | 1,811, 1,934, 1,917 |
| 13,000 | 23,427, 23,365, 24,276 | 21,463, 21,906, 21,648 |

At the low rate the stream gains under a tenth. A tick costs about 280 µs whatever it carries: two writes, their reads, and the threads that these wake.
In the client a batch still passes through three goroutines on its way out. Merging them is untried.

These parts were not timed apart:

- The stream's reader finishes each check as its answer comes, and does not wait for the batch.
- The WebSocket library writes a client's frame 4 KiB at a time. The client gathers those into one write.
- Results for malformed checks leave with the next frame of results. Otherwise one in a hundred would double the writes.

## Two million checks a second was not shown

The aim is 2 million a second on one validator of 4 cores, at a p99 of 50 ms. `meridian capacity --stream --batch 256` offered 1.5, 2.05 and 4 million, in three runs on that machine's 32 cores.
No answer was wrong, but **every step missed,** and most left over half their checks unanswered. The best answered 1.4 million a second, late.

Those runs do not give the validator's limit. In each, the machine used about 660 core-seconds and waited 610 to 680 more for its host. The validator never had over 3.3 cores.
The generator took 6 to 16. It makes five scalar hashes for each message that it has not kept.

In the validator's three profiles, reading and decoding took 55 to 57% of the stream's time, and deciding and writing the rest. Hashing the half of the checks that give `messages` was 21 to 24% of the whole.
A rough profile with AVX-512, at 300,000 a second on busy cores, gave 1,650 ns a check: 290 to decode, 680 to decide, and most of the rest for each frame.
One more rough run, with AVX-512 and a load average near 90, missed 2.05 million too. Its best step answered 1.76 million a second, late, on the 2.84 cores that the validator got.
Next: repeat the search on a quiet machine, and have the generator hash in batches.

## Mistakes on the way

- **A stream pinned a load balancer's client to one validator,** even one with no quorum. Posts had been balanced one by one. A client with one URL now opens a new stream when its validator is unsure.
- **Each small frame allocated a new exchange.** It drew on the pool of large ones, and returned to the pool of small ones. That was 6% of a profile at 13,000 a second.
- **`CheckAll` read each call's outcome to see whether its batch had failed.** The reader does not write that, so a batch that had moved to a second validator looked failed.
