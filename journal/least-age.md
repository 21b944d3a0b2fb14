# A least age for a route

## The problem

At peak, a rollback of five blocks undoes about five blocks of every chain. The only protection was a route at cross-safe, which costs a whole batch: 30 s in Meridian, and minutes on real chains.

A first trial gave Meridian's sequencers a least age. It ran peak's graph at 1,000 messages a second, with one validator, and three 5-block rollbacks of chain 3. Each row is one valid run.

| Policy | Blocks undone | Of those, chain 7's |
|---|---|---|
| none | 162 | 13 |
| all wait 4 s | 110 | 7 |
| all wait 6 s | 78 | 6 |
| all wait 12 s | 15, all chain 3's own | 0 |
| only chain 7 waits 12 s | 149 | 0 |
| none, with no same-timestamp messages | 147 | 12 |
| the same, with cross-safe from 3 to 7 | 144 | 9 |
| the same, with cross-safe everywhere | 15 | 0 |

So a short wait contains as much as a batch does, and one chain can protect itself alone. A level on one route barely helps, as the cascade comes round by other chains.

## What an age is measured by

The trial compared the message's timestamp with the executing one. That is right only while every chain keeps pace. Say that B5 consumed from A5, and A then stalls.
After 12 s B5 passes that test, but A5 is still A's head, and a rollback of one block takes both. Comparing B5 with B's own head has the same hole.

So a block is buried by its own chain's head, and a message needs all of its support buried. That is the largest consistent cut under the buried blocks. The price is that a stalled chain holds up its dependents until it goes on or posts.

| Where the cut is found | Cost |
|---|---|
| for each check, from the block's support | Not built. It is a walk over every chain. |
| for each state, by the first check that needs it | Not built. Held checks must be woken by each state, so every state would need it anyway. It would also lose the last lowering, which keeps tangles cheap. |
| with each record, from scratch unless no ceiling moved | the first row below |
| the same, but not if the new block reaches above the ceiling | chosen |

A higher cut must hold a block above the last ceiling, or it would have been found last time. So one look at that block's reach settles most heads.

`BenchmarkAges` has 120 chains, each of which consumes from every other's block of its own timestamp. Each figure is the range of three runs on 8 cores of a busy machine. A block is its two records.

| Ages in use | 0 | 1 | 8 | 16 |
|---|---|---|---|---|
| µs a block, lowering at every head | 409–450 | 515–560 | 1,127–1,394 | 2,256–2,420 |
| µs a block, with that look | 314–348 | 359–375 | 353–367 | 378–398 |
| ms a cascade, with that look | 0.84–0.93 | 0.89–0.98 | 1.17–1.52 | 1.67–1.83 |

The two rows for a block were taken some minutes apart, so compare each with its own first column. That graph favours the look, as its chains can only rise together. The first row is what the other extreme may cost: 0.7% of a core for each age, at 60 blocks a second.

One wrong guess: that the last lowering stays good through finality. A finalized head forgets its reach, by which the lowering tells which chains may rise, and so the cut stayed too low. The audit under `invariants` found that in the first run of random histories. The cut is now found afresh at each step of finality.

## Who may set one

One setting for each route would let a key lower an operator's, or keep changing the count that an operator's call must name. So a route has two, and the higher applies.
An operator's lift ends both, or a stolen key could leave something that nobody can undo.

One bound on all ages would let one chain use them up. So operators have 8, keys have 8, and one key has 3. Three chains can still use up the keys' share. The refusal then lists the ages in use, any of which is free to take.

## A stock pool

It drops a transaction on any error, and offers all that it has admitted for the next block.

| Design | Why not, or its cost |
|---|---|
| The filter admits the transaction, and the agent takes it out of each block until it is old enough | Every block would be built twice. A young transaction with a high tip would fill the node's block, and be replaced before it ever paid. So anyone could empty the chain's blocks for next to nothing. |
| The filter refuses it, and says when to try | Built, for a chain that changes nothing. |
| Transactions come to the agent first, which keeps the young ones | Built. The operator must point a proxy at it. |

A pool can still come to hold a young message: it has no filter, the age was set later, or a rollback has made the message young again. The agent used to empty such a block and the pool. With no filter, steady traffic would then have kept every message out for ever.
It now leaves out only that transaction. It also asks with no wait first, since a young message would take all of the wait.

## What it buys

`workloads/aged.yaml` with `--validator-cores 4 --agents`, and the same with its `set_route` taken out. Each had 24 cores at high priority, on a machine that others kept busy. The third run also had a whole run of CI beside it.
All three were valid, with no violation. They were made in the order of the columns.

| | 12 s | No age | 12 s, again |
|---|---|---|---|
| blocks undone by the three shallow rollbacks | 15, all the source's own | 147 | 15 |
| by the deep one, which was the least in each | 67 | 133 | 67 |
| `age_wait_ms`, the most of 828 blocks | 12,053 | | 12,080 |
| `check_ms` p50; p99; p99.9 | 2.6; **12.6**; 197 | 2.4; **8.3**; 14 | 2.8; 15.7; 81 |
| the median of each second's p99 | 8.7 | 7.7 | 11.3 |
| `checks_left_out` as not definite; as unreachable | 4,905,703; 78,351 | 1,158,297; 78,392 | 4,902,662; 78,394 |
| `wait_ms` p50; p99; share left out | 49; 1,122; 27.5% | 2.5; 87; 0.6% | 53; 1,290; 27.5% |
| answered within 1 s; in the worst 10 s | 98.8%; 86.1% | 100.0%; 100.0% | 98.0%; 77.4% |
| the most held at one validator | not read | not read | 80 MB, or about 180,000 checks |
| the busiest validator's cores; MB | 0.75; 723 | 0.74; 640 | 0.87; 749 |

**The aim for check p99 was missed:** it is 1.5 times that with no age, and should be within 1.2. In an ordinary second it is 1.1 times. The rest comes from the two seconds after the deep rollback, whose p99 was 496 and 279 ms.
That notice wakes every held check at once. Since five checks in six are left out, those two seconds are over 1% of the checks that count.

In the third run, the slow checks there that count were those that need a new reading: cross-safe and invalid ones. On average the entry point sent them 34 to 54 ms late, and the answer took 120 ms more.
A validator used under one core in those seconds. A first guess was that they queue behind the woken checks, but the queue already takes them in turn. The cause is not known.

One key may hold half of the 128 MB for held checks, which is 150,000 of them. An entry point with 13,000 checks a second, all sent to one validator, is at that limit.
In the third run one validator refused 1.2 million holds in 90 s. Each was a retry at once, which the client then repeated.

The entry points ask about the last three blocks, and give up after 11 s. So a quarter of their checks are never definite in time, which is no fault of Belay's.

## The judges

Both judges take any block for the agreed head from when it appears until a notice that undid it has been received. Two defects were planted in the core.

| Defect | Simulation, 30 seeds from 7400000 | Chaos |
|---|---|---|
| none | no violation | no violation of an age in seeds 600000 to 600004 |
| a check compares with the ceiling, and so misses what the block depends on | 8 seeds fail | 600001 and 600004 fail; 600000 and 600003 do not |
| every age is a second short | 15 seeds fail | not run |

Seed 600002 fails `no-retry-for-a-spare-node`, and does so with its ages taken out too. A chain's sequencer is killed just after a forced abandon, and its blocks get retry 6 s later, where the judge allows that from 8 s. It is not known which of the two is wrong.

Bad input: of 38 variants of a call of `admin_setRoute`, 33 gave the same age. The other 5 were refused with their cause, and changed nothing.
