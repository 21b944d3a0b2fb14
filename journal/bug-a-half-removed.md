# A-half-removed: a removal that is cut short needs the old majority too

**How it showed.** Seed 40345 of the engine's simulation, at bc34efc. Of two voters one was removed, and at once ceased to hear the other. The one that was left had no leader for as long as that lasted.

**The cause.** One entry changes the list of voters, and the next takes the former voter's vote. That one too needs a majority of the old voters. It was so at baa0000, where the same test fails.

**It is open.** It costs time, and no write or answer. The command does not report success until the second entry is agreed. One entry could do both, if a leader that is to go first handed over. That changes the protocol, and has not been tried.

**Test.** `TestTheVotersThatAreLeftGoOnThoughARemovalIsCutShort`, which is marked. The simulation's judge is unchanged, so a long run may meet this again.
