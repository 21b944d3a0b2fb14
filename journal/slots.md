# Slots, not prices

[The first defence against floods](floods.md) charged each request a guess of its cost. An independent audit found four things that were underpriced: ranges of a console
file, headers in one-byte TLS records, checks spread over the disk's history, and a key's saved-up debt. About 1 MB a second could stop a halt. More prices would only move the hole.

## Two designs

- **Slots** (ee03299, kept). A goroutine that works for a client holds one of a few slots, from its read of the socket until it has to wait. Its account is charged that time.
  So TLS, the parser, a page, the disk and any later method are covered with no word from them. An account may hold all of its class's slots but one, or among keys, but four.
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

## An independent attack

Someone who wrote none of this attacked three voters of one core each, for 10 s at a time. Each attack had five cores of a quiet machine, and ran twice. Cells give the range, in ms.
Only the flood by two keys was kept as a test.

| Attack | Checks' p99 | Slowest halt | Slowest notice | `/readyz`, new connection |
|---|---|---|---|---|
| None | 1 | 4–8 | 76–109 | 1–6 |
| The method of 3 million hashes, by one key | 16–20 | 27–41 | 108–162 | 59–229 |
| By two keys | **1,557–1,789**, now 17–19 | 27–33, now 23–29 | 1,586–1,619, now 113–127 | 50–75 |
| One check of 25,000 claims all over the disk, by two keys | **over 10,000**, now 17 | 30–31, now 31–42 | over 10,000, now 93–134 | 24–82 |
| The same by 200 addresses, which took 0.96 cores, not half | 14–17 | 32–36 | 98–112 | 8–33 |
| 1,800 connections of held checks, half with a key | 12–13 | 30–51 | 497–589 | 674–1,245 |
| 1,000 slow readers, half with a key; 615 MB at most | 21–29 | 31–49 | 130–351 | 340–617 |
| 1,000 TLS handshakes at a time, from 200 addresses | 6–7 | 12–56 | 96–1,760 | **3,568–4,138** |
| 3,000, in four runs | **6,328–9,834** | 162–255 | **over 10,000** | **failed** |
| 3,000 from one address | **601–667** | 204–594 | 557–778 | 981–1,466 |
| The method by a key and by 200 addresses, `/metrics` and junk, in four runs | **57–168** | 55–106 | 559–1,144 | 1,352 to **failed** |

The handshakes had two causes. The slow checks were the test's: the attackers shared a process with the sequencer, and with their own its p99 was 21 to 28 ms. The lost notices were Belay's. A subscription needs a new connection,
which cannot say whose it is before its handshake. Now an address that has shown a key has its handshakes in a class of their own. With 3,000 at a time, the slowest notice took 10 and 2.3 s before, and 0.16 and 0.12 s after.
Our first guess, that the client used connections which had yet to show their key, was wrong.

- **Keys together.** Giving every key a slot of its own cured two, but 32 keys then made a halt take 1.2 s, with one election in two runs. Halts come first, so there are four spare slots.
  Four keys now leave checks at 26 ms. Eight take them to 3.7 s and 32 to 14 s, with halts within 120 ms.
- **A keyed flood at peak's ingest**, of 1.5 million checks a second on 4 cores, took another key's p99 from 6 to 19 ms. That was one run, with no halts, and leaves out a first step that missed with no flood too.
- **Forged addresses.** Nine forgeries of `X-Forwarded-For` and PROXY headers, through trusted proxies and not, won no second slot. Two honest addresses did.
- **A revoked key** with held checks and stuck writes on open WebSockets gave everything back within the next look at the keys.

**Capacity was not recovered.** Three validators ran side by side, on ten cores each with their load. These are medians of the p99 of 6 s steps, in ms. The runs were noisy, and
the middle three rows did not run beside the others.

| Single calls a second | 32,000 | 42,000 | Steps at each |
|---|---|---|---|
| Prices (aadf8e7) | 36 | 63 | 15 |
| Slots, as kept | 118 | 374 | 15 |
| Four times the slots, while nobody waits | 60 | 170 | 6 |
| Yielding three times before queueing | 56 | 160 | 6 |
| No extra processors | 110 | 177 | 6 |
| Twice the slots | 80 | 280 | 6 |
| No limit on slots | 67 | over 1% unanswered | 9 |

None was kept: none matches prices, and lending slots lends them to an attacker too. Even with no limit the validator took about 3.2 cores at 32,000, against 2.9, so queueing is not the whole loss.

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
