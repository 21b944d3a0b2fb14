# Several nodes: when a block stands, and when it has fallen

## The problem

Belay read each chain through one node, and took whatever that node did for the truth. Against real software that gave wrong
answers, some of them permanent:

- After `kill -9`, go-ethereum came back at block 0 and then returned to the same hashes. Belay reported a rollback, and a consumer
  chain was told to drop 50 sound blocks.
- A node that had frozen still answered, so it counted as heard. A log that had been rolled back 31 s before was valid.
- An OP Stack node rewinds by making a made-up sibling of its target the head for 3 to 29 ms. Belay took the target for rolled back.
- A chain followed a reorganization of settlement by 10 ms. In 4 to 7 tries of 20, Belay heard of the chain first and told it to go back.
- With the smallest chain's node dead, a tenth of the network's fresh checks were valid. One lying node could make anything valid.

The tests missed all of this for one reason. The simulator, the audit and the stories each had a node that showed the truth at once or
was unreachable, and the judge took that node's head for the truth. All of them now separate what a chain has done from what a node shows.

## An earlier attempt

At first every head below the agreed one was reported as a rollback. A story gave one of two validators a settlement node that was a
block behind, and the two undid each other's reports: 10 notices in about a second. The cure then was to believe a lower head at once
if the node had been seen to come down, and otherwise once the agreed head had stood still for 3 s (30 s for settlement). That
stopped the storm. It also wrote the first wrong answer above into the design: a node that restarts behind *is* seen to come down.

## The rule

This is the rule as it was at aadf8e7. Its reasons still hold, but [one gate](gate.md) has replaced its separate guards, and no head is dated by its timestamp any more.

Retry can be taken back and a notice cannot, so they need different evidence. [`rule.go`](../internal/verdict/rule.go) has the rule.

| An agreed block | When | Belay |
|---|---|---|
| stands | `agree` nodes that are heard hold it | may say valid |
| has fallen | `agree` nodes show a rival that has lasted; or the sequencer's node has stayed below it for 8 s | gives a notice |
| is in doubt | otherwise | says retry for it and its dependents, and tells no chain |

It is a pure function of each node's *reading*: its branch, when it was asked, and a few times carried over from the reading before.
Checks, status, digests and the watcher all call it. Before, the same knowledge was spread over five packages, whose predicates started polls.

These details each came from a counter-example.

**A rival lasts 50 ms, or 1 s where it has an innocent explanation.** If a validator's nodes held the rival while it was the agreed
block, they may only be trailing a rollback that another validator has reported. With 50 ms they would undo it, and the new branch's
consumers would fall. Where the chain has a steady pace they must also show a new block, as they may have frozen a moment ago: the
simulation's seed 275 found that, after a batch had displaced their branch and settlement had then dropped the batch. Both waits also apply to a node
that has never shown the block which its rival displaces. It may be only now passing a block that the chain has dropped, and one liar would
make a majority with it. A lone sibling of the block that the chain was told to rebuild on also gets 1 s, as a busy node can take longer than 50 ms to leave it.

**A head's age is taken from its timestamp when nothing better is known.** A validator that restarts has not watched the node. We
considered three other sources. Waiting for the head to move costs up to a block time after every restart, which is 12 s on settlement.
Asking peers fails when all restart together. A time in the agreed log needs the validators' clocks to agree. The timestamp is
used only to *shorten* the four block times, so a wrong clock costs retries until the next block, or at most those four block times once.

**The 8 s count only time that was watched.** A go-ethereum that crashes twice comes back twice at the same saved head. Two readings
9 s apart would look like 9 s without rising. The agreed log also records how far the sequencer's node had come, or a restarted
validator could not tell a node that came down from one that never got that far.

**A chain that leaves a posted block is told nothing until settlement has been read, 1 s later.** Only settlement can say whether the
chain is astray or has followed a reorganization. If it leaves an unposted block, the notice waits while settlement has blocks that are not
yet recorded, for one of them may post that block. That wait is bounded, because a rollback must be reported while settlement is down.

