# The second of two rollbacks waited for settlement twice

**Who found it.** A model that [timed `fan-out.yaml`](../peak-beside-12f1ce31.md). Two models traced it apart, one from a run's record and one from the code.

**How it showed.** Chains 2 and 6 roll back at 55 s. In about half of the runs the later notice took 2,364 ms, and not 1,364. The checks that waited for it took the p99 from 113 ms to 643.

**The cause.** The first notice undoes consumers on the other chain, and may tell it to rebuild on the very block that it has itself replaced. The gate then threw its proof away, and read settlement again a second later.
That guard dated from when any rival was proof, so that the chain might only have been obeying by way of a sibling. Since [no childless rival is proof](../childless-rivals.md), it guarded nothing.

**The cure** deletes it. No validator sets `Fall.MayBeSibling` any more. The core still heeds it, as earlier releases set it.

**Test.** `TestAnOrderToRebuildOnADroppedBlockDoesNotBeginItsWaitAgain`.

**Cost.** None. The workload was not timed again at its full load. Five runs at a third of it or less, before the cure, did not meet the race.

**A wrong guess** was a consumer that came after the fall's moment. That delay varies, and this one was always a second.
