# A stranger's held checks made a key's held check miss its answer

**Who found it.** A model that was testing the clients of 62735a4c.

**How it showed.** A client with no key had 50,000 checks held. A gateway then sent one of two unseen messages on two chains, with a wait of 8 s. The older turned out forged after 1.5 s, but the check got retry after the whole 8 s.

**The cause.** A held check waits for its youngest block, and [its topic's outlook](../catching-up-before-checks.md) covers only that one. Its other logs were looked for again only by the backstop, which grew with every client's held checks.

**The cure.** A check that lacks logs in other blocks joins a topic of its key's own, whose backstop counts only that key's checks of this kind. The tester's case then got `invalid` after 1.0 s, on real processes.

**Cost.** Up to 5,000 more decisions a second for each key, which are charged to it. That was not timed. A key with over 5,000 such checks held still puts off its own, and all the public shares one backstop.

**Test.** `TestNoOtherClientsChecksPutOffOneThatLacksLogsInSeveralBlocks`.
