# A reading from before a suspension made a log valid

**Who found it.** A model that was reviewing the guesses which the promises excused.

**How it showed.** In a unit test, a reading that was an hour old by the wall clock counted as fresh.

**The cause.** Answers went by the monotonic clock, which stops.

**The cure.** They go by whichever clock has run further. A head of settlement from before a suspension shows nothing unposted. If both clocks stop, the bug stays: the gate's model shows that with seeds 125, 138 and 173.

**Tests.** `TestNoReadingFromBeforeASuspensionMakesALogValid`.

**Cost.** A wall clock that jumps forward costs a retry, and a notice the wait for settlement's next block.
