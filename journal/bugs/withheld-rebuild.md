# After a restore, the gate denied a rebuild that it only withheld

**Who found it.** A model that was trying to break the cures of derived chains.

**How it showed.** A derived chain's new block was invalid, and `belay_gate` gave no rebuild for 33 to 98 s.

**The cause.** The order waits until the nodes have shown how much the lost log held safe.

**The cure.** The gate says retry meanwhile.

**Tests.** `TestDerived_ARestoredGateDeniesNoRebuildThatItWithholds`.

**Cost.** The order is as late as before.
