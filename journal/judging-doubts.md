# Judging doubts

## The problem

The contract now has Belay wait where it used to guess. Each new wait has two sides: a notice may come later, and it may not come
sooner. The four judges knew neither. They also had no way to object to a notice that is *true* but has no proof, such as that of
a real rewind which showed only as a low head after a restart.

## Options

| Option | Result |
|---|---|
| Count each new wait under a known issue | Not tried. It has no end, so a notice that never comes would pass. |
| Stop the clock while any chain on the way is in doubt | Not tried. The simulation adds up what all of a block's causes need, so one doubt would excuse another cause that is proved. |
| Start each cause's clock at its proof, and take the earliest | Chosen. The simulation takes the earliest over all paths. Meridian's judge and the strict check follow the one path that they already record. |

A doubt still counts as a fall for checks: none is valid after 10 s, whenever the notice comes.

Each wait is judged twice, with a gap between. The clock waits if the node *may* have been unheard, and a notice is forbidden only
if it *surely* was. The simulation has both exactly, from the validators' and the node's sides. Meridian records no polls, so there
an outage of half a second may be a break, and one of a second surely is.

## What showed that the rules can fail

With the new rules and faults, and none of the gate's cures, 58 of the simulation's first 200 seeds failed:

| Rule | Seeds |
|---|---|
| A batch displaces blocks before its header is served | 18 |
| A block falls for a sibling or a return | 13 |
| Invalid above the `rebuildOn` of an owed rebuild | 10 |
| A rollback that is true of no moment | 9 |
| An abandon that is true of no moment | 7 |
| A true low head after a break | 1 |

The scenes `doubts`, `late-consumer-idle` and `settlement-throttles` each fail on de916af3.

With the cures in, the same seeds found three more bugs:

- A validator that applied a notice 70 ms late had by then taken the sibling for a rival, and kept that proof.
- An announcement's reply said `posted` when a rival was posted at that height.
- A cluster that had been taken over proposed 2,300 records a second, for ever.

## Two excuses that had no bound

- A restored cluster that needed a dead chain's logs could stall for ever. Now its status must advise a command within the 20 s of recovery.
  The operator then brings the chain back, and all must recover in 20 s more.
- After a restore the clock started when Belay showed heads. Now it starts once the nodes have served the receipts of each head, or sooner if Belay shows heads.

## Wrong guesses

- The simulated operator voided each block that needed a dead chain's lost logs, and each void counted as a new fault. The chains went on consuming
  those logs, so some seeds never ended. They now stop at the first void.
- At least one of the ten seeds above was the rule's mistake. The log had reappeared, so Belay *had* seen it, in the invalid block.
- Seeds stopped repeating once polls were rationed, because `rate.Limiter` reads the real clock. The build now gives it the simulated one.

## Not judged

Meridian's nodes serve every header and never refuse a request, so its judge has no rule for either. Only the simulation posts a takeover.
No judge holds `unsent`, or the copy of the log in the object store, to their times.
