# A check was valid between a notice and its automatic halt

**Found by** a model that was looking for guesses.

**How it showed.** After 3 of 8 notices that reached `cascade_blocks`, a check that named the notice was valid.

**Cause.** The halt is a record of its own, which a validator proposes once it has applied the notice.

**Cure.** A state that has the notice and lacks the halt gives `retry halted`. The tripwire remembers its last trip, as a check may be answered from a state that is no longer the newest.

**Tests.** `TestHalt_NoCheckIsValidBetweenANoticeAndItsAutomaticHalt`, `TestAHaltIsLackedOnlyInTheStatesBetweenItAndItsNotice`.

**What is left.** The limits are in each file, and not in the agreed log. A validator with laxer limits than the others still has the gap. A reader with stricter ones gives retry for 10 s of the time of the chains; no story shows that.
