# One validator could be both hashers of a single log

**Found by** reading.

**Cause.** A block's second hashers of single logs were chosen once, as all but the validator that had made the copy. If that copy was lost, one of them could make it again. Its own second hashing then bore out its own misreading, and a real log was invalid.

**Cure.** The choice notes the sum of the copy. A second hashing counts only against a copy with that sum, and one copy is used for the sum and the comparison. Otherwise the block is hashed whole.

**Cost.** One sum of the block's fingerprints for each request. It was not timed.

**Test.** `TestAValidatorIsNotTheSecondHasherOfACopyThatItMadeAgain` calls a real log invalid without the comparison of sums. It sets up the earlier choice and replaces the copy itself. No story has brought that about on whole validators.
