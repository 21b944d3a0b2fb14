# Hostile rounds

Someone who wrote none of Belay spends an hour trying to freeze a dependent chain, or to cause a false notice, with real validator processes. What they
find is mended, and someone new tries again, until an hour finds nothing. **No round has yet found nothing.**

The attacker controls what one chain publishes, posts and says with its key, a minority of any chain's nodes, and the timing of kills, pauses and restarts.
An operator does only what the diagnosis says. Below, A is the hostile chain, B consumes from it, and C depends on neither, unless a row says otherwise.

## Round 1

5 January 2027, 02:00 to 02:56 UTC. It began on 5c76433, and went on to the cures, at 18b824e, as they are in 288d1d1, and at 98ff324. The attacker read the core, the gate and the digester, and
wrote each attack as a story. Most of those that are mended are now in [`attack_test.go`](../test/stories/attack_test.go), and [Testing](../docs/testing.md) names each one's test.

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

The diagnosis [has since been rebuilt](diagnosis.md#when-is-a-chain-stalled-and-by-whom). The stories named are in [`advice_test.go`](../test/stories/advice_test.go).

| Attack | What happened | Now |
|---|---|---|
| Post seven slow misplaced batches whenever the last seven have been skipped. | **B's block was vouched for at 44 of 1,030 looks in 22 s,** and no command was advised. | A forced abandon of A is advised, and ends it. |
| Post and publish an oversize block at once, and stay on it. B waits for it, and it is voided as advised. | B still waited after 14 s: nobody has read the block, so nothing shows that B drew on it. | The void is advised for A, and a forced abandon of A for B, which ends it. |
| B forges a message of A1, behind 300 slow misplaced batches of A. | No notice in 30 s. Each in turn becomes A's unread head. | **Open:** no notice until the forced abandon that is advised. |
| Post 16,384 real blocks above one that waits, then more, and roll back an unposted block. | No notice in 15 s, as its batch may be unread. Its consumer was never cross-unsafe. | **Open.** |
| Post 40,000 unserved hashes, and be abandoned by force. The cluster is then restored. | A block that comes to wait for A does not fall. | **Open:** a void of the block that waits is advised. |
| Post one block every 4 s, while B rests on the 1,500th. | After 120 s B was not cross-safe, and the diagnosis was empty. | A is called late after three times its usual wait, and at least a minute. A validator that has just started allows 30 minutes. |
| Name a block that C's nodes have pruned. | The advice was to abandon C by force. | A void of A's block is advised, and ends it. |
| Post a finalized block's hash again higher up, and withhold its header. | `belay_block` of that hash gives the higher place, and `invalid` once it is voided as advised. Checks, and `belay_block` by number, stay right. | **Open:** Belay keeps no index of final blocks by hash. |
| Leave a posted block for a new rival every 0.5 s. | A is not told to go back in 15 s. Its dependents are told. | **Open.** |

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
