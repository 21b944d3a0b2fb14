# A halt waits for the agreed log to cross thin links

**Partly cured.**

**Who found it.** The model that wrote [the rules for the log on full links](../full-links.md#what-stands-in-the-way).

**How it shows.** Three voters need 1.2 Mbit/s between them, have 2, and were parted for 30 s. While they catch up, halts took 2.6 to 4.2 s, and one failed.

**What was changed.**

- After an outage, records are held to 32 kB for 2 s. The first had up to 512 kB, as nothing had been measured yet.
- Second hashings and transfers wait while the log's bytes do.
- A leader tries no hand-over while its streams are backed up. Otherwise it doubles its pause after each, from 5 s to 160. It tried every 5 s, and each try held the log up.
- The wait that the leader tells of is that of the last second. It was the longest since the log had backed up, and each validator's turn waited twice that.

In one run with all of that, the log was level within 25 s, and not 40. Seven halts took 0.7 to 2.5 s, but **an eighth got no answer in 8 s.**
Two runs that still tried hand-overs behind full streams had halts of up to 6 s, and one failure each. In one of them a resignation and a hand-over set off four elections.

**The cause that is left.** The leader waits only for the streams to a quorum. The other voter falls seconds behind, and acknowledges a halt only once it has applied it. That was read from the code, and is shown by the marked test. It was not traced in that run.

**Cures that were not built.** To wait for every voter's stream would let one narrow link hold up the log. The voter could pass the operator's call to the leader, which has applied it.
That is no small change. `Operator.Halt` reads before it proposes, so a voter that is behind does not even begin the halt, and the command's other reads would wait too. A copy that is passed on must also keep its caller's limits, and makes every refusal doubtful.
The Go client and `belay halt` already ask each voter that they are given, 20 ms apart. All this was read from the code.

**Tests.** `TestRecordsBeginSmallAfterAnOutageAndNotAfterAFailover`, `TestLeadersThatAllLookDistantHandOverEverLessOften`, `TestALeaderWhoseStreamsAreBackedUpTriesNoHandOver`, `TestALongWaitIsForgottenThoughTheLogStaysBackedUp`. `TestAHaltThroughAVoterOnANarrowerLinkPassesItsBacklog` is marked.
