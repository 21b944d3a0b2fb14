# A second round of attacks

The front door's defences were tested by the model that wrote them, with the attacks that were known. Another model then read them, and tried others.

Three voters had 2 cores each, and 5,000 unfinalized blocks on one chain. Each attack went to all three for about 10 s. Meanwhile a sequencer with a key made 50 checks
a second and opened new connections, another chain rolled back, and an operator halted. These are single runs on a busy shared machine, with no other traffic.
With no attack, the checks' p99 was 2 ms, a halt took 2 ms, and a cascade 154 ms, of which most is the wait for a poll and for the rival to stand.

## What got through

| Attack | Before | After |
|---|---|---|
| `belay_exposure` of the oldest block, on 16 WebSockets | No quorum, and an election. A halt took 2.7 s, and a cascade over 5 s. | p99 34 ms; halt 26 ms |
| The same, with a key | A halt took 4.5 s. | p99 24 ms; halt 8 ms |
| `belay_block` of an unknown hash, with 20,000 blocks | p99 543 ms; halt 0.7 s | p99 12 ms; halt 6 ms |
| A key announces made-up blocks | p99 198 ms; halt 452 ms; 6 MB of records | p99 72 ms; halt 4 ms |
| 1,500 addresses ask for `/metrics` | No new connection in 5 s | 53 ms at most |
| 200 addresses hold checks on a dead chain (one validator) | A sequencer's held check came 2.1 s late. | 31 ms at most |

The first four have one cause: a price was fixed by the size of the request and the reply, and the work depended on something else. An announcement
is now rationed, since other validators do its work. The searches are timed, and run one at a time in each class. They are not timed along with every
other call, since most of a call's time is a wait for the quorum. The time of an exposure does include that wait, which errs against its caller.

**One cure made something worse.** Once accepting no longer waited behind the handshakes, 200 handshakes at a time from ever new addresses kept a new connection
out for over 4 s, where it had taken 0.85 s. Every new address started at the queue's level, so the level stood still, and the heap gave ties to the newest.
Now a newcomer's turn raises the level by its share, and that connection takes 0.8 s.

## What still does

Handshakes by the thousand, and the peer port. A chain that forked without end grew each validator by 6 MB a second, and there is now a cap on its blocks. [The threat model](../docs/guarantees/threat-model.md#not-covered) has the figures.

## What did not

With each of these, a halt took under 150 ms, a cascade under 270 ms, and memory stayed under 520 MB:

- held checks, singly and in batches; subscriptions; WebSockets that never read; headers sent a byte at a time; pages;
- JSON nested 9,900 deep, and arrays of 4 MB; gates with 4,000 sources; statuses; a block with 5,000 invalid ancestors;
- one key's flood of checks, and of `rpc.discover`;
- a node that sends heads of 27 MB, receipts of 64 MB of junk, or no receipts for 3,000 blocks.

The sequencer's p99 was under 50 ms in most of them, and 60 to 230 ms in six. The machine had more work than cores at the time, so these runs do not show
whether the promised 50 ms holds. A node that drips its replies was not tried.
