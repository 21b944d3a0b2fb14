# What a fifth attack on the gate found

An independent review put delays and cuts between real validators. [`links_test.go`](../test/stories/links_test.go) lets any story do that.
The tests are in `test/stories/gate_fifth_attack_test.go` and `gate_fifth_attack_timed_test.go`. Delays are each way.

Most findings have one cause: any validator may fell a block, so the one that knows least decides.

| Bug | The cause | A cure to try |
|---|---|---|
| B-announce-blind-voter | Whether an announcement was taken back is judged only by the validator's own readings. | One that does not hear the chain leaves the announcement to a peer that does. |
| B-announce-in-transit | A node counts as back only if it was seen to lack the blocks after the announcement was recorded. | Go by the heads that it is remembered to have had, and date the notice by those. |
| B-sighting-forgotten | What the peers have read is replaced at every round, and silence counts as having read nothing. | Keep each peer's last word. Wait for a live peer, unless the notice is overdue. |
| B-rise-unheard | A peer's word counts against a broken watch only if it happens to come in time. One distant reader slows every round of words. | A broken watch proves nothing until most voters have been asked since the break. |
| B-announce-partly-posted | The call says retry only if its last block seemed posted. | Its first block is enough. |
| C-seen-other-blocks | A sighting gives a batch's highest block, though a lower one differs from the agreed branch. | End it at the first that differs. |
| C-distant-lender | A borrowed reply is dated by the request for it, so it is over a second old when it comes. | Allow for the lender's distance, as for that of settlement's nodes. |
| C-distant-reader | An outage needs the word of every validator whose heartbeats come, however old those are. | Do not wait for one that is too far away to have a quorum. |

## What held

- With settlement dead, and a reader 1 s away, a rival is reported in 3.3 s.
- With split hearing across 600 ms, a rival takes 3.2 s and a forgery 3.3 s. Across 400 ms a conflict takes 3.1 s.
- If only a voter that is cut off from the leader hears settlement, or only a reader three hops from it, a rival takes 1.2 s.
- The note of moves, and the use of a header's bloom, were read and not staged. No hole was found in them.

## Cures that had no test

Each of these fails with its cure taken out, which `scripts/guards.sh` does.

| The cure | The test |
|---|---|
| An abandon is refused if a voter two hops away hears the chain. | `TestAChainIsNotSilentWhileAVoterTwoHopsAwayHearsIt` |
| A validator passes on which batches its peers have read. | `TestAVoterPassesOnWhichBatchesItsPeersHaveRead` |
| A conflict's fall is true of one moment. | `TestAConflictFellsAConsumerOnlyOnceItIsKnownToHaveOutlastedIt` |
| A block that was announced is not new when a replica gets it. | `TestABlockThatWasAnnouncedIsNotNewWhenAReplicaGetsIt` |
