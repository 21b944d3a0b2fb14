# Deciding a check

**The problem.** A review profiled de916af3. Deciding one message took 3,900 ns at 12 chains and 7,700 at 120. The hardware needs about 125 ns: one SHA-256
and one touch of memory. Deciding and holding took 0.5 of 4.2 cores at peak, and 1.55 of 8.3 at 120 chains with 60,000 checks a second. There were four causes.

- A batch was decided on a guess of the state, again if the guess was wrong, and all of it waited for the poll that one forged check needed.
- Each request with a held check had a goroutine, timers and a subscription to whole chains. Checks in doubt were all decided again every few milliseconds.
  While one chain was silent, the p99 of checks that did not depend on it went from 10 ms to 8 s.
- Each message worked out its block's level, and whether the block stands.
- Each fingerprint was a cache miss of about 380 ns, one after another.

The review's throw-away build tried the cures, at half the target. Parking checks by block took holding from 0.64 to 0.19 cores. A table took deciding from 1.65
to 0.73, vouching from 0.32 to 0.05, and matching from 0.46 to 0.37. Huge pages gained nothing clear.

## What was built

| Change | Where |
|---|---|
| One queue for each request or stream, with one timer and no goroutine of its own | `check/queue.go`, `held.go` |
| One decision, after the barrier. Checks that need a poll go on in groups, by the chain that they need. | `check/round.go`, `checker.go` |
| A held check waits for one block. One goroutine looks whether unvouched blocks stand again. | `check/topic.go` |
| A table of blocks, and 64 look-ups at a time, for checks and for the digester | `match/table.go`, `logindex/lookup.go` |
| A chain's observation is kept until one of its nodes answers, the state changes, or 100 ms pass | `check/heard.go` |
| A stream that stays behind refuses whole frames | `check/backlog.go` |

**The table has no rule of its own.** The throw-away kept a block vouched for 200 ms, across states, and guarded that with global counters of falls and doubts. That is a
second copy of the rule, and each new kind of doubt would have to remember it. Here a row serves one state, and "stands" is what the plain rule says 100 ms ahead, on exactly
the readings that the validator has now. Any reply ends it. So no answer rests on an older reply than before. `TestTheTableChangesNoAnswer` holds the two equal on random
histories. It caught six of seven planted defects. The seventh added 100 ms to the allowance, and got a test of its own.

**The price.** A poll now begins after the barrier, and not beside it. So on an idle validator an invalid or cross-safe answer takes the sum of the two round trips. One
stream is decided on one core, and a slow read of the disk delays the rest of that stream.

## Measured

The builds are 88c4e78b, which has only the queue, and the same with all the rest but the refusals. Checks went as JSON. They ran in turn, three times, on a
32-core virtual AMD EPYC with no AVX-512, with the three networks side by side. In three of the six runs the host took about five cores away.

| | Without | With |
|---|---|---|
| `real-peak`, first 19 s, 2 cores a validator: their cores in all | 3.68, 3.43, 3.67 | 3.17, 3.20, 3.30 |
| The same: check p99, ms | 391, 15, 1,026 | 13, 290, 30 |
| Peak, 2 cores a validator, one chain silent for 17 of 22 s: cores | 5.35, 5.18, 4.96 | 4.46, 4.15, 4.59 |
| The same: p50 of the other checks, ms | 89, 143, 69 | 16, 18, 8 |
| The same: their p99 | 3,453, 2,390, 5,297 | 808, 548, 387 |
| Single calls on 4 cores: steps of nine that held 50 ms, at 60,000 a second | 0 | 0 |

**Two aims were missed there.**

- *50 ms beside a silent chain.* The entry points were 140 to 310 ms late themselves. In a rough run with the stream, a validator took half a core during the silence. Replies
  that took over 200 ms came only in the 4 s in which the chain returned, when all the held checks are answered at once.
- *100,000 single calls a second.* The generator too took 50 µs for each call on that machine. In a rough profile, system calls were 36% of a call's time, waiting for turns 9%, and deciding 11%.

## Each part by itself

These are rough: one run each, on four cores of a busy machine. The single decision and the waiting by block were not timed apart.

| Part | Before | After |
|---|---|---|
| The table, in `BenchmarkDecide`: ns a message at 12 chains; at 120 | 1,160; 1,180 | 395; 486 |
| Hashing a batch together, and a loop that only loads entries. The benchmark's claims also became contiguous, as a frame's are, which gave some of this. | 395; 486 | 273; 248 |
| Deciding, in a profile of `real-peak`: cores in all. Only the second run had agents. | 0.42 | 0.17 |

These followed from profiles, and their gain was not measured. The figure is the most that each can save.

| Cost | Was | Now |
|---|---|---|
| Observing every chain twice, each 5 ms, at 120 chains | 5% of the CPU | only the chains with news |
| Describing the nodes for each `belay_status` | 3% | shared for 2 ms a chain, while the state is the same. Heads are worked out once, after settlement's poll. |
| `belay_node` found the lowest finalized time once for each chain | 0.7% | kept |
| `keepUnsure` copied its list for each link | 15% of the garbage, by the review | once a record |
| A prefetch for each old message, though its page was in the page cache | a fifth of deciding | only after a read has taken 50 µs |
| 6 kB of room for look-ups on each of 1,024 cold stacks | about 1.5 µs a single call | in the table |

`belay_gate` has nothing to keep for each state. Its cost is reading its list of sources.

Waking the checks that wait for a poll from the watcher itself was considered, and not built. A goroutine for each group costs a few microseconds, and the poll over a hundred.

## Overload

A queue that has been busy for 100 ms measures its pace, and keeps only what it can decide in one trip to the quorum and 15 ms. `BenchmarkOverload` gives a client a quarter
of a core and a scripted decision of 1 µs, and offers five times its capacity for 4 s. These are three rough runs, in percent of that capacity.

| | Answered | Within 50 ms |
|---|---|---|
| The reader refuses each frame | 77 to 100 | under 1 |
| The writer refuses several frames at once, and lets the reader have more turns | 71 to 76 | 47 to 63 |

The first failed because the reader got too few turns, so the backlog only moved into the socket. The aim of 80% is still missed. Reading the refused frames takes about a quarter of
the share, and at so small a capacity the least backlog, 4,096 messages, is 37 ms.

A first rule took whatever waited for the quorum when the queue last rested for no backlog. With voters 70 ms apart, that was five trips' worth at the onset, and nothing was answered in time.

JSON requests are not shed. A connection has a bounded number under way, so their backlog is at the client, and refusing a single call costs nearly as much as answering it.
