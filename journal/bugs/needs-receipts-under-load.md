# A block was at "needs receipts" after 60 s

**Found by** a model that was repeating `TestArchive_ADeadChainsLastFinalLogsOutlastTheDisksBudget` under load. It was taken for a stall.

**Reproduced** once in 15 runs with the race detector, five stories at a time on three cores, beside a build.

**Cause.** Nothing had stalled in that run. The story gives one validator 300 blocks with 120,000 logs, and 60 s for them all. It was at block 55 after some 12 s, and at block 285 when the time was up.
The failure names whichever block is next. With the race detector, each half of the story takes 31 s of processor time, and here it had about half a core.

**No change was made.** `scripts/stories.sh` gives a heavy story several cores, or the whole of a small machine. The logs of the two earlier failures were lost, so only their symptom is known to be the same.
