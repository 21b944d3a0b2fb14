# The two histories behind each late notice

A notice cannot be taken back. So a wait is needed only if two histories give Belay the same replies, and the notice is due in one and false in the other.
This page has that pair for each late notice in [the known issues](../docs/guarantees/known-issues.md), or says that there is none. A model wrote it from the code. A second model read each pair, and [some do not hold](#what-a-second-reading-found).

A is the source, B its consumer and S settlement. A5' is a rival of A5. Nodes that *freeze* go on answering with their last head.
The pairs hold until the reply that ends the wait. An announcement, or a lease that no sequencer may seal without, would part many of them. No such lease exists.

## The two wrong answers

Here Belay gives the notice, and is wrong in the second history. To wait would make the first late, and that takes no fault at all.

| Issue | The notice is due | It is false | The attempt |
|---|---|---|---|
| `same-slot-rival` | S10 came 3 s ago, in a slot of 12 s. A drops the unposted A5. S's nodes show S10 a second later. | The same, but S10' has replaced S10 in its own slot, and posts A5. S's nodes show it over 1 s late. | [Every notice waits for S11.](bugs/same-slot-rival.md) That cures it, and one plain notice in six misses the 10 s. |
| `low-head-returns` | A rewinds to A4 and builds nothing. Its sequencer's node answers every poll with A4 for 8 s. | A has dropped nothing. That node answers the same, on the same connection, and shows A5 again at 14 s. | [No low head counts.](bugs/quick-restart-was-a-rollback.md) That cures it, and no rewind that pauses gets a notice. |

## A rollback looks like something harmless

| Issue | The notice is due | It is false |
|---|---|---|
| `childless-rival` | A has replaced A5 by A5', and pauses. | A had built A6, and rewinds to A5 by way of its sibling A5'. It pauses there, and then builds on A5. |
| `unmarked-sequencer` | The node that went down to A4 is the sequencer's, which has dropped A5. | It is a replica that went back. The sequencer, which Belay does not read, still has A5. |
| `C16-lost-witness` | A rewound to A4 while nobody watched its node. | The node restarted meanwhile from an older disk, and will get A5 back. |
| `rewinds-and-dies` | The node came down to A4, was unheard for a second, and is at A4 again. A5 is gone. | In that second it rose to A5, and restarted behind. |
| `C-cut-socket` | A rewound just as a proxy cut the connection, or gave an error. | The node restarted onto A4 in that moment, which is why it was cut. |
| `C-distant-low-head` | A rewound between two polls whose request and reply are over 1 s apart. | The node restarted between them. **This pair comes from polling in turn.** Polls that overlap on one connection would part it, so in truth it is only uncured. |
| `C-old-branch` | A has gone back from A5' to A5, which a notice had rolled back, and builds nothing. | A is on A5'. The node came back from an old disk with A5. |
| `C-slow-chain` | A has left the posted A5 for an older A5', and its next block is 12 s away. | A has since gone back to A5. Its nodes froze on A5'. |
| `C-frozen-return` | The abandoned A's node brought one old block, A6, and A is still dead. B's consumer of A6 must fall. | A has returned with A6, and is between two blocks. |
| `unproven-posted-block` | A has left the posted A5, which is sound. A must be sent back. | A5's unread receipts have a forgery, so A did right to leave it. |

## A forgery is slow to be refuted

| Issue | The notice is due | It is false |
|---|---|---|
| `idle-source` | A is idle on A5, which lacks the log that B names. | A has replaced A5 by A5', which has it. Its nodes froze on A5. |
| `C-idle-source` | A5 was rolled back, B then consumed from it, and A builds nothing. | A has built A5' with the same log, from which B drew. Its nodes froze on A4. |
| A declaration that is agreed after an announcement | B drew on A5 before A dropped it. Belay never had A5. | A went back to A5 unseen, and built on it. B drew on it then. |
| `sequencer-off-pace` | A's sequencer runs 20 s behind, and A5 lacks the log. | It is on time, and replaced A5 long ago by a block with the log. Its nodes trail by 20 s. |
| `C-slow-source` | A5 lacks the log, and its receipts take 11 s to be read again. | A5 has it, and a bit flipped in the first reading. |

## Settlement is slow, or cannot be read

In each of the first histories A has dropped the unposted A5, unless the row says otherwise.

| Issue | The notice is due | It is false |
|---|---|---|
| `settlement-overdue`: a missed slot | S missed its slot, and its nodes show S10. | S11 came on time, and posts A5. The nodes froze on S10. |
| A reorganization | S went from S10 to S10'. | The nodes turned to an older S10'. S is still on S10, and S11 posts A5. |
| A head that nobody saw come | S10 came just now, as its timestamp says. | It came a slot ago, the clocks are slow, and the nodes froze. Only [the rule that timestamps grant nothing](current-nodes.md) keeps this pair: clocks within the premise's 2 s would part it. |
| The next block is due within 2 s | The clocks are right, and S11 is yet to be built. | They are 2 s slow. S11 exists, posts A5, and the nodes trail. |
| Two blocks once shared a timestamp | S keeps its slots from then on. | S has again made a block out of turn, which posts A5, and the nodes froze. |
| A quick settlement that is far away | **None.** A reading is only too old by the time that it is agreed. It is uncured. | |
| `sole-voter` | S10 came 2 s ago. | The voter's machine was suspended for a slot, with both its clocks. S11 posts A5, and the nodes froze. |
| `C-slow-settlement` | S10 posts A5', which displaces the published A5. | S10' has replaced S10, and has no such batch. The nodes froze on S10. Within S10's slot this is `same-slot-rival`, so here Belay waits where a plain rollback does not. |
| `C-throttled`, `C-settlement-hangs` | The reply that is refused, or never comes, would show no new block. | It would show S11, which posts A5. |
| `C-slow-receipts` | The receipts of S11 have no batch of A5. | They have one. |
| `C-seen-rival` | S10 posted A5, and was being replaced as the nodes died. The new branch has no such batch. | It posts A5 again. |

## No node serves a block

| Issue | The notice is due | It is false |
|---|---|---|
| `C-dead-rival` | The hash that the batch has at height 5 is of a rival of A5. | It is A6's, and the batch is off by one. It displaces nothing. |
| `lost-or-behind` | No node has those blocks' receipts, so only a void helps. | The nodes have them, and the validators' links are too full to bring them. The void would undo sound blocks. |
| `C-lost-logs` | The abandoned A's posted A5 lacks the log. | It has it. |
| `C-unread-source` | The dropped and unread A5 had the log. | It did not. B drew on A5', which has it, and which A's frozen nodes do not show. |
| `C-old-header` | The anchor is older than the message says that its block is. | It is not. Only its header tells. |

## One wait follows another

| Issue | The notice is due | It is false |
|---|---|---|
| `C-restart`: a low head | The node stayed low while every validator was down. | It rose meanwhile, and restarted behind. |
| A reboot of every machine | S's nodes are between two blocks. | They froze before the reboot. The timestamps could part these two only by granting. |
| A wait for S's next block, whose notes are all lost | **None.** The agreed log could hold what the notes did. It is uncured. | |
| `C13-waits-in-a-row`: a forgery behind a conflict | Neither A5 nor the posted A5' has the log. | A5' has it, and no node serves its receipts. **If a node does, there is no pair:** [nothing compares both branches](late-notices-left.md#those-that-stay). |
| A source that keeps replacing a lower block | It will never build the log. | Its next branch has the log, at a timestamp that it has not yet passed. |
| `C13-further-batch` | A is on A5', and its batcher has posted the old A6 on the posted A5. | A went back to A5, built A6 and posted it. Its nodes froze on A5'. |

## A chain makes too much work

None of these has a pair, but for the bytes that are not yet read: the last message is forged, or is not. Each is a bound on memory, bandwidth or processors.

| Issue | What would move the bound |
|---|---|
| `C16-no-room` | The state on disk |
| `C-crowded-chain` | Keeping what each waiting block names, so that it need not be read again |
| `unread-consumer`, and [its many notices](bugs/many-notices-while-behind.md) | More cores, or declared links |
| `C-vast-receipts` | A larger disk for replies |
| `C-many-forged-batches` | Reading the next few batches' blocks at once. Each is now read twice, in turn. |

## Derived chains

| Issue | The notice, or the level, is due | It is false |
|---|---|---|
| `silent-rollup-nodes`, `dead-derived-chain` | The op-nodes would say that A5 is not safe. | They would say that it is. |
| `trailing-rollup-node` | The blocks of S that the op-nodes have yet to read have no batch of A5. | One has. |
| `slow-derived-chain` | A is on the safe A5, which lacks the log, and its next block is 12 s away. | Its consensus has replaced A5 by a block with the log. Its nodes froze. |
| `late-credit`, `announced-safe-block` | The op-nodes derived A5 from S's agreed branch, and only report `current_l1` late. | They derived it from a block that S has dropped, and have stalled. |
| `restored-derived-chain`, `rebuild-after-a-restore` | The lost log had finalized nothing above the backup. | It had finalized what the op-nodes have yet to call final, or to derive. |

## What is only uncured

`C-distant-low-head`, a quick settlement that is far away, a wait whose notes are lost, a forgery behind a conflict whose posted block is served, and the five bounds on work. No cure of these was built.

## The chain's own word

A chain that uses the Go client can already end every wait of the first section, by `Announce` or `AnnounceLost`. An agent cannot: it sees the same forkchoices for a rewind as for a detour or a restart, and a deposed sequencer's agent sees them too.
Nothing that either says today can end a wait for a sign of life, as "this is my newest block" needs the lease.

## What a second reading found

This is by reading. No cure below was built. Every row that is not named here held.

| Row | Why the pair fails, in whole or in part | What would cure it |
|---|---|---|
| A head that nobody saw come, and a reboot of every machine | Where the head's timestamp is fresh, the second history needs clocks that are over 2 s slow beside frozen nodes. The premises rule that out. | Letting a fresh timestamp grant. The rule against that is a choice, which keeps `slow-clocks` narrow. |
| `sole-voter` | Its second history is `slow-clocks`, which the premises also rule out. And over HTTP the replies differ: a frozen node's `Date` header runs on. | That header, as [low heads](../internal/ethrpc/breaks.go) already use it, or a reader's clock |
| A reorganization | While the slots of both S10 and S10' last, S11 cannot exist. What is left is `same-slot-rival`, for which a plain rollback does not wait. | The same rule for both |
| `C-slow-source` | The pair needs one reading of over 10 s. The known issue's nodes take 4 s a request, and it is late as its requests follow each other. | Beginning the second reading with the first, on a chain whose nodes are slow |
| `C-idle-source` | The pair holds for a consumer that declares nothing. A declared link names A5 by its hash, so B cannot have drawn on A5'. | Keeping an announced block that was never agreed, for declarations that come later |
| `lost-or-behind` | A node that says "not found" has answered, and a full link brings no such reply. The pair holds only for nodes that hang. | Telling those apart, which `AllDeny` now can |
| `trailing-rollup-node`, `silent-rollup-nodes` | Belay does not ask for what parts them. A block of S with no transaction to the rollup's batch inbox has no batch. The pair holds for blocks that have one. | Reading those blocks' transactions |
| `low-head-returns` | It holds as it is written. It does not where one validator got an error and the others did not. | [Letting that one's word make it a doubt](bugs/quick-restart-was-a-rollback.md#an-error-that-only-one-validator-gets), since built |
| `left-tie`, which the tables lack | It has no pair while a node serves the new branches. | [Reading their receipts](bugs/a-tie-undid-a-sound-block.md#reading-the-new-branch), since built |
