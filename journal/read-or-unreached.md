# Read, or unreached: no timer decides for ever

[The gate](gate.md) gave each wait a bound, and acted when it ran out. So a slow node turned doubt into a notice, and a sound block became invalid for ever.
Mending that seed by seed only halved the failures. Reviews by other models found fifteen ways to a false notice and nine to a late one, and most had that one cause.

## The rules

1. **Blocks fall as unposted on one of two facts.** Either settlement was *read*: `agree` of its nodes were asked a second after the drop was seen, and the agreed log has all that they showed.
   Or it is *unreached*: every live validator says so, and none has read a batch of the block. Settlement that answers but is slow is neither. See [`unposted.go`](../internal/verdict/unposted.go).
2. **A validator that does not hear a source has a peer ask for it.** The gate and the refutations use those replies. Checks never do. See [`relay.go`](../internal/verdict/relay.go).
3. **What is proven stays proven,** until the block stands again. A low head counts for as long as some validator watched it without a break. See [`drops.go`](../internal/verdict/drops.go).
4. **The core undoes nothing on part of the news.** An announcement, and an abandoned chain's lost batch, are doubts in the agreed state. They fall by rule 1, with a basis.
5. **A rollback needs one header:** a rival that names the agreed parent. See [`walk.go`](../internal/ingest/watch/walk.go).
6. **A sign of life is always awaited,** however slow the source is.

Gone are the waits of 1 s, 5 s and a minute for settlement, the two waits of a reorganization, the half second after which a voter's silence was consent, and every special case for a source with blocks of over 7 s.

## Choices

**Settlement is reached if `agree` nodes may be healthy:** they answer, are not frozen or behind, and each has shown what the others showed a second before.
To count any `agree` that answer would let one liar, beside one dead node, hold every rollback for good.

**Most voters must have listened, and none may reach settlement.** If every validator had to have listened for 3 s, one that keeps restarting would hold every rollback. If none had to, one that is cut off would decide alone.

**Of settlement's two rounds of replies, only the second need be in the log.** We first waited for both. With two nodes 0.9 s apart each round took that long, and a low head was late.

**An announcement holds back the blocks that it names.** Replicas go on showing them while it waits. If those joined the branch, the chain would seem to have built on them, and the announcement would be dropped.

## The timers that are left

Each of these can lead to a record that cannot be taken back. The quotations are from [the promises](../docs/guarantees/promises.md).

| Timer | Leads to | What demands it |
|---|---|---|
| 8 s of a low head | a rollback, or the fall of a late consumer | "That is a rollback, whatever the truth." |
| 3 s in which no validator reaches settlement, or 0.5 s once most of the 10 s are gone | a rollback | "While Belay cannot reach settlement, a block whose batch it has not seen counts as unposted", and that rollback's clock does not stop. |
| 2 s for a peer to say which batches it has read, or 0.7 s if it has no quorum or most of the 10 s are gone | a rollback without its word | A peer that is cut off may not stop the clock either, and a low head has no more. |
| 2 s in which no node or peer holds an announcement back any more | a rollback | None. An announcement is proof, and the wait only delays it. |
| 1 s before nodes are asked | any notice | A healthy node "has shown every block that was published over 1 s ago". |
| 50 ms of a rival | a rollback | None. It only delays a notice that is proven. |
| Four block times of one head | an outage, or an abandon | The definition of *frozen*. |
| `abandon_after` | an abandon | "`abandon_after` counts only time in which the voters were running, and heard settlement." |
| 0.4 s without a heartbeat | an outage, or an abandon, without that peer's word | A dead validator may not stop a cascade's clock, which "stops only while there is no quorum". |
| 7 s in which nodes that are heard withhold a posted header | a conflict | "Its 10 s run from when it is on settlement, whether or not its blocks can be read." |
| 3 to 5 s in which an abandoned chain shows no sign of a return | the fall of a block that waits for it | "Whatever waits for it, or loses its batch, falls within 10 s." |
| 2 s for settlement before a forced abandon | an abandon | It needs "only a quorum". |

## Where Belay is now late

In each row the replies are the same in both worlds. Belay says retry and waits. Each is a known issue in the README, with a test that is expected to fail.

| Bug | The nodes show | A notice is due if | It would be false if |
|---|---|---|---|
| C-slow-receipts | a block of settlement that cannot be read yet | it has no batch of the dropped block | it has one |
| C-slow-settlement | a batch that the chain does not follow, and no later block of settlement | the batch stands | it was dropped before the last of the blocks was built, and settlement's nodes have just frozen |
| C-slow-chain | a slow chain on an old or disputed branch, with no new block | the chain is there | its nodes froze there, or came back from an old disk |
| C-settlement-hangs | settlement's node silent for a second, as a low head's 8 s end | it has died | it is only slow, and has the batch |
| C-announce-ignored | an announcement of blocks that the chain has since built on, or gone back to | it is new | it is a late copy of an old one |
| C-restart | a low head, or a chain off its posted block, after every validator has restarted | it was so throughout | it rose and fell meanwhile, or settlement's nodes froze |

[B9](bugs/b9-just-frozen.md), where a source has rewound and built nothing, was at first left as a risk of a false notice. It now waits too.

## What it costs

**Speed.** A rollback is reported a second later, announced or not. Each cell is the range of three runs at baa0000, then of three at 19f3e4f, which has all the other cures too. Times are in ms.
The commits took turns on one quiet virtual AMD EPYC machine of 32 cores. The three workloads ran side by side: `peak.yaml` on 24 cores with `--validator-cores 4`, and the others on 4 each.
All 18 runs were valid, with no violation.

