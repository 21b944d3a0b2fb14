# B14-judge: Meridian's judge kept a block fallen after its conflict was taken back

**How it showed.** Chaos seed 1062, in a run of `make regressions` on a busy machine: `no-late-valid`, 10.4 s after a conflict.

**Belay was right.** The batch was on settlement for 0.11 s, while there was no quorum, and came back only 4 s after the answer. The chain had not left its blocks, so the log was canonical when it was called valid.

**Cause.** The judge let a rolled-back block return, but took one that a batch had displaced to be gone for good. So it made the consumers invalid for ever.

**Cure.** It looks ahead on settlement. If the batch is dropped before the notice is due, and the chain is still on its block, the consumers fall only if a notice says so. While the batch stands they must still not be valid after 10 s, at any distance.

**Test.** `TestABlockIsValidAgainOnceTheBatchThatDisplacedItIsDropped`.

## Tests that were replaced

The judge lets pass what it had refused. Three pairs of histories in `conflict_test.go` bound that: "a consumer is valid again once the batch that displaced its source is dropped", and the two after it.
