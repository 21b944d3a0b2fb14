# The failures that were open at baa0000

This is a record. [The README](../docs/guarantees/known-issues.md) has the bugs that are open now, and the files named `bug-…` say what became of these.

A simulated seed replays with `make simulate SEED=N`, at 4fa8931 unless another commit is given. Each cause was read from the trace, and none was confirmed by a cure.

## False notices

| Seeds | What broke | What is known |
|---|---|---|
| 4504740 | **A posted block was rolled back** while settlement's only node was down. | Belay's. Two voters had read its batch, but a held, stale record got into the log first, and the node died before they could record more. They held the rollback back. The third had restarted with an empty disk, knew of no batch, and reported it. What a voter has read is not shared. |
| 4524384 | **A posted block was rolled back,** on an announcement. | Only one voter could reach settlement. It had read the batch, and was cut off from the others 0.1 s later. The quorum had not seen the batch, so no design could do better; the judge counts what any validator has seen. Inferred. |
| 4743818 | **Consumers of a log that had reappeared became invalid.** | The source's nodes froze just after it had rewound. Its new block was known only from a batch, no node served it, and settlement dropped that batch. That looks like a source which never rebuilt, a listed case that no design can meet, but the judge found no moment for this notice, which left the first such consumer to the next. Inferred. |
| 4221370 at 7a9c128 | A dead chain was abandoned after 2.4 s of the 5 s that should count. | Belay's. The only voter's clock stood still while settlement's node moved and froze, and it took that move for new. |
| 3732396 at 7a9c128 | A consumer fell for ever, though its abandoned source was posted throughout. | Two of settlement's five nodes were down for 2.2 s and one lied, so a reorganization was recorded without the block that posted the batch again. The judge now allows this by a reading of "a batch it has not seen". It is not cured. |
| The fourth hostile round | **False notices.** A posted block that its chain has left is rolled back if settlement's second healthy node takes over 1 s to answer after a restart, if the block that posts it is unserved for 5 s, or if a voter that is cut off waits a minute for the others' backlog. An abandoned chain loses a batch that a reorganization posts again beyond its 256th block. A consumer falls if its abandoned source's return takes over 5 s to be agreed. | Each is a bound on a wait. [The journal](hostile-rounds.md#round-4) has the attacks. |

## Late notices

The chain had not been told when the cascade's 10 s ran out. A simulated run ends there, so how late the notice would have been is mostly not known.

| Seeds | What broke | What is known |
|---|---|---|
| 4573141, 4631636; 3780678 at 7a9c128 | A rollback was not reported. | Belay's. A chain followed a reorganization off its posted blocks, built a rival and then stopped for 17 to 25 s. The reorganization's record was held up, so the nodes' last move came before it, and the gate waits for another. |
| 4632308; 3833481 at 7a9c128 | A chain was not sent back to its posted block. | Belay's. The only validator that heard the chain did not hear settlement. One validator must hear both. |
| 4671470 | A late consumer was not refuted. | Belay's. The same split, between its source and settlement. |
| 4693712 | A rollback was proposed at 10.06 s. | Belay's. A low head took its 8 s, and waited 1 s for one lying settlement node. A rival then came, and the same wait began again. |
| 4661708, 4770233 | A rollback that showed only as a low head was late. | Belay's, probably. After the 8 s it waited for quick settlement's newest blocks to be recorded, over a link of 200 ms. In the second the only validator had restarted, and the 10 s were of its new life. |
| 4550780, 4733323 | A rollback, or its late consumer, was late. | Belay's, probably. Over links of 60 to 200 ms each step takes seconds. In the first, a rival branch of 25 blocks came after a low head of 7.4 s, and seems not to have been read in time. |
| 4604582 | A chain with 12 s blocks was not sent back. | Belay's. A further batch was agreed just before the record, which then waits for the chain's next block. |
| 4503911 | A late consumer was late. | Belay's, probably. Its refutation waited for settlement's next block, 6 s later. That brought new conflicts on both chains, which waited for the one after. |
| 4531585 | A posted forgery was late. | Belay's, probably. The only validator reached the nodes for 3 to 4 s at a time, and the second reading stalled in the outages between. The judge adds those stretches up. |
| 4823203 | Two forged batches that consume from each other were not reported in 12 s. The judge then took them for skipped, and called a `local-unsafe` head undone. | Belay is late, and no answer was wrong: no notice had named the block. The only voter restarted, and waited again for 6 s settlement's next block. Inferred. |
| 3920899 at 7a9c128 | A late consumer was reported after 12.2 s. | Belay's. Conflicts and reorganizations kept it off its branch for 6 s. The validator that then took it had its records held, and no other steps in for that. |
| 3970641 at 7a9c128 | A forged batch was not reported in 10 s. | Belay's. Its conflict waited 4 s for settlement. Three validators that were cut off from the chain then held the block in turn, before the fourth read it. |
| One seed between campaigns | A rollback was not reported in 10 s. | Belay's. After a dip of 6 s the chain showed a rival for 0.2 s, and dropped that too while a lying node of settlement was being waited for. The 8 s began again. |
| The gate's model: 11 of 6,000 histories, shortly before 7a9c128 | Ten were late. One sent a chain back from a rival that it had left. | Mostly a wait for the next block of a 6 or 12 s source, begun again by a restart, a reorganization or a further batch. Not all were traced. The false one was not; in an earlier one of that kind the chain had obeyed behind frozen nodes and posted more, and the move that sending back asks for predated that batch. |
| The fourth hostile round | **Late notices.** A low head took 13 s while settlement's receipts trailed. A rollback had none in 45 s while settlement kept replacing its newest block, or was quick, distant and slow over receipts. | The wait for settlement begins late, or keeps being renewed. |
| The third hostile round | A new rival branch of 300 blocks every 700 ms, from a node 100 ms away, had no notice in 30 s. A node 150 ms away that refuses batched calls put one off to 10.7 s. | Reading the branch takes longer than the 1 s for which a reply counts. |
| 191, 259, 871 and 1242 at 8d95d6c, with only `off from a chain\|forged message$` | A forgery was late. | The cause is not known. They pass at 95f7880, and so did 710 others, which is too few to call it cured. |

