# Floods of old checks, and the audit's seed 2 (open)

**Found by** a model that was running `make floods`. Other work took a tenth or more of each core, so no figure here is from an idle machine.

## Two changes had broken the sieges

- Each timed a rollback to a childless rival, which is no longer proof. The rival now has a child.
- Beside a long history, the voters were still unready after 100 s. That history lies below a hole. A stack showed `fillBelowHole` asking the peers, and by reading it goes down one height at a time, as no peer has proved its marks. That was [mended later](unready-below-a-hole.md). The two sieges now wait for answers.

## Vast checks by many keys

A sequencer's p99 was 211 ms, and 497 ms with a profiler. Loading unsealed segments took 66% of the core. Answering the peers' questions took 41%: a claim that misses is asked of each peer, which loads the segment too, in no client's slot. A turn that compared one claim often lasted 60 ms.

`TestIsolationFromVastChecksByManyKeys` is marked. No cure was run. To pace those loads by their time is the one to try.

## The audit's seed 2

One run, of five voters and a reader on three shared cores, failed 21 rules. Many of those had nothing to examine, as it stopped before its restore.

- No check got retry before its `wait` was up, of 16,853. By reading, one that there is no room to hold gets its usual reason at once, as the API allows. The audit excuses only `overloaded`.
- In the floods, halts took over 2 s, and two notices took 13 and 24 s. That was not traced.
- After a chain's key had announced made-up blocks, no validator agreed with the truth within 30 s, and they served from 168 to 216 of 227 notices. That was not traced either, so it is not known whether they were only behind.
