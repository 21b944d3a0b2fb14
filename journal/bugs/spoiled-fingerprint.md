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

## A claim with the misread timestamp

**How it showed.** Only the faulty voter can read an old block's receipts, and a sound one copies its fingerprints. Both then called a claim valid that had the wrong timestamp.

**Cause.** A digest takes its timestamp from the bytes that give the block's hash. A block that was fetched for the index did not. Its header had two copies of the timestamp, which could be spoiled alike.
And they were compared only before the receipts were fetched, so one flip during that fetch was enough.

**A failed try.** [A trial](../experiments/refuse-misdated-copies.patch) had the sound voter read the header of each block that was hashed once, and refuse a copy with another timestamp. That left the faulty voter's own answer wrong.

**Cure.** The wrong copy is never made. In place of the second copy, a header has a sum of the timestamp in the bytes that give its hash. The index's record is held against that sum after its fingerprints have been made.
A validator that always misreads the block leaves it to the others, and its history is not filled until one of them has it.

Not built: to demand a second validator's reading of the header before a valid answer. That would put a lock on the path of every old message, and lose a dead chain's logs.

**Test.** `TestCheck_AClaimWithTheTimestampThatWasMisreadIsNotValid`, which was marked. The stories that need a wrong copy in the index now get it by other flips, `fetched-log-hash` and `indexed-timestamp`.

**Cost.** Each header that is read is hashed once more, which takes about 3 µs.

**Left.** A wrong copy that an earlier release made stays until it is hashed again.
