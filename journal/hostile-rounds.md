# Hostile rounds

A model that wrote none of Belay spends an hour trying to freeze a dependent chain, or to cause a false notice, with real validator processes. What they
find is mended, and a fresh model tries again, until an hour finds nothing. **No round has yet found nothing.**

The attacker controls what one chain publishes, posts and says with its key, a minority of any chain's nodes, and the timing of kills, pauses and restarts.
An operator does only what the diagnosis says. Below, A is the hostile chain, B consumes from it, and C depends on neither, unless a row says otherwise.

## Round 1

5 January 2027, 02:00 to 02:56 UTC. It began on 5c76433, and went on to the cures, at 18b824e, as they are in 288d1d1, and at 98ff324. The attacker read the core, the gate and the digester, and
wrote each attack as a story. Most of those that are mended are now in [`batch_misplaced_test.go`](../test/stories/batch_misplaced_test.go), and [the list of bugs](bugs-found.md) names each one's test.

Most ran once, on one voter, on a machine of 32 cores with a load of 30 to 140. So a time is an order of magnitude, and "held" is not a proof.

### What broke at 5c76433

| Attack | What happened | Now |
|---|---|---|
| Post A1, then 16,384 hashes that extend nothing, then A2. Leave A2, or announce it as dropped. | **False notice.** A2's batch stayed unread, so A2 was rolled back and B1 made invalid. A2 was later finalized. | Mended |
| The same junk before a conflicting batch, or before B forges a message of A2. | No notice until settlement finalized A1. | Mended |
| The same, where A1 needs B1, which needs A2. | **Both chains froze,** as A1 had to be final before A2 was read. | Mended |
| Post 40,000 unserved hashes. The cluster is then restored. | **No chain showed a head,** even after a forced abandon of A. | Mended |
| Post 300 misplaced batches, and take 250 ms over each header. | A's rollback had no notice after 20 s. With no rollback, A and B were retry, and no command was advised. | Mended, but see below |
| Post the hash of cross-safe A1 again at height 3, and withhold its header. | The advice was to void that hash, which undid A1, A2 and B1. | Mended |
| Date a block 11 hours ahead, and name block 1,000,000 of C. Post it, or not. | The advice was to abandon C by force. If the block was posted, abandoning A freed nobody. | Mended |
| Put real blocks on a wrong parent, and hold back the first one's header. | **False notice.** The second was compared with a branch that it is not on. | Mended |
| Show a rival of A1, and announce the top of 1,200 blocks as dropped every 22 ms. | B was told after 26 s, when the blocks ran out. | Mended twice |
| Flap 150 times at one height, then publish 400 blocks of 100 messages that wait for it. Here C consumes from B. | On 2 cores, their cascade went from 0.1 s to 13 s, and checks got retry. With one rival in place of 150, nothing changed. | Mended twice |
| Leave posted A1 for a twin with the same log, while B1 has yet to be matched. | **False notice.** B1 fell with the twin, though A1 was cross-safe. | Mended |
| B publishes 3,000 forgeries that wait for honest A1. A's node has 8 workers, and takes 140 ms over A1. | Each had A1 read again. A's next block took 55 s, and not 0.1 s. | Mended |

### What broke in the cures

| Cure | Attack | What happened | Now |
|---|---|---|---|
| Refuse an announcement while the nodes show a deeper rival. | Go back to an old branch, leave a posted block, or only lower the head. Or use no key: have 100 forged blocks refuted from the top down. | B was told after 26 to 32 s. The cause was that any fall restarted the gate. | Mended: 0.2 to 1.9 s, and 8.2 s for the low head |
| Stop reading misplaced headers after 4 s, if the nodes have left their head. | Lower only the sequencer's node. Or post three misplaced batches a second. | No notice in 30 s. Or A and B were retry at each of 20 looks, with no command advised. | Mended for an unbroken run: the batch is taken on trust |
| Stop reading them after 4 s in any case. This was the attacker's own advice. | One off-by-one batch, and a pause or a lost quorum of over 4 s. | **False notice,** with healthy nodes. | Mended: only a run of different conflicts counts |
| Long waiting blocks take turns. | 150 blocks of 1,000 messages, and 250 rivals. A first look took no turn. | Unrelated cascades took 2 to 5 s. | Mended: 0.3 s |

