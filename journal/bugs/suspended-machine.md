# A reading from before a suspension made a log valid

**Who found it.** A model that was reviewing the guesses which the promises excused.

**How it showed.** In a unit test, a reading that was an hour old by the wall clock counted as fresh.

**The cause.** Answers went by the monotonic clock, which stops.

**The cure.** They go by whichever clock has run further. A head of settlement from before a suspension shows nothing unposted.

If both clocks stop, a chain's timestamps are a third. The gate's model gave false rollbacks with seeds 125, 138 and 173. In the two that were traced, a validator lost 5 s, and settlement's node showed no further block. Now a head that comes over 2 s earlier than any before undates all that was read of settlement, for that chain alone.

**What is left.** If no new timestamp is shown, the validator has exactly the replies of a history with no suspension. Only waiting for settlement's next block in every rollback would be right in both.

**A try that was not kept.** [Every rollback waited so](../experiments/every-rollback-waits-for-settlement.patch). The marked test passed, and so did 40 simulated seeds. Eight of the gate's unit tests failed, its model among them. On a real validator with no fault, a rollback just after a 12 s block of settlement was reported after 12.0 s, against 1.1 s. By that, about a quarter of all notices on Ethereum would miss the 10 s. So it cures the false rollback, and its wait ends. It was left out for that cost alone, which falls on plain use. The try also left the 8 s of answers by old readings, which only a poll for every check would end.

The first cure left out the 8 s for which a new block may wait for its source. The simulation's seed 8000003 showed that, once its judge no longer excused a stopped clock.

**Tests.** `TestNoReadingFromBeforeASuspensionMakesALogValid`, `TestAClockThatStoodStillShowsNothingUnposted`, `TestABlockThatIsFirstSeenAfterBothClocksStoodStillIsNotYoung` and `TestABlockThatIsFirstSeenAfterASuspensionIsNotYoung`.

**Cost.** A wall clock that jumps forward costs a retry, and a notice the wait for settlement's next block.
