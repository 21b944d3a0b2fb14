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

Three runs of `scripts/flood-run.sh` at 1c34208, with each validator on 2 cores and the rest on 10. The other half of the machine was busy with other work. All were valid, with no violation,
and the only election was for the killed leader. The busiest validator took 673, 630 and 641 MB. Outside floods, sequencers' p99 was 12 to 13 ms. Figures are in ms, for each run.

| Flood | Sequencers' p99 | Halt | Notice | Slowest `/metrics`, on a new connection to the public port |
|---|---|---|---|---|
| Checks | 22, 15, 19 | | 58, 53, 56 | 32, 23, 24 |
| Reads | 10, 9, 12 | 4, 3, 3 | 55, 55, 53 | 13, 22, 23 |
| Subscriptions, with the leader killed | 20, 17, 28 | | 74, 67, 65 | 78, 51, 23 |
| Connections | 15, 19, 12 | 3, 5, 9 | | 151, 168, 150 |
| Junk | 27, 32, 35 | | 57, 57, 55 | 17, 23, 13 |

The workload halts in only two of its floods, so two shorter runs had three halts in each of the five. Those took 7 to 29 ms. In the first, the simulator asked for the leader with no key,
and had no answer in time until the junk had ended, so it sent those halts late. The second, at 3e18200, had junk alone, and named no follower.

