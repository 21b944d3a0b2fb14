# Floods

The prices, the governor and the refusals after 500 ms that this entry describes have given way to [slots](slots.md).

Half a megabyte a second of `rpc.discover`, from one anonymous client, starved the voters: 44 elections, a notice after 31 s, and `belay halt` failed.
The front door had limits on calls, claims, bytes and connections. But none was on CPU time, and each was shared by everyone, so whoever came
first could take it all.

## The design

Go's scheduler has no priorities, and looks at the network only when a processor is idle, or every 10 ms. So the only way to protect the agreed log
is to leave processors idle. [`admit`](../internal/admit) gives each class of client a rate of CPU time, and a request waits for its turn.

- **Prices, not measurements.** Go cannot say how much CPU time a goroutine has used, and a check's wall time is mostly its wait for the quorum. So a
  request is priced by its bytes, its calls and its result. A governor corrects for wrong prices: while the public has a queue and the process is
  over 85% busy, the public's rate falls, to a quarter at most.
- **The connection pays too.** Pings, empty frames, headers that come a byte at a time and TLS handshakes never become requests. So each read of a socket
  is charged, and waits for a turn once enough has added up.
- **Memory has no fixed shares.** A client may hold no more than it leaves free. One greedy client gets half, and there is always some for a newcomer.
- **Connections are closed, not refused.** A key is seen only after its connection has been accepted, so there must always be room for one more.

## What protects the log

`meridian run workloads/flood.yaml --validator-cores 2`, on a quiet 32-core machine with two runs at a time. These are single runs, made while the log
was still etcd's. Each cell is the p99 of sequencers' checks, in ms. Outside floods it was 13 to 21.

| | Checks | Reads | Connections | Junk | Slowest halt, notice | Extra elections | Checks answered a second in their flood |
|---|---|---|---|---|---|---|---|
| Shared limits on counts (before 2e324dc) | 101 | 431 | 18 | never answered | 514 ms, 5.4 s | 3 | 223,000 |
| Turns, but refuse at once | 60 | 16 | 27 | 49 | 5 ms, 95 ms | 0 | **5,000** |
| Turns, with no governor | 51 | 24 | 24 | 50 | 8 ms, 81 ms | 0 | 183,000 |
| Turns (2e324dc) | 40 | 28 | 29 | 31 | 11 ms, 105 ms | 0 | 80,000 |

The second and third rows differ from the last by one constant each: `maxQueueDelay` at 1 ns, and `Yields` off.

**Shedding early was the wrong guess.** A refusal costs two system calls, as an answer does, and a flood sends again as soon as it is refused. Refused at
once, the flood ran at its full 500,000 checks a second, the refusals used up the public's whole rate, and almost nobody was answered. Kept waiting, it
slows to what is answered. So a request is refused only after 500 ms. An honest client has asked another validator long before.

**A new connection is the weak point.** In the flood of subscriptions the leader is killed, and its sequencers turn to other validators. Their p99 was 73 and
152 ms, and in the last row over 1% were never answered. The kernel's queue of connections was full, and fasthttp's client waits for the connection that it
has begun to dial, even when an open one comes free. The client now has a pool that takes whichever comes first, and keeps one connection open to each validator.
A new connection for `/metrics` took up to 6.5 s, so the probes are on the admin listener too. Accepting faster would cost about a core, at the 40,000 connections
a second that the flood can make.

**Giving way faster made no clear difference.** Sequencers check in one burst each block, so their p99 is the worst of about ten bursts, and is noisy. In
a 22 s flood of checks it was 51 and 40 ms with the design above; 20 ms if the public may not catch up after a late tick; 62 ms if it also pauses while
goroutines wait to run; 42 ms if it pauses during a burst of keyed work instead; and 92 ms with both pauses. Only the first change, which is three lines, was kept.
The pauses were rough trials, and are not in the history.

## Where it stands

Four runs of `flood.yaml`, on raft, were valid with no violation. The only election was for the killed leader, and the busiest validator took 665 to 694 MB.
Halts took 3 to 5 ms, and notices 54 to 127 ms from the first rival block.

| Flood | Sequencers' p99 in each run, ms | Entry points' | Slowest `/metrics` on a new connection to the public port |
|---|---|---|---|
| Checks | 38, 43, 23, 46 | 22 to 117 | 24 ms |
| Reads | 19, 15, 13, 12 | 8 to 11 | 14 ms |
| Subscriptions, with the leader killed | 49, **436**, 29, **477** | 26 to 36 | 0.9 s |
| Connections | 35, 19, 27, 16 | 7 to 8 | **over 5 s** |
| Junk | 42, 39, 38, 36 | 8 to 9 | 17 ms |

**The aim of 50 ms was missed in two runs, where the leader is killed inside a flood.** The judge allows for the kill. The cause has not been found. The floods
are closed loops, which slow down when they are kept waiting: that of checks reached 81,000 to 88,000 a second, of the 500,000 that it tried for.

`meridian capacity --rates` offered one such validator, with no key, about ten times what it can answer with a p99 of 50 ms. The load falls due at random, but goes
over a fixed number of connections.

| Checks a second | Capacity | Offered | Answered, in three steps of 7 s | p99 at half of capacity, from 1 s after |
|---|---|---|---|---|
| Single calls | about 25,000 | 240,000 | 23,000 to 26,000 | 4.5 ms |
| Batches of 100 | about 220,000 | 2,000,000 | 217,000 to 219,000 | 7.8 ms |

That capacity is the public's share, and not the machine's: the validator used 1.5 to 1.7 of its 2 cores, of which about 1 is for following the chains.

534c348d ran `flood.yaml` once with `--validator-cores 2`, on 14 cores of a quiet virtual AMD EPYC of family 25, with no AVX-512. The host took 1 core-second.
The run was valid, with no violation. Outside the floods the check p99 was 5.1 ms. In them, halts took 3 ms, and notices 1,055 to 1,064 ms.

| p99 in a flood of, ms | Checks | Reads | Subscriptions | Connections | Junk |
|---|---|---|---|---|---|
| Checks | 9.4 | 9.5 | 16.2 | 9.3 | 13.9 |
| Sequencers' checks | 10.0 | 17.5 | 35.5 | 14.4 | 28.8 |

## What the tests found

- Pings were never made to wait. Writing each pong settled what the connection owed, so it never added up to a turn.
- A request that was refused for want of memory kept its buffers while its refusal waited to be read.

Two more came from asking what still cost nothing. A held check was looked at again for every block of the chains that it named, for 30 s, at no
charge. And every record of the log woke every subscriber, not only a notice.
