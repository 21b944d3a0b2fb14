# Where the gate could only guess, it waits

## The problem

At de916af3 several waits ended in a guess, and a wrong guess makes a sound block invalid for ever. Each row was first seen with real
processes, some against anvil behind a mock gateway. The times are those of `test/stories/rollback_proof_test.go` against that release.

| The event | What de916af3 did | The rule now |
|---|---|---|
| Settlement's provider says 429 while a batch lands | Took it for unreached, and felled posted blocks' consumers in 4.3 s | Such a node counts as reached |
| A chain's provider does, with `abandon_after` of 5 s | Abandoned it in 7.0 s | Such a chain is not silent |
| A node crashes, and serves an older head | A rollback in 9.0 s | A low head counts only if the node was heard to come down |
| A chain obeys by way of a sibling, as op-supernode does | Felled the target in 2.1 s | A childless sibling of `rebuildOn` is a doubt |
| A load balancer turns to a node on the old branch | Felled the new branch | An old branch is a doubt until it is built on |
| Replicas trail a rebuild | Called the new block's log invalid, and the obedient node broken into | An unseen log above `rebuildOn` is retry |
| A batch is off by one, and no node has its header | Felled a sound consumer in 1.3 s | Nothing is displaced, and no chain sent back, without the header |
| A low head under such a batch (B6-wrong-cause) | Called a conflict a rollback | The head may be below the settled one, so it waits too |
| A source's nodes freeze as it rewinds, and hide the same log (B9) | Felled its sound consumer after 8 s | A consumer from after the notice waits for a new block |
| A rewind while the sequencer's node is unheard | Still valid after 16 s, with 12 s blocks or no block time | Retry once no block has come for 8 s |

Each has a twin with the same replies, in which the rollback is real. No code can serve both, so the twin is now late, and is a known issue. An announcement ends most of those waits.

## Options

- **A break in a node's answers** is timed from one request's sending to the next reply, which can never be too short. Timing it between replies would spare nodes that are 500 ms away,
  but a validator that is paused with a reply in its socket would then miss a restart.
- **A break after the head came down** also leaves only a doubt. Keeping the proof would need the node's word that it had not risen, and crashed, meanwhile. A peer that heard it throughout passes its proof on.
- **Recording the descent in the agreed log** would outlast a restart of every validator. It was not built, for that same reason.
- **A low head's doubt in the agreed log** is deleted. It served validators that did not hear the sequencer's node, and those now say retry by themselves. It also outlasted its cause (C-announcement-stays).
- **For B6,** a trial added `unreadRival` to the notice, in 10 lines. The notice still named the wrong cause and block, and clients would have had to know the field.
- **For B9,** a trial kept the 8 s where no block time is set, as a frozen node then counts as lying. That is an excuse, and not a proof, so it went too.
  In that trial a late consumer fell 0.2 s after its source's new block, and an abandon felled it at 8.1 s.
- **For the header,** a trial kept the 7 s timer and the count of denials for sending a chain back. They are deleted, as a chain cannot rebuild on a block that no node has.
  With that trial, the worst cascade of `cycles-and-settlement.yaml` was 1.2 s. A header that Belay read earlier counts, since a node may delete a block that it has dropped.
- **For the 429,** a trial only kept a refused poll from counting as a try. Counting the node as reached also tells the peers.

## The same mistake elsewhere

A sibling or an old branch is also a *low head*, if it is below the agreed top, and would have been a rollback after 8 s. A sibling of a posted `rebuildOn` would have sent its chain back.
Replicas that trail a rebuild could refute a consumer of the new block, where no block time is set. All three wait now.

Settlement's return to a branch that it dropped is a doubt too, until that branch has a new block. With no block time it used to be a reorganization after a second, which un-posted blocks.

## A restart that no clock saw

A suspended validator's clocks may both stand still while a node restarts. It then saw the node come down with no break, and reported a rollback 8 s later.

| Evidence that needs no clock of its own | Why it is not enough alone |
|---|---|
| The other voters saw no break | A sole voter has none, and voters on one machine are suspended together. Not used. |
| Both heads came on one connection | Some servers close each connection, a proxy keeps one open across a restart, and a restart of under a second must still show a rollback. |
| The server's `Date` header rose by no more than the validator's clock | A WebSocket has none. |

So `Date` decides where both replies have it, and otherwise the connection does. `Date` counts whole seconds, but the poll at which it last changed gives its phase. So any suspension of 1.2 s shows.
Only the step between the two heads must be whole: a later cut leaves the proof.
A poll that is 200 ms late is raced on a new connection, which would have lost the proof just when a rewind makes a node slow. A lower head on the new connection now waits up to a second for the old one's.
The price is that a restart of under a second, onto a lower head, is only a doubt over a WebSocket. A first try took every cut connection for a break, and a story of such a restart failed.

## What was wrong at first

- The new search for a header asked the core only once it had found one. A hash that Belay had read at another height then held its chain up for ever. Two stories showed it.
- It kept the header that it had found. One hash that was posted 16,000 times then gave a record at every look, and put a rollback off by over 30 s. A notice now goes first.
- A validator that applied a notice 70 ms late had already taken the sibling for proof, and kept that. The simulation found it. Such a proof is now given up, and the core refuses its record.
- Any new block of its source ended a late consumer's wait, even one below the block that it named. A node that thawed block by block then felled it.
- Time on an old branch or a sibling counted towards a low head's 8 s, so leaving it by way of the common ancestor was a rollback at once.
- A refusal counted for a second. Refusals that each took longer left gaps, which added up to an outage. Holding it until the next poll ended was not enough either.
- The sequencer's low head ended a rebuild while its replicas were still on the sibling, which then felled the target.
- The status timed each posted block by itself, so 300 misplaced batches in a row would never have been named.

## What is left

Belay knows when a node first showed a consumer, and not when it was published. So one that was published just before the notice, and shown after it, waits like a later one (C-idle-source).
With no block time, nodes that freeze on an invalid block still refute its late consumer, though the chain may have rebuilt the log. They count as lying.
A first refusal that takes over a second looks unreached until it comes.

Two timers can still let a fall go ahead: `SlowPeerWait` and `OverdueSlowPeerWait`, now in `bounds.go`. Without them one slow validator could hold up every notice.
