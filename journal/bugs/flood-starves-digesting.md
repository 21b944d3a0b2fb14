# A flood starved the digesting that sequencers wait for

**How it showed.** An anonymous flood of checks at seven times peak came during a chain's partition, a burst of messages and a rollback. The judge counted keyed sequencers' checks as unanswered.

**Wrong guess.** We looked for a queue that the public and the keys share. There is none: the sequencers got a reply within milliseconds. It was `retry/not-seen`, for logs that were over 2 s old.

**Cause.** The public gave way only while a key held a slot. A sequencer that waits for a block to be digested holds none. So the flood kept a core of four while blocks queued for the hashers.

**Cure.** The public's share also falls to an eighth while a job waits for a hashing thread, and for 100 ms afterwards.

These are single runs of `workloads/flood-at-peak.yaml`, with 4 cores a validator and no AVX-512. The burst of 5 had 24 cores, and the burst of 3 had 16, so there the flood's generator also competed with the chains.

| Burst | | The public's time in slots, cores | Consumed | Entry points' p99 in the flood, ms | Sequencers' |
|---|---|---|---|---|---|
| 3 | no flood | | 99.1% | | 21 in the whole run |
| 3 | before | 1.03 | 96.8% | 1,016 | over 1% unanswered |
| 3 | giving way only while a job waits | 0.72 | 99.4% | 153 | 60; over 0.1% unanswered |
| 3 | and for 100 ms more | 0.49 | 97.2% | 467 | over 1% unanswered |
| 5 | no flood | | 97.1% | | over 1% unanswered |
| 5 | before | 1.04 | 83.2% | 9,528 | over 1% unanswered |
| 5 | giving way only while a job waits | 0.35 | 88.3% | 7,966 | over 1% unanswered |

**So this alone is not enough.** Digesting had little room even with no flood: in the burst, half of all that it hashed was second hashings and races between validators. A forged check makes its block's second hashing urgent, whoever sends it.

With the scheduler, the cheaper second hashing and the cheaper checks as well, one more run with a burst of 3 left no sequencer's check unanswered. 99.1% were consumed, and the entry points' p99 in the flood was 29 ms.
The sequencers' was 71 ms, over the promised 50. That run had 16 cores, of which the host took 39 core-seconds, and its blocks were late. It counts the seconds around the partition, which the judge sets aside.

**Test.** `TestThePublicGivesWayWhileBlocksWaitToBeHashed`.

**Later runs.** Three alternate runs each, on 16 quiet cores of a virtual EPYC with no AVX-512, were valid with no violation. The sequencers' p99 in the flood was 80, 43 and 57 ms at a8bceb42, and 44, 41 and 37 once checks and second hashings had been made cheaper.
No change was made for this case, so the gain is those cheaper paths'. In a run on a Xeon, the slow checks were valid at their first attempt, in the seconds of the burst and the rollback. The slowest single check was 115 ms.
