# A log stayed valid after its rollback was announced

**Who found it.** A model that was reviewing the late notices.

**How it showed.** A announced A1 to A3. A1 was posted, and no node had shown A3. A2 stayed valid on the replicas.

**The cause.** Nothing showed that A2 lay between the two, so it could not fall, and nothing put it in doubt.

**The cure.** After such an announcement the unposted blocks get retry, unless the sequencer's node holds them or the nodes have just risen.

**Tests.** `TestAnnouncement_BlocksBetweenAPostedOneAndAnUnseenOneDoNotStayValid`.

**Cost.** The notice still waits for the chain's next block.
