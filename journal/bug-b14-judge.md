# B14-judge: Meridian's judge keeps a block fallen after its conflict was taken back (open)

**How it shows.** Chaos seed 1062, in a run of `make regressions` on a busy machine: `no-late-valid`, 10.4 s after a conflict.

**Belay was right.** The batch was on settlement for 0.11 s, while there was no quorum, and came back only 4 s after the answer. The chain had not left its blocks, so the log was canonical when it was called valid.

**Cause.** The judge dates the consumer's fall from the batch's first moment on settlement, and does not end that fall when settlement drops the batch. It was left as it is, so that seed can fail whenever its faults meet in this way.

**Test.** `TestABlockIsValidAgainOnceTheBatchThatDisplacedItIsDropped`, expected to fail.
