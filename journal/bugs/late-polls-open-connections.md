# A validator that was short of CPU opened a connection for each late poll

**Who found it.** A model that was running 600 nearly idle chains, with three validators and the simulator on three cores.

**How it showed.** The cluster lost its leader, and answered no check from 20 s on. Dialling nodes was the largest row of the profile: 0.23 of 1.41 cores, where the polls themselves took 0.16.

**The cause.** A poll that is 200 ms late is sent again on a new connection, as its own may have been dropped in silence. The loser's is closed, and after 2 s both are. When the validator is the slow one, every poll is late.

**The cure.** [One budget](../../internal/ethrpc/repeats.go) pays for those second requests: 64 at once, and then 10 a second. One that is answered first is refunded, so connections that were really lost are all replaced, 64 at a time.
A poll that cannot pay keeps its connection, until that has been silent for 5 s. Other small calls have a budget of their own, as clients cause some.

**Tests.** `TestALateCallKeepsItsConnectionWhileOthersHaveBeenRepeatedInVain`, `TestAPollThatWasLostIsRepeatedForNothing` and `TestRepeatsInVainAreRationedAndThoseThatWereNeededAreNot`. The first case was not run again.

**Cost.** Once the budget is spent, as by a partition from over 64 nodes, a lost connection can take up to 5 s to replace, and not 200 ms.

**What is left.** A dial that gets no answer still begins an attempt every 150 ms.
