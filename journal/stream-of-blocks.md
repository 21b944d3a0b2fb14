# A stream of blocks with a cursor

## The problem

A trial relayer of about 30 lines had to match branches and rewind its own cursor, and still missed a delivery that fell while its source stood. Only notices had a cursor.

Waiting for each transaction does not scale either, as each wait spends the ration of node reads. These are delays of `waitForLevel` after the head had reached the level:

| Users | Median | Last |
|---|---|---|
| 1 | 0.01–0.17 s | |
| 10 | 2.4–3.5 s | 2.6–4.9 s |
| 100 | 10–11 s | 20 s |
| 1,000, with a key | 966 were not told in 60 s | |

## The design

Only the chosen designs were built. The others lost by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| Where do events come from? | They are worked out from the cursor and the agreed state. Fallen blocks keep their parents, and the index has the final hashes. | A stored log of events needs a format, a bound and a rule for restores. |
| What does a slow subscriber hold? | Its cursor, and one page of 256 events | A queue |
| Who confirms the state? | One feed for each chain and level, when that head moves. Its subscribers share the result and one wake-up. | One feed for all chains would let a silent chain delay the rest. |
| What does an undo need? | A quorum, and a notice that can be served | Vouching for the head would delay it just when the chain is in doubt. |
| When is a cursor refused? | Only by a validator that vouches for the level. A live block below the level gets retry. | Refusing that block would end sound followers while a restored cluster catches up. |
| How does a client find that its validator cannot hear the chain? | After 3 s of quiet it asks for a page. | Closing the socket would end its other subscriptions. |
| What if the node lacks a block whose logs are wanted? | `followLogs` asks Belay again from its cursor. | Asking the node again never ends if the block was rolled back. |

Halts do not stop a stream, as they do not stop heads.

### No read of a node

The first version vouched as a check does, and so prompted polls: at cross-safe, on a sole voter, and during a doubt. It also had the nodes asked for final blocks that the index lacked.
Now a view waits for the watchers' own polls, which come every 100 or 250 ms, and asks only peers and the archive for old hashes.

That alone would cost up to 250 ms at cross-safe, which has no allowance. But a check needs only a reading that was asked for after it arrived, and nearly every subscriber arrived long ago.
So the feed dates its view at the last polls of settlement, which are usually the ones that brought the batch. Whoever came later asks for another view, and only if the old one has news for them.

### A cursor that is too old

A check brings its message's timestamp, and so can be called expired. A cursor brings none, and the block that would date it is gone. The first version said retry for ever.

| Option | |
|---|---|
| Refuse once a fetch has failed | A peer that is down for a moment would end a sound follower. |
| Refuse below the lowest block on this disk | A validator holds only its share of old segments. |
| **Refuse below a block that is known to have expired** | Chosen. Pruning, the backfill and the archiver each know of one, and now say so. |

A validator that holds only some segments learns that a little late, and says retry meanwhile. A hole in unexpired history is retry until it is filled or expires.
With that rule the anchor needs none of its own, so a cursor below the anchor is served.

### Waits

| Option | |
|---|---|
| A subscription for each user | A validator has room for about 2,000 public connections. |
| The client shares one stream among its waits | A block that falls below the level gives no undo at that level. The client would need a second stream, a window of old hashes, and the rule for fallen blocks, in two languages. |
| The client shares one subscription to heads | A head does not say whether the user's block is under it. Heads also pause 100 ms, and poll settlement. |
| **One held call with all the client's blocks** | Chosen. The rule is in the validator, it uses the stream's feeds, and it needs no WebSocket. |

A wrong first idea was to end a wait once another block has that height at the level. After a rollback the user's node shows the new block seconds before Belay has agreed it. So such a wait ends only when the height is final.

Belay has no index of live transactions, so a wait by a transaction's hash must still read the nodes. It is as slow as in the first table.

Pages do not go through the clients' race. One that waits for a poll would count as slow, and turn checks away from a sound validator. Asking each validator in turn also passes over one from an earlier release.

## Timings

`test/crowd` gave each new block of one chain its users, beside `peak.yaml` with no events, for 30 s. Three validators had 4 cores each, and the simulator and the crowd shared 4 more. The clients had no key.
A delay runs from the last poll that did not show the level in the agreed state, so it is an upper bound. Times are in ms, with one figure for each run.

| Users for each block | Clients | p50 | p99 | Worst | Check p99 |
|---|---|---|---|---|---|
| none | | | | | 9.3, 9.6, 8.0 |
| 10,000 | 1 | 24, 22, 24 | 57, 42, 50 | 60, 45, 56 | 9.3, 8.8, 9.6 |
| 10,000 | 1, in TypeScript | 21 | 36 | 36 | 8.4 |
| 10,000 | 100 | 22, 29, 20 | 87, 125, 66 | 104, 176, 90 | 9.7, 9.3, 9.0 |
| 300 | 300 | 10 | 51 | 62 | 10.0 |
| 3,000 | 3,000 | 219 | 394 | 446 | 9.4 |
| 1,700, at cross-safe: one batch, with 10,200 users | 100 | 68 | 84 | 84 | 9.1 |

The others are at cross-unsafe. The polls are public calls too, and a crowd slows them. In the last run with 100 clients, the worst delay was 30 ms from the first poll that showed the level, against 90 from the one before.

Separate clients are bounded by the public's share, which is a quarter of a core while keys are served. A thousand calls at each validator took about 0.4 s, which would be 100 µs of that share each; it was not profiled.
So 100 ms is enough for some 250 calls at each validator, and 10,000 separate clients miss the aim. They would also need more than the default `limits.memory_mb`.

## What the tests showed

- 5,000 drawn histories agreed with the core's model. They had 37,570 undos, of which 1,046 were of live blocks and 918 went below the finalized head, and 1,394 cursors placed after a restore.
- A wrong guess: that a notice's new head is below every block that it replaced. When a batch displaces a block, the new head can be the rival, at the same height.
  So the notice of a fallen block is sought by the range that it replaced.
- 640 simulated seeds had no violation: 190 from 900000, and 150 each with index files, with chains' words and with derived chains. Followers change validator at each request, and go on through restores.
- Of chaos seeds 700000 to 700011, eleven passed, and none broke a rule for streams. 700002 met the known issue `settlement-overdue`, and twice broke `no-retry-for-a-spare-node`.
  The machine's load was over 200, and the simulator was late. Those two were not traced.

| Planted defect | Simulation: the first two seeds that fail | Chaos |
|---|---|---|
| a stream applies blocks below its level | 900000, 900001 | 700000 fails |
| a stream keeps blocks whose level has fallen | 900002, 900011 | not run |
| a stream never leaves a fallen block | not run | 700001 fails |
| an undo goes a block too deep | 900002, 900011 | not run |
| a subscriber takes a view from before it came | 900003, 900008 | not run |
| a wait goes by the height alone | 900000, 900009 | not run |
| a wait ignores the level | not run | 700003 fails |
| an age ignores what a block depends on | 7400008, 7400010 | 600001 and 600004 fail; 700001 and 700003 do not |
| an age is a second short | 7400004, 7400006 | not run |

`scripts/simulated-defects.sh` has those that the simulation found.

## What is not tested

- Meridian has no restore, so only the simulation and one story take a stream through one.
- A validator from an earlier release was only imitated.
- No test has a peer serve the hashes of a segment that the asker does not hold. One has the archive do so.
- The strict check and the audit do not know streams.
