# A flipped bit made a real log invalid for a moment

**Who found it.** A model that was reviewing the guesses which the promises excused.

**How it showed.** A special build flipped a bit of a log's hash. In 7 of 8 runs, a check called that log invalid.

**The cause.** A check went by one computation of the fingerprint. Only a refutation waited for a second reading.

**The cure.** Each log is hashed twice, from two copies of its bytes, before the receipts' root is computed. The parity of the second hashes travels with the first. The index packs the block twice, and checks the parity last. If either differs, the block is read again.

The same mistake was in two more places. A page in memory was believed without its sum, and the timestamp of a block below the anchor had only one copy.

**A try that was set aside.** A check said retry until an audit had read the block again, which cured 8 of 8 runs. But a forgery's first answer was then retry, and one that named a pruned block would never be answered.

**What is left.** A processor may err twice alike, which stays a known issue. No block falls by that, and the audit repairs it, but a check can be wrong meanwhile. Nor is all memory guarded: a request with a flipped bit is the very request of a forger.

**Tests.** `TestCheck_ASpoiledFingerprintMakesNoRealLogInvalid`, `TestCheck_AValidatorThatSpoilsEveryBlockMakesNoRealLogInvalid`, `TestCheck_ASpoiledTimestampMakesNoRealLogInvalid`, `TestAHashThatFlipsBeforeItIsPackedIsNotShared`, `TestAFingerprintThatFlipsInMemoryIsReadFromTheDisk`. The stories of second readings now flip both copies alike, or they would no longer reach what they test.

**Cost.** Reading a log took 1.6 and 1.9 µs of CPU, against 1.3 and 1.6 µs, in alternate runs of `BenchmarkCompactReceipts/validator` on four cores. The second packing adds 0.1 µs of time on those cores, by `BenchmarkPack`. The peak workload was not measured.
