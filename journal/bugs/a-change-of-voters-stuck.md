# A change of the voters could stick until the next election

**Who found it.** A model that read raft's source beside 12f1ce31. The log's simulation then showed it. It was not shown on real processes.

**How it shows.** The voters' disks fall 64 MiB behind while a member joins, or is changed. After that no voter can rejoin, and no change is made, for as long as that leader leads.

**Cause.** Raft drops the change for want of room, but still counts it as pending. It then puts an empty entry in the place of the next change, and returns no error. The leader waited for that change to be applied.

**Cure.** A leader that applies an empty entry waits for no change. It proposes one only after its own first entry, so any later empty one stands for a change. The finder proposed a timer, which could let two changes overlap on a slow disk.

**Cost.** None.

**Test.** `TestAChangeThatRaftHasDroppedForWantOfRoomHoldsUpNoOther`.
