# A story's settlement outran its validator

**Who found it.** The model that changed the rules for takeovers, in 1 of 32 runs with random rests on two crowded cores. It did not come again in 580 such runs on quiet ones.

**How it showed.** `TestTakeoverFromBeforeARestoreThatTriedToSkipSettlementIsHarmless` failed. That run's log was not kept.

**The likely cause.** While it waited for heads, the story added a block of settlement at every look, about 50 a second. A slow validator never reaches such a head.
With every reply of settlement's node delayed by 300 or 400 ms, neither story of `skipSettlementAfterATakeover` ended in 45 s. At 200 ms one did not.

**The cure.** The story adds a block each second, as others do. Both then pass at all those delays, in 7 to 20 s. Their demands and limits are the same.
Of the stories' other waits, only that of `yieldsTo` added a block of settlement at every look. It has the same cure.
