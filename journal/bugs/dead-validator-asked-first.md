# A client asked the dead validator, and no other

**Who found it.** A model that was [tracing the slowest checks at the target](../where-the-time-goes.md).

**How it showed.** With one validator dead and the others slow, some checks took seconds, though their last attempt took about 15 ms. Their first had failed. No answer was wrong.

**The cause.** One slow reply costs a validator its trust, so in a burst none is trusted. The Go client then asks first the one with the fewest requests out. That is always a dead one, which fails them at once.
To go on to a distrusted validator needs the retry budget, and an overload empties that. So the check's pass ended, and it waited for one of 2,000 retries a second.

**The cure.** A validator whose latest attempt got no reply comes last among the distrusted. Probes still find it when it is back.

**Tests.** `TestADeadValidatorIsNotAskedInPlaceOfASlowOne`, in which 91 of 100 passes had missed the validator that lives.

**Gain.** [Half the failed attempts](../where-the-time-goes.md#the-clients-cure-by-itself), in a burst with one validator dead.

**The TypeScript client** had it too, as a model saw by reading. With none trusted it asked its preferred validator first, dead or not. It has the same cure, and the test "a dead validator is not asked in place of a slow one". Its gain was not measured.
