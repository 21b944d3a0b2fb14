# A log stayed valid after its rollback was announced

**Who found it.** A model that was reviewing the late notices.

**How it showed.** A announced A1 to A3. A1 was posted, and no node had shown A3. A2 stayed valid on the replicas.

**The cause.** Nothing showed that A2 lay between the two, so it could not fall, and nothing put it in doubt.

**The cure.** After such an announcement the unposted blocks get retry, unless the sequencer's node holds them or the nodes have just risen.

**It came back.** A model that was testing the gate saw a dropped log stay valid for 5 s. The replicas' last rise counted, though it came before the announcement. Each validator now dates the announcement, and counts only a rise from a second after it.

**A wrong guess.** That cure was first set aside, as the simulation's seed 8000003 then broke the cascade's promise, and the seed was next blamed on a stopped clock. It was neither. The simulation's stand-in for the wall clock lost a stall when a check was paused after its arrival.

**Tests.** `TestAnnouncement_BlocksBetweenAPostedOneAndAnUnseenOneDoNotStayValid`, `TestARiseFromBeforeAnAnnouncementVouchesForNothing`.

**Cost.** The notice still waits for the chain's next block.
