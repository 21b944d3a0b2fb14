# One dead name server of two ended the quorum

**Who found it.** A model that was testing Belay against its machine, at 12f1ce31.

**How it showed.** The first name server was down, and two voters paused for 2 s in turn. 70 s later all three said `retry no-quorum`, a halt failed, and no log named a lookup.

**The cause.** The resolver asks the second server after 5 s. Belay's dials gave up after 1 to 2 s, and took their lookups with them.

**The cure.** `direct.Dial` is now the dial of validators, agents, commands and the Go client. A lookup is shared, and outlasts the dial that began it. While it takes over 500 ms, or fails with no verdict, the last addresses serve. A name that does not exist is forgotten. The mesh logs a failed lookup. In the same case, all three voters were valid at the first look, 10 s after the last pause.

**Tests.** `TestADeadNameServerCostsOneWait`, `TestEachAddressOfANameIsTried`, `TestBothFamiliesAreTriedEarly`. They test the new dial alone; only the case on real processes has a dead name server.

**Cost.** While lookups are slow, a host that has moved is dialed at its old address until the next lookup ends, as with any cache of names. `net.Dialer` cannot be given addresses, so trying several is written here.

**Not chosen.** Longer dials: their shortness is what ends a partition's silence quickly. To remember only the address of the last connection: a process that starts during the outage would never get one.

**Not tried.** The TypeScript client, whose `fetch` has its own resolver.
