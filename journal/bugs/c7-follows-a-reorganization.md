# C7: a chain that followed a reorganization and stopped was never reported

**How it showed.** The chain built a rival half a second after settlement had dropped its batch, and then no more.

**Cause.** Its nodes had to move after the reorganization, which was dated by its record. That had been held up.

**Cure.** It is dated from when settlement's nodes showed it.

**Tests.** `TestAReorganizationIsDatedByTheNodesAndNotByItsRecord`.

**Cost.** None.