**A refutation waits for a sign of life.** Reading the source 1 s after the consumer was seen covers a healthy node that trails. It does not
cover one that froze a moment ago, which looks healthy for four block times and still shows the old branch. So unless the log is known to
have been rolled back, the nodes must also show a new block. A forgery's notice now takes 1 to 3 s, where it took milliseconds. The
forged block never reaches cross-unsafe meanwhile, so only its own chain, and those that consume at its timestamp, wait longer.

**A node's branch is read at most 2,048 blocks ahead.** A liar can claim block 10⁹ and serve ancestors without end. The walk now starts at a
horizon, which moves up as blocks are agreed. The same bound makes a long catch-up go in steps.

**A question waits 250 ms for a late poll.** It used to wait 25 ms, and a batch with few such questions only three round trips, after
which those came back as retry. With one settlement node dead, a single late reply from either of the others was then a retry: 1,900 of
them in 47 s of `node-faults.yaml`, on a very busy machine. The promise allows none, so the shortcut is gone. Two nodes of three hide most
of the slowness that it was there for.

**Later, that became a second.** The promise calls a node healthy until then, and 250 ms only made the same breach rarer. `node-faults.yaml` gave three such retries in one run, and in another one in 1.5 million
checks, after 317 ms. The judge was right. The price is paid when a node that is needed hangs: for that first second, a batch with a forged or cross-safe check waits with it. One run with the
change had no violation, which proves little at that rate; the story does. Its check p99 was 107 ms against 103, and in the worst 10 s 527 against 395, on a machine too busy to tell those apart.

## Where the list of nodes lives

| | For | Against |
|---|---|---|
| In the agreed log | One command changes every validator. | URLs hold secrets. Each site may have its own nodes. It needs a quorum, perhaps during the very outage. |
| **In each validator's file, reread when it changes** | It works with no quorum, and with any tool that manages files. | The operator changes each validator. |

Only the second was built. A text counts once it has been read twice, since half a list of nodes would parse, and would lower `agree`.

## How it is checked

[A model](../internal/verdict/model_test.go) runs the real gate, core and log index in a world whose truth it knows. A history is 90 s of one chain, its consumers and
settlement, with 1 to 5 nodes each and blocks 250 ms to 12 s apart. The chain rewinds, announces, returns and builds the same log again. Batches land late or conflict, and settlement
reorganizes. Nodes trail, die, freeze, restart behind and lie in turn. Two or three validators pause, with or without their clocks, and restart. One record in five that
would give a notice is held up, often while the world is made ten times as busy. The four invariants are at the top of that file, and come from the promises.

`make test` runs 48 histories: about 5 s of one core, or 15 s of two with the race detector. It fails if any of 18 paths is not reached.

    go test ./internal/verdict -run GateAgrees -v -histories 3000
    go test ./internal/verdict -run GateAgrees -histories 1 -seed 2651 -trace

The 3,000 take 7 minutes of one core. They were run twice, before and after af6e58f and some other cures. The counts leave out the histories that failed.

| Judged | At 98ec1b3 | At 1e435af |
|---|---|---|
| Rollbacks by a rival; announced; by a low head; with settlement out of reach | 8,043; 1,464; 515; 784 | 7,969; 1,385; 536; 762 |
| Blocks displaced by a batch; chains sent back; reorganizations | 4,897; 2,676; 11,340 | 5,071; 2,755; 11,324 |
| Refutations; right messages found | 44,140; 71,589 | 43,864; 70,701 |
| Steps of finality | 13,710 | 13,566 |
| Held records applied; refused | 7,188; 25,749 | 7,156; 26,172 |
| Lies told in turn across a stopped clock | 6,465 | 6,491 |
| **Histories that failed** | **12** | **4** |

At a4f0765, 16 of the same 3,000 fail: see [the failures](failures-at-baa0000.md). Eight of those come from the cure for the false conflict below, as no block is agreed while a conflict waits.

