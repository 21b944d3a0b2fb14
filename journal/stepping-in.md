# Stepping in, reading twice, and gathering late consumers

## Evidence in place of a timer

Each block used to pass to the next validator after 0.7 to 3 s without a result. At 1,200 chains the agreed log lagged by more than that, so validators repeated each
other's digests, which made it lag more. A second timer let only two validators look at a waiting block, so the one that could decide it might never try.

Now each heartbeat says which blocks a validator has *claimed* and which it has *passed*, which chains it is too busy for or cannot read, and how far it has
applied the log. Nobody starts on a claimed block, however long it takes. A validator passes a block when its fetch fails, when every node has kept it waiting for
half a second, or when it lacks a source's logs or a view of the source's nodes. Time that it spends on its own hashing does not count.
One timer is left, for validators that disagree on whose turn it is. `planner.go` decides all this with no clock or I/O.

**My first version (d2867d6) still multiplied work.** I ran 300 chains and six validators on one machine, at a load average of 700. Of all logs hashed, 58% had been hashed before.
I found four causes by reading the code. Validators that lagged took a finished block for an unclaimed one. Queued blocks were listed one by one, and overflowed the heartbeat. A block
fetched at first sight was dropped if it was not agreed within a second. And the claims of a validator that began to rest were ignored at once.

`TestNeitherLagNorABacklogMakesMoreWork` has validators 5 and 15 s behind, and 4,000 blocks. They are started 4,000 times; 7,264 times without the
wait for the log, and 9,675 without the excuse for a busy or lagging validator. With the first three causes mended, 48 chains starved on three shared cores still repeated 42%, and the run
was not valid. The fourth was mended after that, and not measured. A validator that hears no heartbeats for 400 ms still takes itself to be alone. **`many-chains.yaml` has not been run with this code.**

A plan looks at no more than 128 undigested blocks of a chain. With 20,000 blocks arriving at once on one chain (`go test ./test/stories -run xxx -bench Burst`; four runs on a shared machine),
the worst of 113 unrelated cascades took 150 ms, and the worst halt 24 ms. Up to 150 ms of a cascade there is the poll, and the 50 ms for which a rival must stand. The burst took 5.5 to 10 s.

## Late consumers

A rollback just after a block's publication finds its consumers undigested. Three things shortened and gathered what follows. The last has since been taken out.

- A consumer that was live together with its source falls as soon as it matches the fallen block. It would have, had its digest come sooner. Other refutations wait a second.
- After a notice, blocks report their links at once, so that they fall with whatever they link to.
- Refutations went to one validator, which waited up to 500 ms for the other blocks of that timestamp, and appended them as one record.

These are three runs each of a 60 s cut of `real-peak.yaml`, alone on a 32-core machine. Its seven rollbacks come 60 to 250 ms after a block, and six are one block deep.

| | Before d2867d6 | Without gathering | **With gathering** (9ddcdb1) |
|---|---|---|---|
| Cascade p50, ms | 946, 964, 977 | 241, 208, 195 | 184, 174, 244 |
| Worst cascade, ms | 992, 1,096, 1,041 | 404, 294, 334 | 518, 474, 856 |
| Most notices for a rollback | 5, 6, 7 | 6, 7, 7 | 2, 2, 2 |
| Freshness p50, ms | 527, 482, 463 | 320, 311, 320 | 302, 296, 340 |
| Logs hashed twice, by digesters | not counted | 0.2%, 0, 0 | 0, 0, 0 |

The first column lacks other changes too, such as faster hashing, so only its cascades say much. Two of its runs failed, and I did not keep why. The other six were valid with no violation.

I expected gathering to cost nothing, since a cascade ends with its slowest block anyway. It lengthened the worst. It was also waiting for blocks published after the rollback, such as the
source's replacement, and now leaves those out. Two runs since, on a shared machine and with few checks, had worst cascades of 153 and 22 ms, but up to 4 and 3 notices. My guess
is that a digest already on its way makes a notice of its own. So **two notices is usual, and not a bound**. A cascade still waits for the largest consumer's receipts; only links declared at sealing end that, and [they now can be](declared-links.md).

**Gathering is gone; e79c737 is the last measured commit with it.** Under the gate we ran both again, three times in turn on 8 cores, with ten rollbacks just after a block in each run. The median cascade was
1,224, 1,303 and 1,257 ms with it, and 1,235, 1,340 and 1,334 ms without. The worst was 1,328 to 1,421 ms with, and 1,362 to 1,387 ms without. It still made two notices of six. No promise counts notices,
and it held conclusions between their evidence and their commit, in a second batcher with a peer call of its own. These cascades are slow because a consumer that was never live beside its source is refuted a second late.

## Second readings

One flipped bit in a fingerprint, or in a consumer's claim, makes a right message look wrong. A match cannot come about by accident, so only an absence is read again.

I first meant to ask one other validator. But the refuter does not know who made the fingerprints, and may ask the faulty one. So it reads the block itself as well, and either
finding the log stops the refutation. For the same reason the index is repaired only when two fresh readings agree.
At first one of the two was enough if the other was 2 s late. [That was a bug](bugs/b-one-reading.md).

A check cannot wait for that: 2% of checks are forged, so every block would be digested twice. Instead a block that a check has found wanting goes first in the audit. At first each validator
spent a hundredth of its time on audits, which read 5 to 12% of all logs again at peak. They now share that hundredth.
