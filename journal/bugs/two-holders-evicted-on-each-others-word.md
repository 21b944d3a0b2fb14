# Two validators could each evict a segment on the other's word

**Found by** a model that read 12f1ce31, where a list of sealed segments could be 20 s old. [Reading the other copy first](../no-last-copy.md) cured that. Another model then found this form by reading, and forced it in a test. It was not shown on real processes.

**How it shows.** A reader is made a voter, and has yet to hear so. Both its disk and a voter's are low. Each has the other read a segment through, and both delete it.

**Cause.** Each goes only by voters that rank higher, and two voters rank alike in every list. But a validator that takes itself for a reader ranks below everyone, while the others already rank it first.

**Cure.** From before it asks for a proof until it has deleted, a disk vouches for that segment to nobody. In any ring of such evictions, the last to begin then gets no proof. That needs no agreement on ranks.

**Cost.** A refused eviction waits for the next round, up to 5 s.

**Tests.** `TestTwoValidatorsNeverEvictASegmentOnEachOthersWord`, and `TestNoFaultLosesAnUnexpiredLog`.
