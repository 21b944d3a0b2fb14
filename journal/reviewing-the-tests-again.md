# Reviewing the tests again

Routes, transfers, roles, the agent's parts for stock sequencers and much work on speed came together. A model that wrote none of it read what
changed from `7cdb8adc` to `56293556` in the judges, the models, Meridian, the workloads and the existing tests. It did not read all of the product's new code.

## What was wrong

| Found | Now |
|---|---|
| `make promises` planted the lie about a route's level only in runs that set no route. So it could not pass. | It also plants lies in the run `routes`. |
| The strict check let a doomed block return if any batch had ever held it, even one that settlement had dropped before the notice. It did so too for a block that was doomed only later. | Neither counts. |
| The record had each block's `unpostedSources`, and no rule read them. | P78 works them out from the chains' own messages. |
| The list had no line for most of the new features, and `promises.md` lacked some sentences on routes and held checks. | P78 to P87 say what tests each. `make promises` examines only P78. |
| An agent's `filter:` with nothing under it turned the filter off, with no word. | That is an error. It was the one silent misreading among 59 respellings of a validator's and an agent's file. |
| Four functions had no caller. | They are deleted. |

## Changes that allow more

| Change | Why it stands |
|---|---|
| A rolled-back block that is posted or built on may return, in the strict check and the simulation. | "Blocks that a notice rolled back return only once they are posted, or `agree` nodes show a new block on top of them." |
| The judge times a check from when it had the highest level that its route may have needed. | It "is answered as if it had asked for at least that level". No other run is affected. |
| The core's model lets an abandon fell waiters after a restore, once settlement has been read. | "Whatever comes to wait for a block that it has not posted" falls. The model lacks a derived chain's exception, which has a test of its own. |
| With `network.unposted`, a sequencer may be behind for a tenth of that time. | Only the new workload has that field. |
| With `region_delay`, the judge takes every link to be the longest. | It uses that only to leave out the 300 ms for unsent blocks, which need a near quorum. |
| Settlement hangs at 8.5 s and at 9.2 s of a low head, and no longer at 8.9 s. | The old case ends within 0.1 s of the limit, so its mark as a known bug held by chance. The bug is still open, and the later case shows it. |
| Vouching may read the top 69 blocks of a tangle of 1,000, where it might read 4 of 100. | The old test was marked as failing. The new one still fails if the cost grows with the tangle. |
| The story of a store that sends too much no longer waits for the history to be done. | It cannot be done in that story. The bounds on replies and memory are the same. |

## Under the tag `timed`

These run in `make test` only on 16 cores or more.

- `TestCheck_AValidatorThatIsReadyAnswersForOldMessages` moved there, as strict, and lost its mark as a known bug. The untimed test demands only one answer of fifty.
- The 15 s in which a voter logs its lack of a quorum, answers from peers on an empty disk, and the rolling upgrade are new there.

## What made Meridian cheaper

Nodes reuse the parse of a repeated request, but answer each afresh. Histories have the same records in another packing. Draws have the same distributions.
The delay line has more queues and the same delays. The Go client now packs pushed receipts, and pushing still counts in `all_validator_cores`.
None of that judges less. Two changes bear on figures:

- **A sequencer's check is timed from its submission.** The simulator's hashing of the block's later messages used to count. Entry points' checks are still timed from when they were due.
- **From 200,000 checks a second the entry points share a process,** with twice the checks to a lane. Larger batches are cheaper to answer. Each keeps its own client, key and schedule.

So compare two builds under one simulator, with `--belay`.

## Replaced tests

These changes are within the range that was read.

| Was | Is | Why |
|---|---|---|
| `TestDerived_AnAbandonCreditsNothingToAFrozenHeadOfSettlement` | `TestDerived_AnAbandonNeitherPostsNorUndoesWhatOnlyTheTagHasCalledSafe` | The old one demanded finality on a dead node's tag, which was a wrong answer. |
| `TestRollCallIsOnlyForAVotersUrgentRecord` | `TestRollCallIsOnlyForAnUrgentRecord` and `TestRollCallCannotBeKeptUpByAReader` | They allow more: readers may now call the roll once in 50 timeouts. |
| `TestTxAndUndoneFailOnceANodeHasDroppedTheUndoneBlock` | The same assertions, for a block that the record lacks too | The record of transfers now knows a dropped block. |
| The two tests of the rebuild example | `TestAnAgentGoesBackToPostedBlocks` and `TestAnAgentLeavesNoSafeBlockOnTheBranchThatWent` | The agent replaces the example. The assertions are the same. |
