# B-unwatched-low-head: a dropped block was valid again as an outage ended

**How it showed.** Seed 3001259 of the simulation, at 400eac2. Every validator was cut off from a chain, which rewound and built nothing for 10.4 s. It built a rival just before they heard it again.
Its two replicas had yet to get that. For those 300 ms, a dropped block's log was valid, 10.5 s after the rollback.

**Cause.** Replicas keep a dropped branch, so an answer also looks at whether the sequencer's node may have been low for 8 s. That look passed over a new rival, and went by the head before it, which here was from before the outage.
It had the same hole if the replicas merely answered first.

**Cure.** A rival that is found after 8 s unwatched counts as the end of a low head, for the second in which the replicas get it. After such an outage, or a start, the sequencer's node gets a second to answer.

**Tests.** `TestARivalThatIsFoundAfterAnOutageMayHaveEndedALowHead` and `TestReplicasThatAnswerFirstAfterAnOutageWaitForTheSequencersNode`.

**Cost.** If the sequencer's node is dead or on a fork, its chain's unposted blocks get retry for a second more after a start or a long outage.
