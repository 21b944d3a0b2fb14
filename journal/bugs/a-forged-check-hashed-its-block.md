# Each forged check summed its whole block again

**Who found it.** A model that was [reading a profile of the target](../hashing-near-the-kernel.md).

**How it showed.** xxhash took 0.42 core in a rollback, when cores are shortest. No answer was wrong.

**The cause.** A single log counts only if the copy is still the one that its first hasher made. That was shown by summing all the block's fingerprints, 325 kB at the target, for each request.

**The cure.** A copy in memory remembers its sum. A bit that flips in a page afterwards is found by that page's own sum, before any mismatch is reported. One in the record changes the seed, and the block is summed again.

**Tests.** `TestAFingerprintThatFlipsAfterItsBlockWasSummedProvesNothing` and `TestATimestampThatFlipsAfterItsBlockWasSummedChangesTheSum`.
