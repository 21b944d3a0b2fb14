# B10: a move during a suspension was taken for new

**How it showed.** A machine was suspended while settlement's node moved and froze. It then counted a chain's silence though settlement was not heard, and abandoned the chain early.

**Cause.** The monotonic clock had stood still, so the move seemed to have just happened.

**Cure.** If the wall clock has run over a second further between two polls, the validator is unsure of that node until it moves again. Silence does not count meanwhile.

**Tests.** `TestNoFalseNoticeFromAMoveDuringASuspension`.

**Cost.** A wall clock that jumps can put an abandon off by one block of settlement.
