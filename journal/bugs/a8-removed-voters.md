# A8: valid after a halt, from a disk that took the restored voters for removed

**How it showed.** Two voters were removed, and a backup from before that was restored. The third came back on its earlier disk, and said valid after a halt: in 5 s, or at once if the two were also revoked.

**The cause.** A bootstrap waited only 5 s for a configured voter that the disk took for removed, and not at all for a revoked one. A timer made a decision for ever.

**The cure.** It waits for every voter that the configuration names. A revoked one is still refused, as its key may be stolen, so that voter says to move its own folder away.
`members remove`, `members replace`, `status` and `doctor` name the edit of the file, and a running validator now rereads the list.

The model in `spec/changing_voters.pml` waits likewise, and now lets a removed name vote again, as a restore does. With the old rule it loses a write.

**Tests.** The stories `TestRestore_ADiskFromBeforeARestoreWaitsForTheVotersThatItTakesForRemoved`, `TestRestoreTakesEffectThoughItsVotersWereRemovedWhileTheyWereDown` and `TestMember_AStaleListOfVotersStopsAStartOnlyIfTheMemoryFilesAreLost`.

**Cost: the bug A8-stale-list,** [since cured](../joining.md#a-stale-list) for a list that names any present voter. If a file still lists a removed voter that is gone, a restart of every voter waits until the file is edited. Take two worlds. In one the file is stale. In the other a restore has brought that
voter back, it holds a halt, and it is paused. This machine has never met the restored cluster, so its disk, its file and all that it hears are the same in both. No rule starts in the first and waits in the second.

## Tests that were replaced

- `TestAConfigurationThatStillListsADeadFormerVoterDelaysABootstrapButLittle` and `TestGrowFromOneVoterAndShrinkUnderLoad` demand that start, and are marked as expected to fail. The second now gives up after 6 s, and not 60.
  Each has a twin that passes, which edits the list and then demands the same: `TestABootstrapGoesOnOnceADeadFormerVoterIsTakenOutOfTheConfigurations` and `TestGrowFromOneVoterAndShrinkUnderLoadAndEditTheConfiguration`.
- `TestAVoterWhoseRemovalWasLostIsWaitedFor` demanded a wait of 4 s, and now demands 15.
- `TestMember_ADeadVoterIsShutOutThoughItsReplacementFailsHalfway` kills a voter in the middle of a replacement, which sometimes stops them all. Its operator now takes the dead voter out of the files, as the guide says. Its assertions are the same.
- The whole simulation's validators now reread their list of voters, as real ones do. Its operator always kept the files up to date.
- Spin's check "no refusal" showed that a removed name must not vote again. That guard no longer keeps any write, so "not the removed" takes away the one that does.
