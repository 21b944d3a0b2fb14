# What a second attack on the gate found

An independent review attacked the latest cures of [the gate's rules](read-or-unreached.md), with real validators. The README's "Known issues" says what sets each bug off, and names its tests.
They are in `test/stories/gate_second_attack_test.go`, `gate_second_attack_timed_test.go` and `internal/verdict/returned_test.go`.

| Bug | The cause |
|---|---|
| B-slow-is-unreached | A node is unheard once its last reading is a second older than its *average* round trip. The average takes many polls to rise, and a request that was answered counts as tried in vain. |
| B-far-probe | A probe has one second for a new connection, the chain's ID and the head. For a distant node it always fails. |
| B-seen-by-another | Peers are asked which batches they have read only while settlement is unreached, and never for an abandon. |
| B-undigested-consumer | The core refuses a fall that would name a newer consumer, but knows only those that are digested. `fellUnder` fells the others afterwards. |
| B-consumer-after-return | A drop takes the blocks as of now, on replies that may be a second old, from nodes that may trail by another. |
| B-announce-taken-back | That a chain has gone back is recorded nowhere. `wentBackTo` only holds one validator back, while it hears the sequencer's node on a rival. One that does not hear the chain races the others. |
| C-liar-holds-announcement | That one node is enough for the hold, but not for the rollback that would end it. |
| B-low-head-rose | A break of 1.25 s is forgiven. That a peer saw the node higher is passed on only with a dip that it watches now, to the same height. |
| B-valid-while-a-drop-waits | A low head that is proven is known only to those who watched it, until it falls. |
| C-flapping-settlement | Nodes that answered within a second of each other count as reached, which begins the 3 s again. To be read they must answer twice. |
| C-low-on-a-rival | A head counts as low only if it is an agreed block. |
| C-announce-stale-batch | An announcement of posted blocks is dropped at once, though settlement's nodes may trail. |

## What held

- A rival or a low head that one voter hears, while only others hear settlement: with three voters and five, and with settlement up to 1.4 s away.
- A reader that alone hears settlement, and is slow over a batch.
- A restart while a rollback or an announcement waits, and with settlement or a chain 950 or 900 ms away.
- A single node of settlement that answers only for a moment now and then, and a reader that keeps being paused.
- A low head beside a replica that makes up blocks, or while settlement keeps reorganizing.
- A chain that keeps replacing a new consumer, to put another's rollback off.
- `abandon_after`, when the only voter that hears the chain is cut off from the leader.

## What an attack on the cures found

The tests are in `test/stories/gate_third_attack_test.go`.

| Bug | The cause |
|---|---|
| B-shared-dip-narrowed | A low head is shared as an announcement, and an announcement is narrowed to its unposted blocks. But a head that is below the settled one shows no rollback at all. |
| B-low-head-rose | A short pause is still forgiven, unless a peer saw the node higher. A drop that is proven before that word comes is not looked at again. |
| B-announce-taken-back | Only a validator's memory says that the chain went back with no rival. |
| C-announcement-stays | Such an announcement is held, and no record withdraws it. |
