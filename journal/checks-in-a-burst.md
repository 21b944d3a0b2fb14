# Checks in a burst

## The problem

After [one order of work](one-order-of-work.md), blocks kept up with a deep rollback at [the target](target.md), and checks did not. Their p99 was 11 to 32 s, and millions were refused as overloaded.
We guessed that held checks were being decided too often. That was the least of it.

We counted each second's attempts in the simulator's history, by their reason, at half the target on 3 cores a validator. That showed five causes.

| Cause | How we knew |
|---|---|
| **A doubt that every validator shares.** A chain that rewinds five blocks shows no newer timestamp until it has built six. If any of 120 takes over 7 s, its nodes are not current, and nearly every unposted log rests on it. | In both runs, the collapse began at 20.0 s, just 8 s after the old head's timestamp. Valid answers fell from 193,000 a second to 4,500. |
| **That doubt was multiplied.** Each check had two polls and three decisions, on the slow path, and was then sent to the other validators. | Deciding took 16 of 50 core-seconds, from 3.7 of 33 in the calm. |
| **The Go client's window filled.** It had 128 batches out at most, and a batch was out until its last check had a result. Nearly each has a forgery, which may wait 1 s for a second hashing. | For six seconds nothing was refused, and the clients sent only 127,000 to 185,000 of the 200,000 that were due. The cause is by reading: 128 batches of 256 in a second. |
| **Held checks outgrew their memory,** at 530 bytes each. The rest got retry at once, and came back. | In a halt, a validator held 188 MB, and the attempts rose to twice the checks. |
| **Retries took new checks' places.** A retry that is answered earns two more, so they grow until half of all attempts are refused. | Up to 650,000 attempts a second, of which 550,000 were refused. |

## What was built

| Change | Not chosen, and why |
|---|---|
| A chain whose newest *agreed* timestamp is too old is *overdue*. What rests on it causes no poll, and is held though the client would rather ask another validator. It is given back as soon as another may know. | Calling it `not-seen`, which changes a documented reason. A client that learns which second opinions are in vain: it would have to take its checks back when that ends. |
| A check that waits is a record of about 70 bytes with no pointers, on a page of its group. One heap of pages ends the waits. | A struct of fixed size. Its two chain IDs alone take 64 bytes. |
| New checks go first. Those that were held get one step in eight while new ones wait. A halt's checks are not looked up, and are decided again only after 30 s if they are many. | A fixed pace for the woken, which would also delay the checks that each block wakes. |
| A round that has waited moves to the latest confirmed state. One that has had nodes read does so only for a notice. | |
| A batch leaves the client's window once three quarters of its checks have passed. | A *held* result for a check that awaits a second hashing. It would end the hedge to a validator that has that hashing. |
| If a frame ends 256 holds or more, another goroutine runs their callbacks. | |
| A pass that ends as overloaded empties the retry budget, which earns nothing for 100 ms. | A price for each refusal. By arithmetic, even a price of 8 leaves an eighth of new checks refused. |

## Measured

This is the first 50 s of `target.yaml` with agents, and its halt moved to 40 s, on 32 virtual cores of an AMD EPYC with no AVX-512. The versions took turns.
*With* is cabf0716. *Without* is the same, less these changes and those under the next two headings. Times are in ms. No run had a violation.

