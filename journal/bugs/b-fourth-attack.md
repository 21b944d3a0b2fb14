# What a fourth attack on the gate found

A separate model's review attacked the cures of [the second attack](b-second-attack.md), [a rollback's moment](b-consumer-after-batch.md) and [the note of moves](c-restart.md).
The tests are in `internal/verdict/fourth_attack_test.go`, `internal/ingest/digest/announced_test.go` and `test/stories/announcement_deadlines_timed_test.go`. All but the first two bugs were seen with real validators. 

**One is open:** C-distant-low-head. The others were cured as the last column says, and their tests pass.

| Bug | The cause | The cure, or one to try |
|---|---|---|
| B-consumer-after-return | A drop's moment is a second before the look. Its replies may be a second old, from nodes that trail by another. | Count from when the nodes were asked. |
| B-declared-consumer | A digest that comes after a rollback is refused for a newer consumer, unless it is a declaration. | Refuse that too. |
| B-low-head-rose | A peer's word counts only against a watch that had a break. A distant validator's has none, and a cut link shows as one only with the reply that proves the drop. A drop is not looked at again. | Measure a break between requests, and end a drop whose dip has been dated anew. |
| B-announce-taken-back | An announcement becomes a doubt only if this process saw the node leave its blocks. | One that was waiting already when the validator started, or woke, counts as left. |
| B-announce-posted | The core drops an announcement of posted blocks. The call waits for settlement only once, for 4 s at most. | Say retry, if settlement was not read. |
| B-noted-second-step | `lowSince` took a node's first head to have been low for ever. The note now dates it, by the node's last move. | It should not go by the note. |
| B-newer-than-an-announcement | An announcement's moment follows settlement's alone. | Let it advance only while the chain may lack the blocks. |
| C-early-consumer | A consumer is dated by when it was agreed, which may be a second after its publication. A late one is refuted only if settlement is read. | Let an outage do for one that was agreed before the notice. |
| C-frozen-holds-announcement | The hold for a last block that was never seen asks only the sequencer's node. | End it if other nodes show that block on the agreed branch. |
| C-distant-low-head | The 8 s run from a reply to a request, and the node is then asked again. | Ask again within the second that settlement takes. |

**B-announce-posted is narrower than it first seemed.** Its first test announced blocks that were truly posted, and then dropped their batch. That breaks no promise: such an announcement "does nothing",
and a rollback that nothing shows "starts its clock at the first rival block". It is a bug in the other order, if the batch has gone already and settlement cannot be read just then.
The call then succeeded, though it had done nothing. It now says retry, and the client repeats the call for as long as settlement is unread, or until its time is up.

The cures cost nothing that was not already waited for, but that a distant validator now takes any peer's word against its own watch of a low head.

## What held

- Links that were withheld for a low head are made once its node returns.
- Five voters, of which one hears the low head, two others hear settlement, and one of those is paused: 9.1 s.
- A new consumer 8.7 s into a low head that only one voter hears: 9.5 s.
- An announcement from a posted block, while settlement hangs: 5.3 s, also for a client that gives up after 2 s.

## Tests that were made stricter

`TestNodesThatHaveJustRewoundRefuteNothingUntilTheyHaveStayedLow` and `TestNodesThatAreOffBranchShowALogAbsentOnlyIfTheyMove` demanded no refutation only in the first second. They now demand none at 7 s either.

## Tests that were replaced

`TestAttackAnAnnouncementCountsOnceItsBatchIsDropped` demanded more than is promised. `TestAnnouncement_ABlockThatWasAnnouncedWhilePostedFallsAtItsFirstRival` has the same story, and demands the notice within 10 s of the first rival. It passes.
`TestAnnouncementCountsThoughItsBatchWasDroppedUnseen` has the other order, and the old demand. It failed before the cure.
