# A9: a disk from a lost history erased a later halt

**How it showed.** Every voter went on from an old disk, and a halt was acknowledged. Then one got back a disk from the time that was lost. It won the next bootstrap if voters had been removed in that time, or if the clock had been ahead then.
Even a cluster that was serving took its list of voters from that disk.

**The cause.** Versions of the list of voters were compared across histories, and terms too, with the wall clock to push the later term higher. Neither says which of two histories came later.

**The cure** is in `internal/raftlog/protocol/history.go`. When a bootstrapped cluster begins to serve, its history takes a random name, and lists every name that any voter reported. So does a restore.
Versions and terms order only what has one name. Across names, the later is the one that lists the other. If neither does, the voters stop and say what to do. The clock's part in a term is gone.
A history that a validator has only heard of stops nothing, once all of its voters have reported without a log of it. Seed 40716 of the engine's simulation found that needless stop.

A folder that is replaced takes its history's name with it. So each validator also keeps the names in a file beside its configuration. That file holds only facts that stay true, so an old copy does no harm, and losing it can only cause a stop.

**Tests**, in that package. `TestADiskThatTurnsUpWithOtherVotersUndoesNothing`, `TestNoClockChoosesBetweenHistoriesThatHaveParted` and `TestADiskOfALostHistoryDoesNotChangeTheVotersOfAClusterThatServes`.
`TestSimulatedHistoriesLoseNothingThatADiskHolds` draws restores of restores, removals, disks of any earlier history, lost memory files and clocks that say anything.

**Cost.** The roster, the state file and the heartbeats list up to 256 names, one for each restart of the whole cluster. A disk from before all of those counts as parted.

**The open bug A9-parted** is the stop. Two voters hold one history and the third another, and nothing links them. Either the third disk is old, or the two are and the third holds the only copy of a halt. The voters see the same in both worlds.

## Tests that were replaced

None. But the simulated validators now have the memory file, as real ones do, and `TestADiskThatTurnsUpAfterItWasGivenUpUndoesNothing` passes by it, where it passed by the clock.
Four in five seeds of `TestSimulatedClustersKeepEveryPromise` run without that file.
