# One rule says that a node is current

**The problem.** A node that trails its chain moves just like one that does not. Release 12f1ce31 told them apart by pace: a node that kept the chain's pace for 3 s earned a "usual age", and its heads then counted as fresh. A chain with no `block_time` was spared every sign of life. Each of three repairs had added a case, and the rule still gave wrong answers.

**How we knew.** A model that reviewed 12f1ce31 played these on real validators with mock nodes, once each.

| The fault | 12f1ce31 |
|---|---|
| A rollup's node trails by 2.7 s | A sound consumer fell for ever. |
| Settlement's node trails steadily by 36 s | A posted block and its consumer fell. |
| A node trails steadily by 30 s, or imports a block every 3.4 s | A dropped log was valid 30 s later. |
| `init` met a stuck node, and wrote no block time | A dropped log stayed valid for all 25 s watched. |
| Settlement has no block time, or 12 s for blocks of 2 s, and its node freezes | A posted block fell. |
| Both clocks of one voter stand still, and settlement's node freezes | A posted block fell. |

## The rule

A node is known to have been current only at the newest timestamp that it has shown, by the voters' clock. [`current.go`](../internal/verdict/current.go) has it. It only adds conditions: every wait is still timed on the monotonic clock, so a wrong wall clock alone gives no wrong answer.

Each reply of the read barrier carries the voter's wall clock, in 8 bytes. The time is the median of three, or the later of two. Every answer waits for the barrier anyway, so this costs no round trip.

## The options

| Option | Result |
|---|---|
| Bound the sum of what each lap may lose | Not built. It cures the slow import, and no steady lag. |
| [The validator's own clock, with no usual age](experiments/no-usual-age.patch) | It broke 6 of 40 simulated seeds: one fast clock stalls its validator for ever. |
| The voters' clock, as the review's trial had it | It broke 1 of 40. A voter set an hour ahead answered again in 2.1 and 4.2 s, against 16.1 s. It kept the old rules for tests' chains behind a switch, so few stories tried it. |
| The voters' clock, with no switch | Chosen. The tests' chains were given real timestamps. |

## What differs from the trial

**How wrong the clocks may be.** The trial let a refutation rest on a timestamp from the moment that its consumer was seen, and let settlement's head count for 1 s past its slot. Then any error of the clocks is unsafe beside a node that trails by just over 1 s. Now the timestamp must be a second later, and the head counts only to the end of its slot. For a prompt node with exact timestamps that costs nothing, as the monotonic conditions ask the same. It makes an error of 1 s safe.

That margin has since become the contract's 2 s: see [the cost](slow-clocks.md). Answers always had 2 s: they stop at 8 s, and the promise is 10.

**A peer's jump.** In the trial, any voter whose clock jumped made the others discard their readings. Now a jump is outvoted like a wrong time.

**No block time.** The trial gave such a chain 1 s throughout. An idle chain would then be silent, and `abandon_after` would roll it back. So it counts for no answer after 8 s, and is still heard.

**Settlement's least gap** is unknown, and so zero, until two timestamps have been read. Only agreed blocks count for it. It goes in the note that outlasts a restart, and in relayed replies. It never grows again, so one block out of turn makes every later rollback wait for a next block.

## A sole voter

Nobody can tell a sole voter that its clocks stood still. The trial tried the nodes' `Date` header, and the block still fell, probably as Belay goes over to WebSocket. Other chains' timestamps give only a lower bound of the time, and the chain that has just rewound replays old ones. So a sole voter waits for settlement's next block, which a frozen node cannot give. That is the known issue `sole-voter`.

A voter of 12f1ce31 sends no clock. A new voter that hears too few clocks acts as a sole one. It answers by the latest clock that it has, and the old voters give the notices meanwhile.

## The timer for a slow peer

`SlowPeerWait` lets a fall go ahead without a peer that may have read its batch. By reading, that is now harmless. A head of settlement counts only until the next block can exist, so any block that only the peer has read is later than the notice's moment. That rests on settlement's least gap, as the rest does.

## An abandon, and old heads

A dead chain's node that imported a few old blocks ended its abandon, and a new consumer got no notice in 25 s. The trial followed an abandoned chain only through current nodes. Its notice took 6.7 s, but a sequencer that was catching up was not followed, and its rollback was missed. Now the head is recorded, and marked as old, and the abandon goes on. Those blocks fall once the nodes stand still.

## What it costs

- A chain whose timestamps trail by four block times, or are over 2 s ahead, gets retry. So does one with no block time that is idle for 8 s.
- A forgery stands until its source has a block from after it, so it waits while that sequencer catches up.
- With one voter down, one fast clock stops all answers. The other voter cannot tell that from its own slow clock beside nodes that trail.

## What the tests found

Three of 700 histories of the gate's model have a late notice that it puts down to no known issue: 96, 352 and 599. By their traces, each has two listed waits in a row. They were not traced further.

In one simulated seed, two chains each had dozens of made-up announcements waiting. Each look read settlement's nodes again for every one of them, and the seed took over five minutes of a core. They are now read once for each look.

## Wrong guesses

- A late notice in a scene of Meridian looked like a fault of the rule for siblings. The scene had built a block of settlement 300 ms after the last, and Belay had rightly learnt that gap.
- Once only new blocks were a sign of life, fallen blocks needed two of them to return. The gate had first been confirming the fallen head, which brings nothing back. It now asks about the new head at once.
