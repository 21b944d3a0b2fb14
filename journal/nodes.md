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

## Where the list of nodes lives

| | For | Against |
|---|---|---|
| In the agreed log | One command changes every validator. | URLs hold secrets. Each site may have its own nodes. It needs a quorum, perhaps during the very outage. |
| **In each validator's file, reread when it changes** | It works with no quorum, and with any tool that manages files. | The operator changes each validator. |

Only the second was built. A text counts once it has been read twice, since half a list of nodes would parse, and would lower `agree`.

## How it is checked

`go test ./internal/verdict -histories 600` runs the rule and the real core against a model that keeps every reply and knows the truth.
Nodes die, freeze, restart behind, trail and fork while the chain rolls back and the validator restarts. Each history is one minute.

| Nodes | Falls by a rival | Falls by a low head | Looks at a block in doubt | Disagreements |
|---|---|---|---|---|
| 1 | 953 | 246 | 1.8 million | 0 |
| 2 | 781 | 129 | 3.1 million | 0 |
| 3 | 1,023 | 163 | 0.9 million | 0 |
| 5 | 1,019 | 150 | 0.8 million | 0 |

The model has one validator and no settlement; stories cover those. `make mutants` disables each part of the rule in turn.

**A wrong guess.** The first version assumed that every reading had a branch, and a validator panicked when one of its nodes had never
answered. The model could not have found that, as it was written afterwards; an old story with a lagging second node did.

## The price

A rollback that nobody announces is reported 50 ms after its first rival block, and no longer at the rewind. In `smoke.yaml`, whose
chains rebuild after 100 ms, the cascade went from 3 ms to 154 ms. [Announcing and abandoning](announcing.md) has more.
