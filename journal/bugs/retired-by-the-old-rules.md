# In mid-upgrade, a retirement felled the consumers of a safe block

**Who found it.** A model that was searching with the simulation.

**How it showed.** A voter was down, so the cluster stayed on rules 2. A derived chain was retired, and a block that waited for one of its safe blocks fell.

**The cause.** Only rules 3 spare such blocks.

**The cure.** The retirement of a derived chain is refused until rules 3 are active.

**Tests.** `TestUpgrade_NoRetirementByTheOldRulesInvalidatesTheConsumerOfASafeBlock`.

**Cost.** It waits for the end of the upgrade.
