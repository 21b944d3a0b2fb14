# What a second attack on the gate found

A separate model's review attacked the latest cures of [the gate's rules](../read-or-unreached.md), with real validators. Each bug below is mended, and has a test that failed before.
They are in `test/stories/announcement_binding_test.go`, `settlement_outages_timed_test.go` and `internal/verdict/returned_test.go`.

| Bug | What showed | The cause | The cure |
|---|---|---|---|
| B-slow-is-unreached | A posted block was rolled back when settlement's node became slow. | A node is unheard once its last reading is a second older than its *average* round trip. The average takes many polls to rise, and a request that was answered counts as tried in vain. | It counts until a request has gone unanswered for a second. |
| B-far-probe | The same, after a partition from a distant node had healed. | A probe has one second for a new connection, the chain's ID and the head. For a distant node it always fails. | Each round trip of a probe has a second. |
| B-seen-by-another | The same, when only another voter had read the batch, and settlement's node restarted behind. | Peers are asked which batches they have read only while settlement is unreached, and never for an abandon. | They are asked before every fall and abandon. One that does not answer in 0.7 s counts as cut off. |
| B-undigested-consumer | A sound consumer fell. | The core refuses a fall that would name a newer consumer, but knows only those that are digested. `fellUnder` fells the others afterwards. | See [its file](b-consumer-after-batch.md). |
| B-consumer-after-return | The same. | A drop takes the blocks as of now, on replies that may be a second old, from nodes that may trail by another. | The same. |
| B-announce-taken-back | Announced blocks fell, though their chain had gone back to them. | That a chain has gone back is recorded nowhere. `wentBackTo` only holds one validator back, while it hears the sequencer's node on a rival. One that does not hear the chain races the others. | If `agree` nodes show that, a record narrows the announcement. If the sequencer's node is back on its blocks after 3 s, it becomes a doubt, which fells nothing. It also waits while that node is on a branch that it may not mean. |
| C-liar-holds-announcement | A true announcement was never reported. | That one node is enough for the hold, but not for the rollback that would end it. | The hold ends if the replicas have not followed within a second. |
| B-low-head-rose | A low head that had risen was reported. | A break of 1.25 s is forgiven. That a peer saw the node higher is passed on only with a dip that it watches now, to the same height. | A pause of half a second breaks a validator's watch, and only a peer's can bridge it. Each also tells of all the higher heads that it has lately seen. That outweighs only a watch that had a break, so a peer whose clock stood still puts nothing off (C-stopped-clock, which the model and the simulation found). |
| B-valid-while-a-drop-waits | A check was valid 11.5 s after a rollback. | A low head that is proven is known only to those who watched it, until it falls. | If it has not fallen after 9.4 s, it is recorded as a doubt. |
| C-flapping-settlement | A rollback was never reported. | Nodes that answered within a second of each other count as reached, which begins the 3 s again. To be read they must answer twice. | Outages of half a second or more add up. |
| C-low-on-a-rival | The same. | A head counts as low only if it is an agreed block. | Any head counts that is lower than one which the node had shown. |
| C-announce-stale-batch | The same. | An announcement of posted blocks is dropped at once, though settlement's nodes may trail. | The call first waits up to 4 s for settlement to be read. |

It also read that an abandon went through though a voter heard the chain, if that voter was cut off from the one that was called. The voters between them now say so.

The review then attacked these cures. A low head that was recorded as an announcement felled sound blocks above a late batch (B-shared-dip-narrowed), a restart forgot that a chain had gone back, and a lone voter still missed a rise.
The table has the cures as they then became. The tests are in `lowhead_settlement_timed_test.go`.

**One bug is left, C-announcement-stays.** A doubt lasts until its chain builds or posts, so an idle chain's blocks get retry though every node has them again.
In the other world the announcement is true, the replicas keep the old branch, and the sequencer's node lies. To end the doubt would then be a wrong answer.

**Cost.** A lone voter that is paused for half a second times a low head afresh (C-restart). A fall takes a round of requests to the peers, within its second of waiting. An announcement of posted blocks takes a second longer. A node of settlement that hangs is found up to a quarter of a second later.
`Announce` has two new optional fields, and `/word` another form.

## What held

- A rival or a low head that one voter hears, while only others hear settlement: with three voters and five, and with settlement up to 1.4 s away.
- A reader that alone hears settlement, and is slow over a batch.
- A restart while a rollback or an announcement waits, and with settlement or a chain 950 or 900 ms away.
- A single node of settlement that answers only for a moment now and then, and a reader that keeps being paused.
- A low head beside a replica that makes up blocks, or while settlement keeps reorganizing.
- A chain that keeps replacing a new consumer, to put another's rollback off.
- `abandon_after`, when the only voter that hears the chain is cut off from the leader.

## What an attack on the cures found

The tests are in `test/stories/lowhead_settlement_timed_test.go`.

| Bug | The cause |
|---|---|
| B-shared-dip-narrowed | A low head is shared as an announcement, and an announcement is narrowed to its unposted blocks. But a head that is below the settled one shows no rollback at all. |
| B-low-head-rose | A short pause is still forgiven, unless a peer saw the node higher. A drop that is proven before that word comes is not looked at again. |
| B-announce-taken-back | Only a validator's memory says that the chain went back with no rival. |
| C-announcement-stays | Such an announcement is held, and no record withdraws it. |
