# Falls that wait for nothing

## The problem

A chain cannot roll back a block that it has posted, and healthy nodes may trail by a second. So at de916af3 every rollback waited a second for settlement.
On `cascades-leader.yaml` the worst cascade was 1,119 ms. When a rollback met its consumers' seal it was 2,512 ms, as each late consumer then needed a refutation.

The floor for an announcement is the call, two rounds of the log with an fsync each (the record and [its seal](seal.md)), one barrier, and the delivery.
For a rival it is the 50 ms that it must last, three polls, one call to the agent, and then the same.

## What was built

**The sequencer's word.** An announcement with `unsent` fells its blocks in its own record. Two read barriers used to precede the proposal, to check the key and the chain.
The record now carries the key's hash, and the core checks both. If the first block seems posted, the rest falls at once, and only the reply waits for settlement.
A restored cluster, and a chain with unread batches, take the slow way.

**The agent's word.** Once `agree` nodes have shown a rival, the validator reads the sequencer's node again, and then asks the agent what it has released. That order is the whole proof:
the block was dropped at the reading, and unsent afterwards. So the notice is true of the reading's moment, and takes no consumer that is newer.
A late consumer gets a newer word. It falls at its digest if it came before the notice. Otherwise it is refuted by the rival, with no wait for settlement or a next block.

**A consumer dates from its first sight.** One that is agreed 30 ms after a quick notice was most often published before it. Each block that a node shows now joins a read barrier, which says which notices had been told.
The validator's own state would not do: it may lack a notice that another has told, and on which the source has already rebuilt the same log.

**The warning.** `belay_gate` names the blocks that a waiting rollback would replace. It does so as soon as the sequencer's node has left a block, for a second, and then for as long as a proven drop waits.
Up to six blocks of the new branch are read meanwhile.

**A doomed block that returns.** A flapping chain can announce a block before Belay has seen it. That block is never read, its source falls, and 15 s later it returns under a child.
It was then reported as live until its refutation (simulated seed 8001074). `belay_block` now says retry for such a block.

## The agent, or a fence

A fence is a height in the agreed log, above which nothing has been sent. It was tried in a throw-away build of de916af3, on three busy cores.

| | A fence | Asking the agent |
|---|---|---|
| From the rollback to the last chain told; the rival comes after 100 ms | 198 ms, at worst 222 | 159 ms, at worst 163, on a quiet machine |
| The worst, if consumers are sealed just then and declare nothing | 2,607 ms, against 1,264 with no fence | 356 ms before the early warning, in a rough run |
| Posting waits for Belay | yes | no |
| In the agreed log | a record for each batch, and an epoch for restores | nothing |
| While the batcher's side is down | still quick | a second |

The fence saves one round trip, and costs all the rest. Its first version also gave a false notice: a chain showed a rival for 300 ms and went back, behind nodes that trailed by 600 ms.
That is why the sequencer's own node must show the rival, and is taken not to trail.

## Figures

Each is the worst of three valid runs with no violation, by `scripts/measure.sh`, at 49d55b46 (`peak.yaml` at its parent). The machine was a quiet AMD EPYC of family 25, with no AVX-512.
`peak.yaml` had 16 cores and only its first 40 s, which have two rollbacks and no lost leader. The simulator was late in two of its runs with agents. The others had 10 or 11 cores.

| Workload | The chains | Cascade, ms | From the first rival | Blocks undone |
|---|---|---|---|---|
| `cascades-edges.yaml` | announce | 41; the median is 6 | | 7 |
| `cascades-rival-edges.yaml` | have agents | 163 | 63 | 5 |
| | do neither | 1,162 | 1,062 | 5 |
| `peak.yaml` | have agents | 184 | 73 | 71 |
| | do neither | 1,249 | 1,063 | 71 |

These sequencers heed the warning. One that does not can still seal a doomed block after the rival, which must then be agreed and read before it falls.

Each change by itself, from the first rival, in one rough run of `cascades-rival-edges.yaml` on five shared cores:

| | With agents: worst ms, blocks undone | Without |
|---|---|---|
| The agent's word; a warning only once the drop is proven | 255, 11 | 1,236, 17 |
| The warning from the sequencer's node alone | 141, 5 | 1,134, 5 |

The throw-away build gave 23 ms for the word, against 1,078. With `nextNotice`, the worst of `cascades-edges.yaml` fell from 2,372 ms to 112. Its warning saved no time, as it came only with the proof.
Reading the new branch early was not timed by itself. It can save the time of one fetch after the notice.

## What was left out

- **Starting settlement's second at the first rival** would save 50 ms. It was built, and two of the gate's tests failed, rightly. A frozen node and a liar can raise the suspicion before the real drop,
  and settlement would then be read too soon. Instead the rival's 50 ms now run from the sequencer's node, which saves the replicas' lag.
- **No wait for settlement in refuting an announced block's late consumer.** `unsent` speaks only of the dropped blocks. A rival with the same log may have been sent since. The agent's word is by height, and covers that.
  So a consumer that declares nothing, and is first shown after the notice, still takes up to a second and a block time if its source has no agent.
- **Consumers of an announced block that was never agreed.** If no agreed block falls, there is no notice for `nextNotice` to name. Only a message of the same timestamp can consume so new a block.
  Its consumers fell by refutation, which took 1.4 to 4.8 s in chaos seed 500004. [That was cured later](bugs/announced-and-never-agreed.md).