| | `cascades.yaml`, announced | The same, unannounced | `peak.yaml`, unannounced |
|---|---|---|---|
| Median cascade | 9–11 → **1,030–1,033** | 194–199 → **1,200–1,202** | 169–188 → **1,177–1,202** |
| Worst cascade | 11–19 → **1,045** | 200–217 → **1,209–1,244** | 255–273 → **1,257–1,265** |
| Worst `resume_ms` | 232–259 → 1,317–1,391 | 418–444 → 1,493–1,548 | 858–1,239 → 1,911–2,310 |
| Blocks undone for a rollback, on average | 7 → 12 | 7 → 12 | 42 → 52 |
| `check_ms` p99 | 9–12 → 24–27 | 9–12 → **94–97** | 11–14 → 26–**49** |
| `wait_ms` p99 | 19–30 → 919 | 26–40 → 986 | 242–340 → 1,057–1,100 |
| Checks answered within a second | 100% → 99.7% | 100% → 99.1–99.2% | 100% → 98.7–98.8% |

More blocks fall because chains go on building while the notice waits. None of them consumed a doomed message, and Belay undid no more than the judge found had to go.
These workloads roll back a second before the next blocks are due, so the wait always spans them.

The check's p99 has doubled at peak, where it keeps the promised 50 ms, though only just in one run. The three workloads took 7% more processor time. With an unannounced rollback every 4 s it is well over that, even under a light load.
That is probably from checks of the new branch, which wait for the notice; we did not trace it.

**The later cures cost nothing that shows here.** 23e13bd and e454192 took turns, three times each, on one machine of 32 cores: `peak.yaml` on 24, and `announcing.yaml` beside it on 8. Between them came two readings for each refutation,
declarations that are recorded before their reply, and the copying of fallen logs. All 12 runs were valid, with no violation. One run of each commit shared its host, and is the worst for the check's p99.

| 23e13bd → e454192, in ms | `peak.yaml` | `announcing.yaml` |
|---|---|---|
| Worst cascade | 1,254–1,272 → 1,256–1,304 | 1,067–1,084 → 1,051–1,069 |
| `check_ms` p99 | 24–36 → 25–40 | 38–**55** → 44–**55** |
| `wait_ms` p99 | 1,067–1,100 → 1,057–1,089 | 938–966 → 938–957 |
| Blocks undone, in all | 313 → 313 | 531–532 → 532 |

**Availability.** While a rollback waits, its blocks and all that depend on them get retry.
In the cases of [the table above](#where-belay-is-now-late) the retry lasts beyond the promised 10 s, and in some until a node or an operator acts. Those were not timed here.

**Formats and protocol.** The agreed log has a new record, `Announce`, and two new optional fields, `Fall.Abandon` and `Rewind.Basis`. Peers serve `/word` and `/loan/`.
A cluster at baa0000 [moves by backup and restore](../docs/running/upgrading.md). A node of settlement that hangs is probed four times a second by each validator, each time on a new connection.

## What a separate model's review found

It attacked these rules with real processes. The tests are in `test/stories/rollback_settlement_test.go` and `settlement_outages_timed_test.go`.

| What showed | The cause | The cure |
|---|---|---|
| A rollback was never reported. | A batch that had been read stayed "seen" after the log had dropped it. | It is forgotten once the log has gone another way. |
| A posted block was rolled back. | A batch that had been read was forgotten when settlement's node came back behind. | Only a rival shows that it was dropped. |
| A consumer that came after the batch fell with the block. | The chain's part of the proof was renewed, and settlement's was not. | Only blocks from before the time of which settlement has been read may fall. |
| A consumer that came after its source had gone back fell. | It was linked while the announcement waited. | Such a block waits, and only the nodes can refute it, as after a notice. |
| A rollback was never reported while settlement was 1.1 s away. | Its node counted as reached, and its replies were too old to record. | Settlement's replies may be older by the distance of their node. |
| A rollback was never reported after settlement broke its finality. | Its nodes counted as reached, and can never be recorded. | They do not count. |
| A posted block was rolled back just after a partition from settlement had healed. | "Unreached" rested on a request that the partition had swallowed. | It needs one that was sent after the drop, and failed. A node that hangs is tried afresh four times a second. |
| The same, after a pause of 0.9 s. | The pause counted as an outage. | Only time in which the validator ran counts, and no request that spans a pause. |
| A low head that had risen for 0.9 s was reported. | One voter was paused and missed that, and the others took its date. | Whoever saw the node higher outweighs whoever did not. |
| One liar beside a dead node of settlement held a rollback for good. | It seemed healthy for a moment in each second. | A node that was behind in the last second is not. |
| A rival that came after a long wait was late if settlement then failed. | It was given the full 3 s to come back. | It gets the 0.5 s of a low head. |
| An announcement that its chain had taken back felled its blocks. | The new block on top could not be recorded while the old one was live. | If the nodes show such a rival, its rollback comes first, and ends the announcement. |

The full test run then found that `belay chains abandon` timed out while settlement hung. Its preview waits 2 s or more for settlement, and the client gave it 2 s. It now gets as long as the abandon itself.
`TestAPreviewSaysThatSettlementCannotBeSeen` shows it.

## Tests that were replaced

The gate's model let six kinds of gap pass. Three were false notices, and now fail it: a block that was just posted, a conflict that had ended, and a batch that slow settlement had dropped.
It gained one, C-slow-settlement, for at most one block of settlement. It now times a conclusion even when different validators hear the chain and settlement, and an announcement on every validator.
The core's model has an announcement as two records.

Any change to Belay draws other runs from the same seeds, so CI's 200 simulated seeds can hide a failure that they once showed. Two did so while the gate was rebuilt, both at 0856020.
Seed 1 was [a bug in the status](bugs/d-quick-finality.md). Seed 135 is C-restart: the only validator restarted while it waited for a posted header that no node served.