Earlier builds did worse. Just before [the second attack](#a-second-independent-attack)'s last cures, junk gave 45 ms. With the first slots, on another machine, sequencers' p99 was **104, 60 and 114 ms** with the leader killed.
A later run had **97 ms** under junk, and `/metrics` took **2.5 s** under connections. The machines differ, so we cannot say how much of the gain is Belay's.

## With no flood: still worse than prices

**The aim was to be no worse than aadf8e7, and it is missed** for single calls. Old and new took turns on 16 cores, each with its own simulator. The other 16 were busy with other work, and the runs are noisy.

`meridian capacity` with one key, against one validator of 4 cores under peak's ingest. Each figure is one run's median p99 of three steps, in ms.

| Checks a second | aadf8e7 | 1c34208 |
|---|---|---|
| 60,000 single calls | 17, 31, 22 | **34, 92, 102** |
| 70,000 | 28, 25, 29 | **129, 150, 172** |
| 80,000 | 49, 34, 69 | **160, 265, 460** |
| 500,000 in batches | 30, 23 | 17, 23 |
| 650,000 | 38, 36 | 29, **99** |
| 700,000 | 211 | 36 |
| 950,000 | over 1% unanswered, three times | 363, 200, 196 |

**The cause is the queue for slots.** Once a key's are full, each call is parked and woken twice: to be read, and after its wait for the nodes. In a profile of an overloaded validator, a call took a fifth more time than with no limit.
So the backlog that each block's digest leaves drains more slowly. In one run of each, at 70,000 a second, aadf8e7 had a p99 of 39 ms, and the slots 170. With the kernel's own time slices they had 149, with no limit on slots 77, and with both changes 45.

So short slices are now for one or two cores only. With three cores for each voter and the kernel's slices, tiny frames, many keys and five floods at once left a p99 of 26 ms at most, and halts within 39.
The limit stays, since it is what keeps one key from delaying a halt. Letting begun work skip the queue gained nothing that we could measure. Nor did skipping it while turns average under 60 µs, and under a flood of single checks that took a halt from 18 to 84 ms.

At 3e18200, with that change, 60,000 single calls had a p99 of **72, 72 and 46 ms**, against 36, 33 and 28 for aadf8e7 in turn with it.

`peak.yaml` ran on the same 16 cores, with no validator pinned. Every run was valid, with no violation. The busiest validator took 615 to 676 MB, against 496 to 534.

| Check p99, ms | aadf8e7, in turn with it | The build |
|---|---|---|
| 1c34208, with short slices | 14.8, 24.6, 18.6 | **20.1, 26.9, 27.1** |
| 3e18200 | 20.1, 19.5, 18.1 | 19.7, 17.3, **24.1** |

Other work may have been on those cores in the last run: the machine's load had gone from 9 to 90.

## What the first slots cost

`meridian capacity` with a key, on 4 cores under peak's ingest. Old and new ran side by side, on halves of the machine, once for each row. The new builds also have every other change since aadf8e7.

| Checks a second with a p99 of 50 ms | Single calls | Batches of 100 |
|---|---|---|
| Prices, in two runs | 45,000 and 47,000 | 381,000 and 546,000 |
| 3 slots, all in order of arrival | under 21,000 | 204,000 |
| 8 slots, begun work first (kept) | 31,000 | 405,000 |

At 40,000 single calls a second, the p99 was 16 to 39 ms with prices, 125 to 613 with 3 slots, 37 to 163 with 8, 31 to 68 with 12, and 19 to 33 with no limit. So measuring costs little, and queueing much:
once a key's slots are full, each call is parked and woken, which took about 10 µs more. More slots than Go has processors would bound nothing, so we stopped at two for each core.

## An independent attack

This round was against the first slots. Its misses have since been mended, but for capacity, and the spare slots are gone. A model that wrote none of this attacked three voters of one core each, for 10 s at a time. Each attack had five cores of a quiet machine, and ran twice. Cells give the range, in ms.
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

## A second independent attack

After the first, a key's long work got slots apart from its checks, modest clients got a head start, the public came to yield to keys, and each address got a pace of new connections.
Another model that wrote none of it then attacked again. All those attacks are kept, in `test/stories/siege_*_test.go`.

| What broke | Before | The cure |
|---|---|---|
| A body cut short, and half of the connection closed | It was served with no slot | Each piece of work takes a slot as it begins. |
| Many keys, with pings, large checks or thousands of subscriptions | None of these gave way | They yield, and keys have 512 subscriptions in all. |
| Refusals through a proxy | Each closed the proxy's connection | The body is skipped instead. |
| Buffers that a stranger left in the pool | A key's checks paid for them | Short requests take small ones, and so do all while memory is scarce. |
| Handshakes behind the PROXY protocol | A new connection took 5.7 s | The header is looked at before the connection is set up, so the client has its own pace. |
| WebSockets through a proxy that ends TLS | p99 80 ms | A proxy's new connections have an account apart from its open ones. |
| Empty fragments, and pings | p99 219 and 54 ms | See below. |
| 1,900 connections at once | A new connection took 1.5 s | Among newcomers, turns that are only asked for count too. |

**Fragments showed two costs that are in no slot.** They make garbage, and with a small heap Go collected it twenty times a second. And the kernel ran each thread that held a slot for 3 ms,
so each step of a check waited for all of them. In one run of each, the p99 was 104 ms, 37 with 64 MB between collections, 27 with slices of 0.3 ms, and 18 with both. A validator takes about 65 MB more for it when idle, and 90 to 165 more at peak.
Giving the threads that digest their long slices back made no difference that we could measure.

All 28 tests then passed at 1c34208, once each, two at a time, with one core for each voter and five for the attackers and the sequencer. There was no election. A cell has the worst of its cases, in ms.
*New* is a keyed check on a new connection, from an address that no validator has seen.

| Attack | Checks' p99 | New | Slowest halt | Slowest notice | MB |
|---|---|---|---|---|---|
| None | 1 | 3 | 4 | 127 | 57 |
| Ranges of a file | 6 | 46 | 25 | 113 | 149 |
| Tiny TLS records | 3 | 147 | 9 | 161 | 79 |
| Checks all over the disk | 20 | 107 | 57 | 137 | 358 |
| The method of 3 million hashes | 7 | 12 | 8 | 101 | 74 |
| The same, or forgeries, by 32 keys | 16 | 122 | 19 | 134 | 164 |
| Vast checks by many keys | 27 | 41 | 24 | 135 | 650 |
| Hanging up with debt | 4 | 27 | 3 | 97 | 232 |
| Five floods at once | 23 | 419 | 38 | 107 | 163 |
| 3,000 handshakes | 11 | 242 | 22 | 158 | 180 |
| The same behind the PROXY protocol | 6 | 253 | 22 | 105 | 184 |
| Requests or WebSockets through a proxy | 9 | 37 | 14 | 130 | 244 |
| Tiny frames | 20 | 266 | 29 | 115 | 298 |
| All the subscriptions there may be | 23 | 21 | 44 | 175 | 184 |
| Keys that all send 1 MB at one moment | 33 | 166 | 14 | 86 | 331 |
| Another sequencer's announcements and links | 14 | 26 | 32 | 86 | 141 |
| Bodies that never end, at 970 MB a second | 48 | 773 | 58 | 147 | 1,500 |

**The last row has little room.** Two earlier builds failed it, with a p99 of 65 and 61 ms. There the attackers share the sequencer's process, whose own timers ran 13 ms late.
With thirteen cores for that process, the p99 was 12 to 21 ms in four runs. A new connection took 1,535 and 1,403 ms in those before the last cure, and 596 and 871 after it. Where an attack is on one validator, the sequencer's client may also get its answer from another.

The audit's seed 302, replayed up to its floods at 64d089e, twice had a notice take 4 to 6 s, on 8 cores that other work was filling. At 1c34208, on 16 such cores, it passed.

## Wrong guesses

- **That a few slots are enough for Go.** With none to spare of its processors, Go looks at the network every 10 ms. Under the new method from 200 addresses, checks took 70 ms and a halt 178. With four more processors, 13 and 22.
- **That a slot is wasted while its waiter wakes.** Letting any running goroutine of the same client take it gained nothing. Nor did system calls that keep their processor. Neither is in the history.
- **That accepting was slow for want of its share.** Closing a connection to make room waits for its reader to wake. With twice the share, and that off the accepting goroutine, `/metrics` in a flood of connections went from 4 to 10 s to 0.25 s.
- **That probes could wait with new connections.** A first read is now charged too, so 1,500 addresses that asked for `/metrics` kept a sequencer out for 5 s. A review found it, behind a test that had been dropped.

## Size

There is one mechanism where there were four, but no less code: `internal/rpc` went from about 3,640 lines to 4,400, with proxies, revocation and Basic credentials.

## What is not measured

Waking a goroutine, accepting a socket, collecting garbage and closing a connection are outside any slot. Reads from nodes are timed as a whole, waits included, in slots of their own. A wait that
nobody marked with `admit.Pause` is charged as work: that slows its client, and not the validator. A rest lasts 250 ms at most, so longer turns are bounded by the slots alone.

## Figures that the threat model gave

At 1c34208, with three voters of one core each and one run of each attack, a sequencer's checks had a p99 of 48 ms at most, a halt took 58 ms at most, a notice 175 ms, and there was no election.
The attacks included 3,000 TLS handshakes at a time, 32 keys together, and five floods at once. In `flood.yaml`, on two cores each, the p99 was 35 ms at most in three runs. All of it was on loopback, from at most 200 addresses.

| Attack | Effect |
|---|---|
| 3,000 handshakes; 1,900 connections at once | On one core, a key's first connection took up to 253 ms; up to 871 ms. |
| 1,400 handshakes at a time on the peer port | A halt took 0.9 s, and a sequencer's checks 0.5 s. Strangers have 1,024 connections there, of which the oldest from the busiest address is closed for a new one. |
| 32 keys and 200 addresses that send 970 MB a second, in bodies that never end | The validator took 1,500 MB. A sequencer's p99 was 12 to 65 ms in seven runs, two of them over 50. |
| Tiny WebSocket frames, on one core | The p99 was 18 ms with short time slices, and 37 ms without. |
