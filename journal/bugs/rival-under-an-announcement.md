# An announced head hid a rival below it

**Who found it.** A model that was running new seeds of the simulation.

**How it showed.** A replaced A1 with two blocks, and dropped the second. Its replicas kept that one, and A1's consumer got no notice.

**The cause.** A branch was called old by its head.

**The cure.** It is old only if the rival itself fell, or was announced.

**Tests.** `TestAnnouncement_AnAnnouncedHeadHidesNoRivalBelowIt`.

**Cost.** None is known.
