# Many sequencers left an entry point only eight subscriptions

**Who found it.** A model, by reading. It feared that of 600 sequencers some could not subscribe, as keys have 512 subscriptions in all.

**That guess was wrong:** each key is sure of eight. But the sequencers' did use up the 512, so any other key had only those eight, in place of 256.

**The cure.** A chain's key has four that count against nothing. The limit was not raised, as it bounds what a flood of keys can make a notice cost.

**Test.** `TestSixHundredSequencersSubscriptionsLeaveAnEntryPointItsOwn`.
