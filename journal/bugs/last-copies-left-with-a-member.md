# Three ways for a member to leave with the last copy of a log

**Who found it.** A model that tested the operator's tools at 62735a4c, on real processes. Each case had no archive, and a node that had pruned its receipts. Each lost finalized logs for good.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| The voters' disks were low, and a reader's had room. Finality went on, and the reader was then removed with no warning. | Any validator's disk let finality pass, but only a voter's removal is guarded. | Only a voter says that a block is hashed and saved. | `TestArchive_WithNoneAReadersDiskLetsNoBlockBeFinalized` |
| Two removals, 450 ms apart at two of five voters, both succeeded. | Each counted the other's voter among those that stay. The members' version was read only after that check. | It is read first, once no removal is under way, and the change is refused if it has moved. Each voter that is asked for its share first catches up with the members too. | `TestARemovalThatWasJudgedBeforeAnotherIsRefused` |
| One holder of a segment had a bad sector that nobody had read. The other was replaced in 0.3 s. | An eviction has the other copy read through. A removal gives up a whole disk, and took the others' word. | Before a voter leaves, each that stays reads through what the archive lacks, and takes what is damaged from its peers. | `TestADiskIsMendedFromAVoterBeforeThatLeaves` |

| Also considered | Why not |
|---|---|
| Guard a reader's removal like a voter's | A reader is stopped before it is removed, so it cannot be asked. And the manual lets its disk go at any time. |
| Wait until the newcomer has copied its share | A plain removal has no newcomer, and the copying takes hours. |

**Cost.** With no archive, a removal is refused until the others have read their indexes once, with a core each. That was not timed on a large index. A reading counts for 15 minutes.
A voter that has no room to mend a block holds the removal up. With full disks at every voter, finality waits though a reader has room.

**The first cure spared a stopped voter,** as nothing could be mended from it. A second model stopped the healthy voter 4 s before its replacement, and lost 25 blocks. The refusal can say to start it, and `--disk-lost` spares a dead one the wait.
`TestAStoppedVoterDoesNotLeaveBeforeTheOthersHaveReadTheirDisksThrough` shows that.