| | Without | With |
|---|---|---|
| Core-seconds that the host took | 243, 21, 5 | 29, 26, 179 |
| Valid | no, yes, yes | yes, yes, no |
| Check p99 | 44,107; 5,512; 4,214 | 1,383; 1,215; 24,767 |
| A check's first result: p99 of the worst second from 20 to 40 s | 13,580; 6,248; 5,219 | 204; 264; 312 |
| Refused as overloaded, in thousands | 2,158; 774; 553 | none among the four commonest retries |
| Attempts for each check | 1.10; 1.16; 1.15 | 1.03; 1.03; 0.99 |
| Validators' cores in the halt's last 4 s | 13 to 14; 9 to 11; 8 to 11 | 7 to 8; 7; 7 to 8 |
| Check p99 just after the halt | 27,000; 142; 169 | 62; 565; 26,000 |
| Validators' cores in the calm | 11 to 14; 10 to 11; 10 to 11 | 10 to 11; 10 to 11; 9 to 10 |
| **Check p50** | 44; 8.4; 7.8 | **10.8; 10.4; 9.7** |
| **Freshness p99** | 5,679; 2,390; 2,390 | **3,189; 3,095; 2,487** |
| **Messages consumed** | 66%; 91%; 88% | **84%; 87%; 88%** |

The changes were not timed one at a time. In the third run with them, the entry points fell 3 s behind just as the halt ended, while the host took their cores. That the host was the only cause is not shown.

**So a check that can be answered is answered, and blocks pay for it.** The validators were at 17 of their 18 cores for 10 to 16 s, either way. Refusals had shed load, and now nothing does.
What is left of the check p99 is checks whose blocks were not yet digested, or not yet hashed twice. That version had no [cheaper second hashing of one log](second-hashing.md).

At two fifths of the target, with 48 chains and the leader killed in a deep rollback, the first result's p99 stayed under 100 ms in each second, while freshness rose to 4 s and came back.

## What a check costs

[The last attempt](checks-at-the-target.md) found a flat profile, and left the review's design unbuilt. This is what became of each part.

| Part | Built | Outcome |
|---|---|---|
| One beat | The barrier's rounds are 2 ms apart up to 50,000 checks a second, and 5 ms from 125,000. Each wakes every stream once. | The median at the target is 2 ms higher. Peak is below that rate. |
| One flat table | Which blocks stand is one array for each round. A node's reply that only repeats its head changes nothing there. | It replaced a look at the chain's readings for each message. A dependent block is now in doubt at once, and not within 5 ms. |
| A small held record | above | |
| No system call for a recent message | No. Memory has about 30 s of the target's logs. | `preadv2` did not show in the calm, and was 6% of checks' time in a burst at 48 chains. |
| Shared polls | They were shared already. | By arithmetic, gathering for 30 ms and not 15 would save under a quarter of them, and forgeries are the p99. |

These are profiles of 8 s, one each, with the target's chains and checks and an eighth of its messages, on 3 cores a validator of a busy Xeon with AVX-512.

| ns a check | Before | After |
|---|---|---|
| Reading and decoding frames | 875 | 860 |
| Deciding, holding and writing | 2,460 | 1,960 |
| of that, finding the log, which included whether its block stands | 700 | 490 |
| **Both** | **3,340** | **2,820** |
| All polls of nodes, the regular ones too | 1,640 | 1,460 |

**The aim of 1,500 ns is missed.** The profile is still flat. A check has 1.4 messages, half of which need three permutations of Keccak, and at the whole target the sequencers ask about as many again.

At `real-peak.yaml` nothing changed: the p99 was 10.2, 7.2 and 7.0 ms without, and 7.6, 7.6 and 7.0 with, against an aim of 6. In a rough run, the simulator itself sent checks 3.4 ms late at its p99.

## What is left

- A doubt that only the nodes show, such as a rollback that is not announced, still sends each check to a second validator, within the client's budget. So does stale settlement.
- A check with no wait, such as a sequencer's, cannot be held, so it goes round even for an overdue chain.
- A held check whose log has not been found is still decided again each 500 ms, or less often while its chain is behind.
- Nothing limits the checks' share of the cores while published blocks wait. With the leader dead it was 27%.

## Sealing a notice in the middle of its batch

As all chains publish, one batch of the agreed log may take tens of milliseconds to apply, and a notice waits for two. [A patch](experiments/seal-in-mid-batch.patch) seals and publishes at each notice.
It was taken out with its gain unmeasured. A replay of the log then appends a seal for every old notice, which a story's replica with no log showed by crashing.
