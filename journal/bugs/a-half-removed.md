# A-half-removed: a removal that is cut short needs the old majority too

**How it showed.** Seed 40345 of the engine's simulation, at bc34efc. Of two voters one was removed, and at once ceased to hear the other. The one that was left had no leader for as long as that lasted.

**The cause.** One entry changed the list of voters, and the next took the former voter's vote. That one too needed a majority of the old voters. It was so at baa0000, where the same test fails.

**The cure.** One entry does both, as the model in `spec/changing_voters.pml` always had it. Only the leader is sure to learn that it is agreed, so a leader that is to go hands over first, and its successor gets the request.
A second entry still follows, agreed by the voters that are left. It shows on their disks that the first was agreed, so that no bootstrap undoes the removal. The command waits for it, as before.

**Tests.** `TestTheVotersThatAreLeftGoOnThoughARemovalIsCutShort` and `TestTheVoterThatIsLeftGoesOnThoughTheLeadersRemovalIsCutShort`.

**Cost.** The roster has an optional field. A leader that cannot hand over is not removed.

## What a separate model's review found

An acknowledged write could be lost with one disk. Of three voters one lagged, so a halt was on the disks of the other two. One of those was removed, and the other lost its disk.
The bootstrap no longer looked at the former voter, and went on from the log that lagged.

A removal is now proposed only when most of the voters that stay hold every record, and no record is taken until it is agreed. On a busy log the leader first makes a lull, of at most five election timeouts.
`TestAWriteOutlastsOneDiskThoughAVoterThatHeldItIsRemoved` and `TestAWriteThatFollowsARemovalOutlastsOneDisk` show the two halves.

That costs a record which comes during a removal up to a second. A removal waits for as long as a voter that must stay lags.
`TestAVoterIsRemovedFromABusyLog` and `TestRecordsGoOnWhileARemovalWaitsForAVoterThatLags` hold it to that.

A second review removed a voter from a busy log in 6,000 simulated worlds, with delay between the voters, and with pauses and slow disks in half of them. Every acknowledged record was on most of the disks that stayed.
`TestARemovalLeavesEveryRecordOnMostOfTheDisksThatStay` has the first 18. But a record that came in a lull waited five election timeouts to be sent again, though the lull was over at once. With a timeout of 1 s, that is all the time that a halt is given.
Such records now go as soon as the removal is agreed: `TestRecordsThatALullHeldBackGoOnOnceTheRemovalIsAgreed`. Beside a voter that lags, a lull still holds them for up to ten timeouts.

## Tests that were replaced

The first test's two voters are now founded by one, which adds the other. The judge of a cluster that two have founded wants every record on two disks for ever, so no cure could have passed. Its assertion is the same.
