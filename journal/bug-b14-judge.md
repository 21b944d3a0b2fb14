# B14-judge: Meridian's judge keeps a block fallen after its conflict was taken back (open)

**How it shows.** Chaos seed 1062, in a run of `make regressions` on a busy machine: `no-late-valid`, 10.4 s after a conflict.

**Belay was right.** The batch was on settlement for 0.11 s, while there was no quorum, and came back only 4 s after the answer. The chain had not left its blocks, so the log was canonical when it was called valid.

**Cause.** The judge dates the consumer's fall from the batch's first moment on settlement, and does not end that fall when settlement drops the batch. It was left as it is, so that seed can fail whenever its faults meet in this way.

**Test.** `TestABlockIsValidAgainOnceTheBatchThatDisplacedItIsDropped`, expected to fail.

## The rest of that run

It was stopped after 86 seeds, on a machine with up to 30 times more work than cores, where the median check took up to 1.3 s. So it does not show that `make regressions` passes. 47 seeds passed.
Most of the others were invalid, as the load could not be offered, or broke only `no-retry-for-a-spare-node`. None had a wrong answer or a false notice.
Three had late notices, which were not traced: 460206 and 460014, each a forgery after 13 to 15 s in a valid run, and 460264, in an invalid one.