## Perhaps the judge's

| Seeds | What broke | What is known |
|---|---|---|
| 4551430 | A cross-safe head was called unsettled. | The judge's, confirmed by prints. Belay rightly skipped an invalid batch and took the one behind it. The judge tries skipping all doubtful blocks or none, and here some must be skipped and others not. |
| 4790268 | A notice of an abandon was true of no moment. | The judge's, inferred. The block was forged, and waited for its own chain, which was abandoned. So it rightly fell. |
| 4792664 | A chain that was not silent seemed to be abandoned. | The judge's, inferred. No abandon was proposed. A chain went back to blocks that an earlier abandon had felled, and the further notice has that cause and no `via`, so the judge took it for a new abandon. |
| 4882758, 4730559 | A chain seemed to be abandoned before `abandon_after`. | The judge's, inferred. In the first, a frozen node thawed 19 ms before every validator was cut off from it. In the second, the one voter that could reach the chain was still rejoining. The judge counted each as hearing it. |
| 4510823, 4543208 | A consumer of a chain that was off its settled branch was not refuted. | Unsettled. The first names a block far ahead, and the second one that Belay never had. The source's confirmed head had not passed the message's timestamp, so the Rules say to wait. The judge times them, as the chain's nodes showed the block. |
| 4710551 | The consumer of a chain whose next posted block was misplaced was not refuted. | The judge's, probably. No node served that block any more, and Belay advised voiding it. Why the judge's clock still ran was not found. |
| Chaos 460148 | A canonical log was called absent. It passed when run again, at 3a54911. | Probably the judge's. Two of three nodes were 3 s behind and still heard, which an answer may trail. The validator was paused when the check was sent, and the judge allows the lag only of nodes heard at that instant. |
| Chaos 460239 | A notice named blocks that the judge holds sound, in two runs of two. | Probably the judge's. A cross-unsafe block was abandoned, its source was then rolled back with the same log rebuilt, and it fell when its chain returned, as Containment says. The judge follows no such notice for a block that is still rolled back. |

## Speed

| Seeds | What broke | What is known |
|---|---|---|
| `capacity.yaml` | One key's capacity for single calls is lower than at aadf8e7. No promise rests on it. | Once its slots are full, each call is parked and woken twice. [The journal](slots.md) has the figures. |
| `flood.yaml` | In one run of five, one `/metrics` on the public listener took 1.55 s, in the flood of connections. The next slowest took 242 ms. | The cause was not traced. |
