# A flipped bit made a real log invalid

**Who found it.** A model that was reviewing the guesses which the promises excused. A second review found it worse than listed.

**How it showed.** A special build flipped a bit of a log's hash. In 7 of 8 runs, a check called that log invalid.

**The cause.** A check went by one computation of the fingerprint. Only a refutation waited for a second reading.

**The first cure, in 12f1ce31.** Each log was hashed twice on the same validator, and the parity of the second hashes travelled with the first. The index packed each block twice.
That took reading a log from 1.3 and 1.6 µs of CPU to 1.6 and 1.9 µs, in alternate runs of `BenchmarkCompactReceipts/validator` on four cores.
A page in memory is still believed only with its sum, and a header still has two copies of its timestamp.

**Why that was not enough.** A processor that errs twice alike shared its fingerprints, so a *sound* voter called a real log invalid. So did one that had copied an old block whose timestamp the faulty voter had misread.
And a flipped bit in the block number of a message that waits went into the agreed log unchecked. When the source was abandoned, the sound consumer fell for ever, on three voters and on one.

**The cure.** [Invalid needs two hashings, by two validators](../second-hashing.md). The parity and the second packing are gone.

**What is left.** Every validator that reads a log may hash it wrongly alike, as a sole voter's faulty processor can. A real log is then invalid, and a sound block fell in 1.3 s. That stays a known issue.
Nor is all memory guarded: a request with a flipped bit is the very request of a forger.

**Tests.** These failed without the cure:

- `TestCheck_AFaultyValidatorMakesNoRealLogInvalidAnywhere`
- `TestCheck_AMismatchIsRetryWhileTheOnlyTwoLiveValidatorsDiffer`
- `TestCheck_SpoiledFingerprintsAreRepairedBeforeTheNodesPruneTheirBlocks`
- `TestCheck_AFaultyValidatorsOldTimestampMakesNoRealLogInvalid`
- `TestCheck_ABlockThatWasHashedOnceMakesNoRealLogInvalidWhereItIsCopied`
- `TestDigest_AMisreadBlockNumberInvalidatesNoBlockThoughItsSourceIsAbandoned`
- `TestDigest_AValidatorAloneReadsAgainBeforeItTellsOfAWait`

`TestDigest_ABlockIsNotFinalizedUntilItHasBeenHashedTwice` and `TestArchive_ABlockThatWasArchivedWithOneHashingRefutesNothing` show that finality and the archive wait.
`TestCheck_AForgeryOfAPrunedBlockIsInvalidThroughRestartsAndOnANewValidator` shows that the cure does not make a forgery wait for ever.

## A claim with the misread timestamp (open)

`TestCheck_AClaimWithTheTimestampThatWasMisreadIsNotValid` still fails. Only the faulty voter can read the old block's receipts, and a sound one copies its timestamp.

[A trial](../experiments/refuse-misdated-copies.patch) has the sound voter read the header of each block that was hashed once, and refuse a copy with another timestamp. Its backfill then stopped at that block, and never ended: the copy is the only one. The faulty voter's own answer is not cured either.
