# The failsafe was spent on replies that were lost, and the filter refused what it should not

**Who found it.** A model that was testing the clients. Two others found the renamed call.

**How it showed.** The filter's replies were lost for 4 s, and the pool kept a message that was rolled back. With settlement down the filter refused an empty check. With `filter.beside`, a filter that serves only `supervisor_` was called as `interop_`.

**The cause.** The 2.5 s ran from the first poll, heard or not. The gate's `settlement-unread` was taken for a halt. The method's name was a constant.

**The cure.** A pool that gets no reply polls late, so a late poll begins the raise anew. A pool whose poll fails at once leaves that connection, so each poll begins it anew until one connection has brought two. That sign was dropped at first, as a proxy reuses its connection whatever becomes of the reply. It is right with no such proxy, and [the rest](limits-of-the-agent.md) stays open.

**Tests.** `TestTheFailsafeOutlastsPollsThatTimeOut`, `TestTheFailsafeOutlastsConnectionsThatBreak`, `TestOnlyARealHaltRefusesAnEmptyCheck` and `TestAnotherFilterGetsThePoolsOwnMethod`.

**Cost.** A pool that polls less often than every 1.5 s, or connects anew each time, has the failsafe on for 31 polls at each raise.
