# A log stayed valid after its rollback was announced

**Who found it.** A model that was reviewing the late notices.

**How it showed.** A announced A1 to A3. A1 was posted, and no node had shown A3. A2 stayed valid on the replicas.

**The cause.** Nothing showed that A2 lay between the two, so it could not fall, and nothing put it in doubt.

**The cure.** After such an announcement the unposted blocks get retry, unless the sequencer's node holds them or the nodes have just risen.

**What is left.** A model that was testing the gate saw a dropped log stay valid for 5 s. The replicas' last rise counts, though it came before the announcement. That is the known issue `announced-after-a-rise`.

**A failed try.** Each validator dated the announcement, and counted only a later rise: [the patch](../experiments/dated-announcements.patch). It cured that case, but the simulation's seed 8000003 then broke the cascade's promise. A log was valid 11.7 s after it fell, at a validator that had just woken from 2.4 s with a stalled clock. The patch only withholds answers, so it may just have shifted the run onto an older bug. That was not established.

**Tests.** `TestAnnouncement_BlocksBetweenAPostedOneAndAnUnseenOneDoNotStayValid`.

**Cost.** The notice still waits for the chain's next block.