In neither of the first two was anything final too soon, or a made-up block agreed. A seed replays only on the same code, so one that has stopped failing proves nothing. Only the last of these causes is known to have a cure.

| At 98ec1b3 | At 1e435af | What broke | The cause, as the trace shows it |
|---|---|---|---|
| 2651 | 2651, 2386 | A false refutation | The log reappeared behind frozen nodes, which were on fallen blocks. It is the second case below, but for that. |
| 1443, 1590 | 1443, 2770 | A refutation, or a conflict, took over 10 s | It waited for slow settlement's next block, though the chain's nodes had not left a posted block. |
| 1037 | | A false conflict | A held `Fall` also took a block that was built after settlement had dropped the batch. |
| 1563 | | A chain was sent back that was not astray | Its nodes were frozen. The notice asks nothing of a chain that has left the block. |
| 225, 1668, 1912, 2796, 2856 | | A late consumer took over 10 s | The source had rewound and built nothing more, and a replica kept a branch that it had left. |
| 1006 | | A low head was not reported | The node had shown the block long before, and a batch had brought it back since. |
| 2101 | | A false reorganization | A liar showed a branch that had been left. In an earlier trace of this kind, a node that had frozen on it made up the majority. |

Earlier runs found a false halt, a false refutation, a rollback that was never reported and three ways to miss a cascade's clock.
They are mended, and [the list of bugs](bugs-found.md#in-belay-by-the-model-of-the-gate) has five with their tests.

### What was counted, and not failed

None of this passes any more: see [how the model now reports an open bug](bugs/e1-the-other-judges.md).
In each of these the replies are the same in two worlds, until it is too late. Each is a breach of the promises as written. The counts are from the 3,000 at 1e435af.

| Belay | In the other world | Times |
|---|---|---|
| rolls back a block that was posted under 1 s before its chain left it | No batch was sent. Waiting 1 s for settlement would tell, but would add that to every cascade, so this one is a choice. | 15 |
| refutes a consumer of a log that has reappeared, while frozen nodes show its source rewound | The source never rebuilds, and its late consumer must fall in 10 s. | 7 |
| names, as the last block that a batch displaces, one built after settlement dropped that batch | Settlement's nodes were not trailing. That was no reason: a conflict can wait 1 s, and now does. | 4 |
| is late to roll back a block that only a dropped batch had, as it waits for the chain's next block | The chain followed the batch behind frozen nodes, and the block is canonical. | 2 |
| is late to refute, as an unposted source has missed its block time | The nodes have frozen, and hide the log. | 2 |
| acts on a batch that settlement has dropped, where its blocks take over 4 s (now 7 s) and its nodes are frozen | They are healthy, and the notice is due before their next block. | 3 |

A separate model's review found that the third and fifth were at first drawn too widely, and hid seeds 1037 and 1443.

### Mutants

`scripts/guards.sh Gate:` disables 38 parts of the gate, one at a time: asking again, asking late, the sign of life, the wait for settlement, and the revision. `Nodes:` has 11 more.
The directed tests that we had let 23 of the first 46 survive. [`steps_test.go`](../internal/verdict/steps_test.go) now has a test for each step, and none survives.
The model's 40 histories alone notice only 13 of those 46, as most steps matter only when several faults coincide. So the model finds what nobody thought of, and the directed tests guard what is known.

**What it leaves out.** The shell around the gate is the model's own, as is the agreed log. Consumers have no nodes, and their digests no links, so no cascade is followed past its first block.
There are no abandons, restores, misplaced batches, or blocks of settlement that cannot be read. A low head's 10 s are timed only for a validator that watches throughout.

## The price

A rollback that nobody announces is reported 50 ms after its first rival block, and no longer at the rewind. In `smoke.yaml`, whose
chains rebuild after 100 ms, the cascade went from 3 ms to 154 ms. [Announcing and abandoning](announcing.md) has more.
