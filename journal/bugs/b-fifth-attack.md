# What a fifth attack on the gate found

A separate model's review put delays and cuts between real validators. [`harness_links_test.go`](../../test/stories/harness_links_test.go) lets any story do that.
The tests are in `test/stories/batch_seen_test.go` and `lowhead_rising_timed_test.go`. Delays are each way.

Most findings have one cause: any validator may fell a block, so the one that knows least decides.

| Bug | How it showed, and the cause | The cure |
|---|---|---|
| B-announce-blind-voter | An announcement that had been built upon felled a sound block. Whether it was taken back was judged by each validator's own readings, and one heard nothing. | A validator leaves an announcement to a peer that hears its chain better, has a quorum, and keeps up with the log. |
| B-announce-in-transit | A consumer that came after the chain had gone back fell. A node counted as back only if it was seen to lack the blocks after the announcement was recorded. | The gate goes by the heads that the node is remembered to have had, and dates the notice by those. |
| B-sighting-forgotten | A posted block fell, though a peer had read its batch. What the peers had read was replaced at every round, and silence counted as having read nothing. | Each peer is asked once a second, and its sightings outlast it until the log or a rival ends them. A fall that is not overdue waits up to 2 s for a live peer. |
| B-rise-unheard | A low head that had risen was reported. A peer's word counted against a broken watch only if it happened to come in time. | A broken watch proves nothing until most voters have answered since the break. |
| B-announce-partly-posted | An announcement was acknowledged and lost. The call said retry only if its last block seemed posted. | Its first block is enough. |
| C-seen-other-blocks | A rollback was never reported. A sighting gave a batch's highest block, though the batch had the rivals. | It names the first block that is not on the teller's branch, and the asker looks for that on its own. |
| C-distant-lender | A conflict was never reported across 600 ms. A borrowed reply is dated by the request for it, so it was over a second old when it came. | A loan of settlement may be older by the lender's distance. |
| C-distant-reader | A rollback was late, or never reported, beside a distant reader. Every round of words waited for the slowest peer. | Each peer is asked at its own pace (`validator/canvass.go`). One whose heartbeat says that it has no quorum is heard, and not waited for. |

**Cost.** Validators ask each other for their word once a second even when idle. A live peer that is slow to answer can put a rollback off by a second. A heartbeat and a word have new optional fields.
A batch that a dead peer had read now holds its blocks in doubt until settlement is heard again. `belay_announceRewind` says retry if any of its blocks seems posted while settlement cannot be read.

## Tests that were replaced

`TestABlockWhoseBatchHasBeenReadIsNotRolledBack` gave a peer's sightings in two ways, in an outage and outside one. There is now one way, and the test keeps each assertion about it.

## What held

- With settlement dead, and a reader 1 s away, a rival is reported in 3.3 s.
- With split hearing across 600 ms, a rival takes 3.2 s and a forgery 3.3 s. Across 400 ms a conflict takes 3.1 s.
- If only a voter that is cut off from the leader hears settlement, or only a reader three hops from it, a rival takes 1.2 s.
- The note of moves, and the use of a header's bloom, were read and not staged. No hole was found in them.

## Cures that had no test

Each of these fails with its cure taken out, which `scripts/guards.sh` does.

| The cure | The test |
|---|---|
| An abandon is refused if a voter two hops away hears the chain. | `TestAbandon_AChainIsNotSilentWhileAVoterTwoHopsAwayHearsIt` |
| A validator passes on which batches its peers have read. | `TestBatch_AVoterPassesOnWhichBatchesItsPeersHaveRead` |
| A conflict's fall is true of one moment. | `TestAConflictInvalidatesAConsumerOnlyOnceItIsKnownToHaveOutlastedIt` |
| A block that was announced is not new when a replica gets it. | `TestABlockThatWasAnnouncedIsNotNewWhenAReplicaGetsIt` |