One more was found at 288d1d1, in no cure. A published a block that was oversize, or whose receipts were not served, and stayed on it. The void that was advised did not free B, and was advised again.
That is mended for a block that was on the branch as shown.

### What was left open

The diagnosis [has since been rebuilt](diagnosis.md#when-is-a-chain-stalled-and-by-whom). The stories named are in [`diagnosis_advice_test.go`](../test/stories/diagnosis_advice_test.go).

| Attack | What happened | Now |
|---|---|---|
| Post seven slow misplaced batches whenever the last seven have been skipped. | **B's block was vouched for at 44 of 1,030 looks in 22 s,** and no command was advised. | A forced abandon of A is advised, and ends it. |
| Post and publish an oversize block at once, and stay on it. B waits for it, and it is voided as advised. | B still waited after 14 s: nobody has read the block, so nothing shows that B drew on it. | The void is advised for A, and a forced abandon of A for B, which ends it. |
| B forges a message of A1, behind 300 slow misplaced batches of A. | No notice in 30 s. Each in turn becomes A's unread head. | **Stays:** nobody can know that none of the unread batches has the log. A forced abandon is advised, and ends it. |
| Post 16,384 real blocks above one that waits, then more, and roll back an unposted block. | No notice in 15 s, as its batch may be unread. Its consumer was never cross-unsafe. | Mended |
| Post 40,000 unserved hashes, and be abandoned by force. The cluster is then restored. | A block that comes to wait for A does not fall. | **Stays:** no clock runs until a restored cluster has read every batch. A void of the block that waits is advised. |
| Post one block every 4 s, while B rests on the 1,500th. | After 120 s B was not cross-safe, and the diagnosis was empty. | A is called late after three times its usual wait, and at least a minute. A validator that has just started allows 30 minutes. |
| Name a block that C's nodes have pruned. | The advice was to abandon C by force. | A void of A's block is advised, and ends it. |
| Post a finalized block's hash again higher up, and withhold its header. | `belay_block` of that hash gives the higher place, and `invalid` once it is voided as advised. Checks, and `belay_block` by number, stay right. | **Open:** Belay keeps no index of final blocks by hash. |
| Leave a posted block for a new rival every 0.5 s. | A is not told to go back in 15 s. Its dependents are told. | Mended |

### What held

| Attack | What happened |
|---|---|
| A timestamp of zero, or one that falls, published or posted, with a consumer. | The diagnosis named A, and a command. |
| A timestamp of 2^64-1, published or finalized. | The forged consumer fell, and nothing else. |
| Block numbers, log indexes and counts of 0, 2^63-1 and 2^64-1 in announcements, declarations, batches and messages. A zero hash in a batch. Then a kill. | Nothing crashed, and B and C stood. |
| 16,000 misplaced batches of a block that is on the branch, and then a rollback. | It was reported within the 20 s watched. |
| 500 unserved siblings, and a late consumer of what they displace. | The forced abandon that was advised freed it. |
| An unserved block that a reorganization drops. | It was never given a level. |
| 260,000 unreadable blocks, their rollback, and a kill. | Other cascades took at most 0.3 s, the heap 171 MB, and the restart 2 s. While a third chain was abandoned, B's blocks took 0.2 s each, and not 0.1 s. |
| 4,800 messages from C's unindexed history, while B needs one. | B's took 0.2 s, as before. |
| 2,000 forgeries of a block that is already there. | 128 second readings, which this node served at once. |
| A stream of announcements, to hide a forgery, a conflict or a late consumer, on three voters. | Each was reported in 1.2 s. |
| Off-by-one batches, while one node of three is on a made-up branch and serves no header. | No notice. |
| 262,144 hashes of junk in every settlement block, 2 s apart. | C's checks stayed valid, and both C's rollback and A's took 0.1 s. |
| One of settlement's three nodes runs ahead on a made-up branch, which posts the block that A then leaves. | The rollback took 1 s. |
| A forgery, junk and a stand-in, with a backup from before or after the junk was shed. | The same blocks were finalized. |
| 112 runs of 30 s on one or three voters, in which A grew, forked, returned, forged, posted, misplaced and announced at random, among reorganizations, kills and forced abandons. The last 56 had junk too. | All recovered, C never fell, and B fell only with a source. One run was flagged wrongly: B had drawn on a posted twin of the block that it meant. |

Not tried: the archive, readers, changes of voters, `init`, `chains add`, and nodes with a configured block time, so none could freeze.

### What it showed

Every finding came from reading the code, and none from the random runs. Most had one of two shapes. A bound on memory or time was reached, and what lay behind it was then treated as
absent. Or work and waiting were bounded for one block or batch, and a chain can make thousands.

Three first cures closed the attack as it was written, and left its cause. A fourth opened a new false notice. So a round should attack the cures too.

## Round 2

5 January 2027, 03:55 to 04:55 UTC, by a fresh model. It began on 1d54cbf, and followed the cures as they landed, up to 1387979. It found 26 faults, 7 of them in cures made during the hour.
"Now" is as of the end of the hour, unless it says otherwise. The stories are in [`diagnosis_advice_test.go`](../test/stories/diagnosis_advice_test.go) and [`settlement_catching_up_test.go`](../test/stories/settlement_catching_up_test.go), and [the list of bugs](bugs-found.md) names each one's test.

Most attacks ran once or twice, on one voter, on a busy machine of 32 cores. Many need A's own nodes to serve slowly, or not at all, as in round 1.

### What broke

| Attack | What happened | Now |
|---|---|---|
| The cluster is down while A1 and B1 are posted and become final. Then leave A1, or announce it as dropped. Settlement's node is healthy, 40 ms away, and 200 or 1,900 blocks ahead. | **False notice.** A1 was rolled back while settlement was still being read, and B1 was invalid for ever. After a restore, that undid finality. With a gap of 10 blocks it held. | Mended, but see below |
| Post 30 off-by-one batches 0.7 s apart, each of which is skipped. Headers take 200 ms. The cluster is later restored. | They came back as one run, one was taken on trust, and **finalized B1 was invalid.** | Mended, but see below |
| Have a posted block voided, rebuild, and be finalized. Let the node be behind while `restore` runs. | Nothing was listed. **The voided block was finalized,** and finalized B1 was invalid. | Mended: the restore waits, and then refuses |
| Show a rival of a finalized block while `restore` runs. | That block was listed as left, and voiding it made finalized B1 invalid. | **Not guarded:** see [anchors and restores](anchors-and-restores.md) |
| Before `init`, post A1 to A3, and then A1 again. Later drop A3. | A3 and B1 never became cross-safe, and the diagnosis was empty. Then a **false notice** rolled back final A3. | Mended |
| Before `init`, post a batch whose first number is above 2^63. | `init` failed for the whole network. | Mended |
| Post X on a misplaced parent whose header is slow, and in the next batch on a real one. | **False notice.** X was refuted against a branch that it is not on. | Mended twice |
| The sequencer's node, one of three, comes back a block lower and stays. The replicas go on rising. | From 8 s on, A's blocks and B's were retry: 209 of 389 looks. | Mended |
| Post a block that names an unbuilt one. Then go silent, or stay on a forgery. | **B still waited after the advised abandon,** and nothing else was advised. Once A was retired, the diagnosis was empty. | Mended |
| Forge a message of C, and serve that block's receipts only once. | The advice was to abandon C by force. | Mended |
| Announce a rewind that ends at block 2^40, or return to a block that was rolled back. Stay on it. | A's blocks were kept out, it showed no problem, and the advice was to void B's block. | Mended |
| Replace A1 by a posted rival, and send its second reading a space a second. B consumes old A1. | B still waited 20 s after the advised abandon. | Mended |
| Have 4,100 blocks of one timestamp consume a log of the 4,101st. | No notice of the ring in 40 s. | Mended: 11 s, with the reading of all the blocks |
| Show a new rival of A1 every 500 ms, and take 300 ms over its receipts. B consumes old A1. | No notice in 15 s. A forced abandon is advised. With a rival every 20 to 250 ms and quicker receipts, it took 1.3 s. | Mended: 1.8 s |
| Post an unserved block, and above it 100 with 12,000 messages each that wait. | All were held: 170 MB of heap, against 70 with the first block served. Blocks may be 80 times as large. | Mended: 50 MB |
| Flap 500 times. Then every 1.2 s publish a new branch of 16 blocks, each with 2,000 messages that wait for that height. Here B consumes from C. | On 2 cores, their cascade went from 0.15 s to 6.5 s, and was still growing. With one rival in place of 500, nothing changed. | Mended |
| With a block time of 20 s, go back to a block that was left, while the only validator restarts. | No notice in 16 s. Without the restart, or with a new rival, it took 1.1 s. | Mended afterwards |
| Take 1 s over each block of a long history. | A's segments held every writer, and C's was not archived in 40 s. No answer was wrong. | Mended |
| The first of settlement's three nodes refuses batches of calls, and takes 2 s over a header. | A restore over 300 blocks was not done in 40 s. With the third node so, it took 4 s. | Mended: 7 s |

### What broke in the cures

| Cure | Attack | What happened | Now |
|---|---|---|---|
| Wait for a settlement that is being read. | A gap of 1,900 blocks, with healthy nodes 150 ms away. Or one of 1,000, with one node stuck and one 300 ms away. | **The same false notice,** after 5 s in place of 1. | Mended afterwards |
| After a restore, take no run of conflicts on trust. | One off-by-one batch, whose header takes 600 ms after the restore. | **Finalized B1 was invalid.** | Mended afterwards |
| After a restore, digest again all that the backup had not finalized. | Die after A1 and B1 are cross-safe, and be abandoned as advised. The backup is from before they were finalized. | **B1 was not finalized again,** and the advice was to void finalized A1. Before that cure it took 0.1 s. | **Stays:** a restore needs a node that serves those blocks, as [the promises](../docs/guarantees/promises.md) say. The advice now warns of that. |
| Compare a block's parent at each look. | Move X during its second reading. | **The same false notice.** | Mended: the core compares it |
| Count a node as heard while its blocks are read, and advise a plain abandon of a silent chain. | Show heads whose parents are not served, or answer in 1.7 s. | B was retry, and the only command advised was refused each time. | Mended |
| Add up a block's waits for one source. | Publish 150 blocks, each of which names the next that C will build. C is read in 200 ms. | After 20 s the advice was to abandon C by force. | Mended |
| Read the blocks beyond a full queue once. | Forge a message behind 4,100 blocks that wait. | No notice in 15 s: that one look ends before a refutation's second has passed. A void is advised. | Mended |

### What held

| Attack | What happened |
|---|---|
| Six runs of a minute, on three voters and a reader, with block times. One node of C and one of settlement lagged, forked, hung, cut receipts or claimed finality. A forked, forged and posted junk. Validators were paused and killed, and the reader replaced a voter. | No notice touched B or C, and their blocks were finalized. Checks were not watched. |
| Kill each of four members 5, 60 or 400 ms into the replacement of a voter, while A rolls back. | All 12 gave the one right notice, and went on. |
| With a block time, freeze one node of three on a block that A drops, and restart the validator. Six ways. | B was told within 1.1 s, or in 8.1 s of a low head. A late consumer took at most 2.2 s. |
| Of five voters, cut one off from settlement, and pause or kill three for 6 to 11 s. Post A1, and leave it. | The batch was recorded first, 28 times of 28. |
| Be added to a running cluster with 250,000 unserved hashes posted. | C's cascades took at most 0.5 s, also after a restart. |
| 500 unserved siblings, and a late consumer of what they displace. | The advised abandon freed it. |
| Be readmitted on top of an old block, while one node of three stays below it. Four ways. | A new consumer of that block was cross-unsafe within 2.1 s. |

Not tried: partitions between validators, a reader as the only one that hears a chain, the archive's contents and expiry, and nodes that share out the memory for replies among themselves.
Declarations and short rings were only read. `init` was run through its search for anchors, and `chains add` through its admin method.

### What it showed

Again every finding came from reading the code, and none from the random runs. The worst have one shape: **a patience that suits a running cluster is used up by catching up,** and
what has not been read is then taken to be absent. The tests' nodes answer at once and their gaps are short, so a story with 40 ms of delay and a gap of some hundred blocks is worth adding to each such wait.

Three cures again closed the attack as it was written, and left its cause. Two that were each right made a freeze together.

## Round 3

5 January 2027, 06:13 to 07:13 UTC, by a fresh model. It began on c0c3a22, and followed the cures as they landed, up to 2daad2c. **It found 24 faults, of which 6 are open.**
It was not a whole hour of attack: the attacker wrote many of the cures within it, and was interrupted for several minutes.
The stories of what is mended are in [`node_lying_timed_test.go`](../test/stories/node_lying_timed_test.go), which `make attacks` runs. [The list of bugs](bugs-found.md) names each one's test.

Most attacks ran once or twice, on one voter, on a busy machine of 32 cores. "Away" is a round trip. Voters that are "apart" talked through a proxy with that delay each way.
That needed a build without the check that a voter listens on its own address, so those stories were not kept.

### What broke, and is mended

| Attack | What happened | Afterwards |
|---|---|---|
| A is abandoned, with A1 posted. One reorganization posts A1 again, beside 40,000 hashes of C's junk. Or one read of its receipts fails. | **False notice.** Only part of the new branch was recorded, so A1 was rolled back, and cross-safe B1 was invalid. | B1 stands |
| The same, beside 20,000 hashes of A's own junk. | **The same false notice,** while its batch was unread. | B1 stands. A forced abandon does not wait |
| The same, where one of settlement's three nodes shows only the first new block, and another trails by 600 ms. | **The same false notice.** | B1 stands |
| Only a reader hears settlement, and takes 2.5 s over the receipts that post A1. A then leaves A1. | **False notice.** The voters waited 1 s. | B1 is cross-safe |
| One of three nodes pads true receipts with white space, ever more slowly, and then sends 30 MB in 24 s. | As a node of settlement, it had **124 of 396 checks retry.** As A's, it held a block up for 24 s. | No retry. A's sequencer's node can still cost each block 2 s |
| A's sequencer's node drips its receipts. The replicas trail by 600 ms, and meanwhile answer with no receipts, as geth does. | B still waited after 30 s, and the advice was to void A1. | 2.5 s for the whole story |
| One node of three drips a block that is then dropped, and that the others forget. | For a block of settlement, **168 of 248 checks were retry.** For a source's rival, a late consumer had no notice in 30 s. | No retry, and 1.8 s |
| Have A's junk shed, and then needed again. Its settlement block takes 2.3 s to read. | **A and B were still frozen after 40 s.** Each try had 2 s. | 2.5 s |
| Settlement's receipts take 1.2 s, with 1 s blocks. Or 2.2 s, with 2 s blocks. | A rollback had no notice in 30 s. | 1.2 and 2.3 s |
| Of settlement's three nodes one is dead, and one drips a made-up branch. | A rollback had no notice in 30 s. | 1.1 s, but see below |
| A makes a block every 250 ms, and its node is 350 ms away. Or every 20 ms, and 200 ms away. | It was never heard, and its rollback had no notice in 30 s. | 3.7 and 1.9 s, but see below |
| Two of three nodes of A and of settlement are healthy, and 330 to 410 ms away. | A forgery had no notice in 30 s, and a rollback took 7.5 s. Each poll closed its own connection. With settlement 300 ms away and a liar ahead of it, a low head took 10.5 to 17 s. | 7.1 and 2.6 s. The low head was in time in its one run |
| Settlement's node is 600 ms away, or takes 1.1 s over its finalized tag. | Nothing was finalized in 40 s. At 450 ms it took 18 s. | Finalized in about 6 s at most |
| Show a new rival of A1 every 500 ms, and take 300 ms over its receipts. B *forges* a message of it. | No notice in 30 s. Round 2's cure covered only a late consumer. | 3.6 s |
| Announce the top block as dropped every 21 ms, with voters 20 ms apart. C forges a message of an old block, or is a late consumer. | No notice for 27 s, until the blocks ran out. Every refutation was stale. | Within 10 s |
| The same stream, with voters 20 to 70 ms apart, and a batch that conflicts. | Ten runs took 0.6 to 8.7 s, and one 21 s. | 1.4 to 2.6 s in six runs, just after the hour |
| With a block time of 4 s, show one rival and no more. One replica follows after 980 ms, and the other stays. | No notice in 30 s. This came from a cure made five minutes before the round. | 1 s |
| Lower the only node's head in 29 steps. | The notice came 11.9 s after the last. | Within 10 s |

The story of the stream of announcements, from round 1, had been testing nothing since faf613c: all but its first announcement were ignored. It is mended, and passes.

### What is open

| Attack | What happened | Why it stays |
|---|---|---|
| The sequencer's node comes back a block lower, and then dies. Both replicas are healthy, and the chain is idle. | From 8 s on, every check was retry, with no notice. A forced abandon is advised. | A node that is dead looks like one that is cut off and still low. Belay says retry. |
| A1 is posted 6 s into a low head's 8 s, and those receipts take 4 s. | **Posted A1 was rolled back,** and B1 invalid. | Waiting for them would miss the 10 s, had they lacked the batch. |
| The dead node and the liar again, once settlement's honest node is four blocks ahead. | No notice in 30 s. The wait's bound is a minute. | It looks like a backlog after an outage. The wait could be bounded by the honest node's lead. |
| A batch conflicts with a chain that is building. Settlement has 6 s blocks, and misses one. | The notice took 12.1 s. | Since a cure made during the hour, it waits for settlement's next block. |
| Show a new rival branch, 300 blocks deep, every 700 ms, from a node 100 ms away. | No notice in 30 s. At 30 blocks deep it took 0.8 s. | Each poll walks down the whole branch, and is too old by then. |
| A's node is 150 ms away, refuses batches of calls, and is 20 blocks ahead, with 250 ms blocks. | The rollback took 10.7 s. | The same, at one round trip for each header. |

### What held

| Attack | What happened |
|---|---|
| Settlement makes a block every 250 ms, and is 100 or 150 ms away. Or every second, and 400 ms away. | A rollback took at most 1.4 s, and a forgery 4.4 s. |
| One of its three nodes takes ever longer over receipts, up to 900 ms, with 250 ms blocks. | It was overtaken, and a rollback took 0.2 s. |
| A1 is posted behind a block whose receipts take 4 s, and A leaves it. | B1 was cross-safe. |
| 100,000 hashes of junk every second, with voters 25 ms apart. | C's block took 0.3 s, and A's rollback 0.7 s. |
| The stream of announcements, while two of three voters run for 10 ms in every 90. | A forgery took 1.2 s, and a conflict 0.7 s. |
| A new tip every 50 ms, on three nodes 80 ms away, above a block that is not yet agreed. | Its consumer took 0.4 s, and a forgery of it 1.4 s. |
| Show a rival and its parent in turn, every 40 ms. Or an old branch and its parent, every 600 ms. | B was told in 1.1 and 1.3 s. |
| A low head while older blocks are posted one by one. While settlement is dead. | 8.2 and 9.9 s. With all nodes about 400 ms away it took 10.2 s, which is within their lag. |
| B replaces its consumer of A1 every 150 ms, to keep A's rollback stale. Voters are 30 ms apart. | C was told in 0.6 s. |
| Only a reader hears A. Or only a reader hears settlement, and is then paused, or does not hear A. | A rollback took 0.2, 1.1 and 5.1 s. |
| Three liars, of A, B and settlement, hold what memory they can with replies that never end. | C's blocks of 40,000 logs took at most 0.8 s. |
| A restore over 40 blocks of junk, with a node that pads. | The same blocks were finalized, in 1.4 s. |
| A's old batches cannot be read, while C has some too. | C's block was cross-safe in 0.2 s. |
| Void a posted block whose only node drips it, as advised. | B was told at once. |
| Three runs of 30 rounds on three voters, after the cures. C was abandoned, one node of A dripped and one of settlement padded, the others were up to 250 ms away, voters were paused and killed, and 44 reorganizations posted the same batches again. | No block was rolled back or invalid, and the last was finalized. Checks were not watched. |

Not tried: partitions between validators, the archive, `init`, changes of voters, and real geth. Declarations and rings were only read.

### What it showed

Nearly every finding again came from reading the code. Most need no hostile chain at all, only **a node that is honest but slow or far away.** A reply counts for 1 s from its request,
so anything that takes a few round trips is too old when it arrives. The simulation and the stories had few such nodes. A liar's best tool was likewise time, and not false data.

Two of the cures' own bounds were again what broke, and two faults came from cures that were minutes old.

## Round 4

5 January 2027, 07:18 to 08:11 UTC, by a fresh model. It began on 8d95d6c, and followed the cures as they landed, up to 95f7880. **It found 20 faults, of which 8 are open.**
It was not a whole hour of attack: it was ended seven minutes early, and the attacker wrote most of the cures within it. Nothing found after 08:00 was mended.
The stories of what is mended are in [`settlement_slow_timed_test.go`](../test/stories/settlement_slow_timed_test.go) and [`abandon_returns_timed_test.go`](../test/stories/abandon_returns_timed_test.go), which `make attacks` runs.

Each attack ran once or twice, on one voter unless the row names more, on a shared machine. "Away" is a round trip. In an *outage*, every validator is down while settlement goes on.

### What broke, and is mended

| Attack | What happened | Afterwards |
|---|---|---|
| An outage of 1,000 or 1,500 settlement blocks, of which the last posts A1 and is final. A leaves A1. One of settlement's nodes is stuck, and the others are 50 and 200 ms away. | **False notice.** A1 was rolled back, and B1 invalid for ever. The stuck node and the near one had fixed what to wait for. | B1 is finalized |
| The same outage, with healthy nodes, and one voter of three that does not hear settlement. | **The same false notice,** from that voter, while the others were reading. | B1 is finalized, but see below |
| One voter of three sees a rival of A1 for one poll, and then does not hear A for 13 s. A1 is posted, those receipts take 3 s, and A leaves it. | **False notice.** The old suspicion waited for no newer block. | B1 is cross-safe |
| Post 20 off-by-one batches. One node of three was quick, and now holds back each header. | **False notice.** It was asked first, and used up the 4 s. With one batch it held. | No notice |
| Abandoned A comes back with a new block, and has a block time of 4 s. B consumes that block 2.5 s later. | **False notice.** B1 fell before the return was agreed. | B1 stands, but see below |
| One of settlement's three nodes drips a made-up branch. The others take 1.3 s over receipts, with 500 ms blocks. | A rollback had no notice in 60 s. With that node dead it took about 6 s. | About 6 s |
| No node serves one settlement block's receipts, and a further block comes every 2 s. | A rollback had no notice in 60 s. | About 7 s, at a price: see below |
| C posts A1's hash. One voter reads that, its record is lost, and settlement dies. Only that voter hears A. | A's rollback had no notice in 60 s. | In time |
| Settlement's receipts take 2.2 s, with 1 s blocks. | A forgery, or a late consumer, had no notice in 35 s. | In time |

### What broke in the cures

All three are mended.

| Cure | Attack | What happened |
|---|---|---|
| Hold a consumer's digest while its abandoned source is heard again. This was the attacker's own. | A returns during an outage, 200 ms away. Or only another voter hears it. | **The same false notice.** |
| Let a refutation do without settlement's last 5 s. | While A is not heard it publishes a rival, which B consumes and A posts. A is then heard on A1 again. | **False notice.** Settlement's word was older than A's. |
| Date a posted rival from its batch. | The batch is dropped. 13 s later A publishes the block, and its source's node trails by 0.8 s. | **False notice.** The block counted as long seen. |

### What is open

| Attack | What happened | The cause |
|---|---|---|
| A1 is posted during an outage, and A leaves it. One of settlement's nodes is stuck, one near, and one 400 or 700 ms away. The validator restarts. | **False notice,** before the far node had first answered. | One node's word holds a rollback up for only 1 s. A wait of 5 s cured 400 ms and not 700, and broke another test. |
| The block that posts A1 is not served for 8 s, and A leaves A1. | **False notice** after 5 s. | That is the wait for a block that cannot be read. It was so before with 12 s blocks. **With 2 s blocks it is new,** and the price of the cure above. |
| The voter that does not hear settlement again, with a backlog that takes the others 75 s. | **False notice** after a minute. | It waits no longer for another's backlog than for headers. |
| A is abandoned with A1 posted. One reorganization posts A1 again, in its 301st block. | **False notice.** | A record has at most 256 blocks, and the abandon acts on that part. |
| Abandoned A comes back just after a block, with a block time of 6 s. B consumes that block. | **False notice** after 5 s. | Until their next block its nodes may be frozen, and a block that waits must fall within 10 s. |
| A head stays low, while settlement's receipts take 2.2 s, with 1 s blocks. | The notice took 13.2 s. | The wait for settlement begins only after the 8 s. |
| Settlement replaces its newest block every 300 ms, and its receipts take 500 ms. | A rollback, or a conflict, had no notice in 45 s. With quick receipts both took about a second at most. | Inferred: each block that is recorded has been dropped already, and each reorganization renews the wait. |
| Settlement makes a block every 250 ms, is 250 ms away, and takes 1.2 s over receipts. | A rollback had no notice in 45 s. | Inferred: every poll reads headers, which counts as a backlog for up to a minute. |

### What held

| Attack | What happened |
|---|---|
| Settlement's only node is 200 to 650 ms away after a restart or a pause, in which A1 was posted and left. | B1 was cross-safe, ten times of ten. |
| After the cures, an outage with: a reorganization in it; 2,600 blocks; a liar that creeps up the true branch; two liars of five that drip; a restore beside a stuck node. | B1 was finalized. One run of 4,500 blocks, before the cures for it were whole, was not done in 45 s. |
| The voter that does not hear settlement, while: the others are 300 or 550 ms away; voters are paused or killed in turn; A announces A1 as dropped to it. | B1 was finalized. |
| That voter alone hears a real rollback, and the others' receipts trail. | B was told within 7 s. |
| One replica stays on A1 and the validator restarts, with block times of 2, 4 and 7 s. | B was told at A's next block. |
| Only a voter that cannot hear A hears settlement, and must borrow A's block. One lender holds its receipts back. | A forgery fell within 5 s, and a right message stood. |
| A block waits for an abandoned chain, while: its digester is killed; its other source falls; it is only posted; 500 more follow it; the chain's node answers but may be frozen. | It fell in time. |
| Off-by-one batches, with a liar and healthy nodes 250 or 450 ms away. | No notice. |
| A forgery, with three nodes each, A's 300 ms away, and settlement's receipts trailing. Or while settlement replaces its newest block every 300 ms. | It fell in time. |
| One `meridian run` of 100 s, with an abandon, lying and frozen nodes, reorganizations, a partition, a pause and an empty disk. | No violation. Check p99 was 884 ms, with nodes 300 ms behind. |

Not tried: the archive, `init`, changes of voters, real geth, and delay between voters. Declarations, rings and voids were only read.

### What it showed

Every finding came from reading the code. Nearly all are in one rule: **how long a fall waits for a batch that nobody has read.** That wait has bounds of 1 s, 5 s and a minute, and
each is a false notice on one side and a late one on the other. Every false rollback here needs a chain that leaves a block which it has posted.

Three cures again broke within minutes of landing.
