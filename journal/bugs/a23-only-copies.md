# A23: a dead chain's finalized logs were lost for good

**How it showed.** A chain had died. Its last final logs were deleted when other chains filled the disk's budget, even with an archive, which takes only whole segments.
Or every disk was replaced in turn, each once the one before was ready. A sound block that consumed one of those logs then became invalid.

**Cause.** The log index was treated as a cache. Once a chain's nodes are gone, it is the only copy of whatever the archive lacks.

**Cure.** A chain is *unserved* if it is abandoned, or if none of its nodes answers. `internal/logindex/onlycopy.go` has the rules for such a chain.

- Its segments make room for nothing, [even if the archive has them](a-damaged-object.md).
- Each validator copies from its peers all the final blocks that they have of it. It steps over a hole of up to 255 blocks, where the backfill would stop.
- A validator that has just started is not ready until it has done so. It answers meanwhile. Once it has been ready, no chain's death makes it unready.
- `belay members replace` refuses a new voter that is still copying.

**Tests.** `TestArchive_ADeadChainsLastFinalLogsOutlastTheDisksBudget`, `TestArchive_ReplacingDisksOneAtATimeKeepsARetiredChainsFinalLogs`, `TestArchive_NewDisksAndNewVotersCopyTheLogsOfAChainThatIsDeadAndNotAbandoned`,
`TestTheOnlyCopyOfADeadChainMakesRoomForNothing` and `TestANewDiskCopiesAllThatThePeersHaveOfADeadChain`.

**Cost.** A dead chain keeps its part of the budget until it returns, or is retired and expires. While a validator hears no chain's nodes and its budget is full, it writes no new block to disk.
While a chain is unserved, `/readyz` comes later after each start: by the pacing, 1.5 s for a week of 2 s blocks that the disk has, and at least a minute for a week that it must copy.
Validators have a new request between them, `GET /history/copying`.

**What it does not cover.** Logs that had left every disk while the chain was alive, with no archive, and the loss of every disk at once: the archive still lacks the last 255 blocks or fewer.

## What a separate model's review found

The logs could still be lost in four ways. The first three were seen with real processes.

| How | Cure | Test |
|---|---|---|
| The chain's node had lost its disk. It answered, so the chain counted as served. | A chain is unserved unless a node that answers has its finalized head. | `TestArchive_AChainsLastFinalLogsOutlastTheDisksBudgetThoughItsNodeAnswers` |
| The chain died with blocks that were posted and not yet final. A new disk was ready without them. | It copies every block that has a digest. | `TestArchive_ANewDiskCopiesADeadChainsLogsThatAreNotYetFinal` |
| The chain stopped, and its node answered until its last segment was the oldest. That made room, though the archive lacked it. | With an archive, what that lacks makes room last, and then from the chain that takes most. | `TestAStoppedChainsLastBlocksOutlastABusyChainsWhereThereIsAnArchive` |
| The only peer with the logs was down during the copying, and was never asked. | The copying is done again when a peer appears that was not asked for a missing block. | `TestAPeerThatWasDownIsAskedForADeadChainsLogsOnceItIsBack` |

And a reader that had been ready before the chain died could replace a voter while it was still copying. It is now refused, by `members add` too (`TestAnIndexLacksTheLogsOfAChainThatDiesBeforeTheyAreCopied`).

`TestArchive_AValidatorThatIsStillCopyingIsNotMadeAVoter` shows the refusal with real processes. A further review found two ways past it, both mended. A validator that had missed its peers' heartbeats said that it lacked nothing
(`TestAnIndexThatHearsNoPeerStillLacksWhatItHasNotCopied`). And one that learned of more blocks while finality stood still never copied them (`TestBlocksThatAreLearnedOfAfterTheCopyingAreCopiedToo`).

**Cost.** A chain whose nodes are all behind its finalized head delays `/readyz` after a start, as a dead one does. With an archive, a chain that posts nothing can push the others' archived segments off the disk.

**Still not covered.** Nodes that have the finalized head and have pruned older receipts count as serving them. And `/readyz` does not wait for a peer that is down, so a disk must not be replaced just as it returns.

## A new disk was ready before it had heard a peer

`TestArchive_ANewDiskCopiesADeadChainsLogsThatAreNotYetFinal` failed when its steps were spaced out. A validator that hears no peer has nobody to copy from, and so called itself ready.
But it has a quorum before its first heartbeat is answered, and a peer is also unheard once a beat is 400 ms late. The operator then replaced the only disk that had the logs.

Unless it is the only voter, a validator with a quorum has a running peer, so it now waits. The only voter gives its readers a second to be heard.
That second is the cost, and only while a chain is unserved. The test is `TestANewDiskTakesNoSilenceOfItsPeersForTheirAbsence`.

## Tests that were replaced

`TestArchive_ReplacingDisksOneAtATimeKeepsARetiredChainsFinalLogs` made its 10,000 blocks at once. Under the race detector on 2 cores they were not finalized in a minute, so the story never began.
It now finalizes them a hundred at a time. The blocks, the faults and the assertions are the same.
