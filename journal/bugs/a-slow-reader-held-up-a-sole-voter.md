# A slow reader held up a sole voter's notice (TR3)

**Who found it.** A model that recorded clients' requests under faults. One voter was well, and its reader had 4 to 8 Mbit/s. A forged block stood for 10.5 to over 40 s. With the reader dead it fell in 2 s.

**The cause.** A sole voter makes do with its own second reading if no reader gives one. But it waited up to two minutes for a reader that was alive.
`reread` did so for a refutation. `secondAmong` had the same mistake for a second hashing, so a forged check got retry, and finality waited.

**The cure.** A refutation waits for the reader until 900 ms after the voter's own reading. It does not count from the request, or a healthy reader would be dropped for every large block.
For a second hashing the voter begins its own after 900 ms, and the first to agree counts. One that differs outweighs it. Work that nothing waits for still gives the reader 5 s, and a burst 20 s.

**What it costs.** A sole voter whose processor errs twice alike was caught by a slow reader, and now is not. That is the known issue `spoiled-fingerprint`, which a dead reader always left open.

**Tests.** `TestForgery_ASlowReaderDoesNotHoldUpASoleVotersNotice` and `…Answer`. Before, neither came within a minute. Now they take 2.2 and 1.1 s. In the case that first showed it, on real processes, a forgery fell after 13.1 s at 62735a4c, and two after 4.0 s each with the cure.

**Wrong guesses.** A reader with held receipts passed without the cure, as it read the voter's copy. So did one whose requests were held, as the server closed those connections after 2 s.
And with only the reader's replies held, the reader refuted the block itself.
