# The failsafe was spent on replies that were lost, and the filter refused what it should not

**Who found it.** A model that was testing the clients. Two others found the renamed call.

**How it showed.** The filter's replies were lost for 4 s, and the pool kept a message that was rolled back. With settlement down the filter refused an empty check. With `filter.beside`, a filter that serves only `supervisor_` was called as `interop_`.

**The cause.** The 2.5 s ran from the first poll, heard or not. The gate's `settlement-unread` was taken for a halt. The method's name was a constant.

**The cure.** A pool that gets no reply polls late, so a late poll begins the raise anew. A later request on the same connection was weighed as proof of delivery, and dropped: a proxy reuses its connection whatever becomes of the reply. Polls that fail at once look just like sound ones, so that case stays open.

**Tests.** `TestTheFailsafeOutlastsPollsThatTimeOut`, `TestOnlyARealHaltRefusesAnEmptyCheck` and `TestAnotherFilterGetsThePoolsOwnMethod`.

**Cost.** A pool that polls less often than every 1.5 s has the failsafe on for 31 polls at each raise.
