# Slots, not prices

[The first defence against floods](floods.md) charged each request a guess of its cost. An independent audit found four things that were underpriced: ranges of a console
file, headers in one-byte TLS records, checks spread over the disk's history, and a key's saved-up debt. About 1 MB a second could stop a halt. More prices would only move the hole.

## Two designs

- **Slots** (ee03299, kept). A goroutine that works for a client holds one of a few slots, from its read of the socket until it has to wait. Its account is charged that time.
  So TLS, the parser, a page, the disk and any later method are covered with no word from them. An account may hold all of its class's slots but one.
- **An idle process** (f68ae10, removed). A reader at `SCHED_IDLE`, with 2 GB at most, shares each voter's cores and serves the public. Nothing is rationed. It was a rough build.

`make floods` gives three voters a core each. Each cell is the p99 of a sequencer's checks, and then the slowest halt, in ms. They are single runs of 15 s, several at a time on an
otherwise idle machine of 32 cores. The attacker and the honest clients shared one core. With no attack, checks took 1 to 6 ms and halts 5 to 7.

| Attack | From | Prices (aadf8e7) | Idle process | Slots |
|---|---|---|---|---|
| Ranges of a file | one address | 5,991; 5,742 | 4; 14 | 8; 11 |
| | 200 addresses | 449; 818 | 5; 7 | 8; 36 |
| Tiny TLS records | one address | 8,469; 8,763 | 19; 12 | 24; 8 |
| | 200 addresses | 14,031; 3,297 | 9; 34 | 13; 74 |
| Checks all over the disk | one address | 1,743; 2,823 | 7; 45 | 8; 16 |
| | 200 addresses | 2,652; 3,339 | 6; 12 | 14; 38 |
| | a key | 3,608; 3,362 | **1,680; 2,285** | 25; 46 |
| A new method of 3 million hashes | one address | over 10,000 | 5; 15 | 5; 27 |
| | 200 addresses | over 10,000 | 4; 3 | 12; 57 |
| | a key | over 10,000 | **over 10,000** | 14; 27 |
| Batches of forgeries | one address | 4; 107 | 5; 8 | 6; 16 |
| | 200 addresses | 7; 137 | 4; 11 | 4; 36 |
| | a key | 59; 255 | **257; 411** | 17; 73 |
| Hanging up with debt | a key | not run | 6; 4 | 1; 4 |
| TLS handshakes | 200 addresses | 6; 10 | **3,333; 699** | **171**; 81 |

The last row fails, but the test's own timers ran 23 ms late with slots, and 128 ms with the idle process: the attacker's handshakes fill the core that it shares with the sequencer.
With five cores for those two, slots gave 5; 17. Earlier builds of slots also failed that row, and the third, in two runs of five each, on the one core.

The idle process is as good or better against most strangers. It lost because it does nothing about a client with a key, so the slots would be needed anyway, and because it needs a second
port and a second copy of the state. Under `flood.yaml`, sequencers' p99 was over a minute in three floods of the four whose figures were kept. We did not trace why. Readers share the digesting, and these were starved.

## `flood.yaml`

Three runs of `scripts/flood-run.sh`, with each validator on 2 cores. All were valid, with no violation, and the only election was for the killed leader. The busiest validator took 861 to 930 MB.
Halts took 4 to 24 ms; the workload has them only in the floods of reads and of connections. Notices took 56 to 92 ms.

| Flood | Sequencers' p99, ms | Slowest `/metrics` on a new connection to the public port, ms |
|---|---|---|
| Checks | 40, 29, 20 | 54 |
| Reads | 23, 19, 13 | 40 |
| Subscriptions, with the leader killed | **104, 60, 114** | 318 |
| Connections | 21, 14, 19 | 251 |
| Junk | 26, 29, 36 | 49 |

**The aim of 50 ms is still missed where the leader is killed inside a flood**, and the cause is not known. These runs, and the table above, are from just before probes got slots of their own.

## The price: a quarter to a third of one key's capacity

`meridian capacity` with a key, on 4 cores under peak's ingest. Old and new ran side by side, on halves of the machine, once for each row. The new builds also have every other change since aadf8e7.

| Checks a second with a p99 of 50 ms | Single calls | Batches of 100 |
|---|---|---|
| Prices, in two runs | 45,000 and 47,000 | 381,000 and 546,000 |
| 3 slots, all in order of arrival | under 21,000 | 204,000 |
| 8 slots, begun work first (kept) | 31,000 | 405,000 |

At 40,000 single calls a second, the p99 was 16 to 39 ms with prices, 125 to 613 with 3 slots, 37 to 163 with 8, 31 to 68 with 12, and 19 to 33 with no limit. So measuring costs little, and queueing much:
once a key's slots are full, each call is parked and woken, which took about 10 µs more. More slots than Go has processors would bound nothing, so we stopped at two for each core.

## Wrong guesses

- **That a few slots are enough for Go.** With none to spare of its processors, Go looks at the network every 10 ms. Under the new method from 200 addresses, checks took 70 ms and a halt 178. With four more processors, 13 and 22.
- **That a slot is wasted while its waiter wakes.** Letting any running goroutine of the same client take it gained nothing. Nor did system calls that keep their processor. Neither is in the history.
- **That accepting was slow for want of its share.** Closing a connection to make room waits for its reader to wake. With twice the share, and that off the accepting goroutine, `/metrics` in a flood of connections went from 4 to 10 s to 0.25 s.
- **That probes could wait with new connections.** A first read is now charged too, so 1,500 addresses that asked for `/metrics` kept a sequencer out for 5 s. A review found it, behind a test that had been dropped.

## Size

There is one mechanism where there were four, but no less code: `internal/rpc` went from about 3,640 lines to 3,900, with proxies, revocation and Basic credentials.

## What is not measured

Waking a goroutine, accepting a socket, collecting garbage and closing a connection are outside any slot. Reads from nodes are timed as a whole, waits included, in slots of their own. A wait that
nobody marked with `admit.Pause` is charged as work: that slows its client, and not the validator. A rest lasts 250 ms at most, so longer turns are bounded by the slots alone.
