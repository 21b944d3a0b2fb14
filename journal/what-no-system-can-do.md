# What no system can do

Five known issues had tests that no validator could pass. Each has two worlds that give Belay the same inputs, and demand opposite answers.
[The promises](../docs/guarantees/promises.md) now state these limits, and each test asserts what is promised. The first three vanish with [a copy of the log in an object store](log-copy.md), which is an input that differs.

## A cursor that is only a number (A20-bare-cursor)

In one world every voter restarts after notice 1. The next notice must be 2, as there are no gaps, and the cursor 2 is then good.
In the other, notice 2 was told, and every machine then went back whole to just after notice 1. A client with the cursor 2 has missed the new notice 2, and must get an error.
Every file, and the request, are the same. Both of Belay's clients keep more than the number, and are safe.

Tests: `TestNotice_AMachineThatWentBackWithNoArchiveKeepsItsLaterNoticesWithNoGap`; with a store, `TestNotice_ABareCursorGetsNoGapThoughTheWholeMachineWentBack`.

## A block whose source's logs nobody has (A21)

A backup is older than A1 and its consumer B1. Chain A is dead, and the disks are lost. In one world B1 consumed a real log, and was finalized. In the other it consumed a forgery.
Only A1's hash is left, and nothing can be learned of a log from that. So B1 waits for an operator.

Tests: `TestRestoreWithNoArchiveLeavesTheConsumerOfLostLogsToTheOperator`; with a store, `TestRestoreFromBeforeADeadChainsLastBlocksFinalizesTheirConsumer`.

## A final consumer of a log that reappeared (B13-restore)

A backup has B1 cross-unsafe on A1. A rival with the same log replaces A1, and it and B1 are in final batches. If no cluster ran meanwhile, B1 must fall.
If an older backup was restored meanwhile, that cluster never saw A1, and finalized B1. The backup and the chains are the same. B1 stands, as its log is canonical and finality cannot be taken back.

Tests: `TestRestore_WithNoArchiveAConsumerInTheBackupStandsIfItIsFinalWithItsSourcesRival`; with a store, `TestRestore_AConsumerInTheBackupFallsThoughItIsFinalWithItsSourcesRival`.

## One moment for every block of a notice (B13-held-notice)

A notice must name every shown block that falls. Nodes may trail by a second, so its cause is known only as of a second ago. A block built since then, on one that falls, must be named too.
Whether the cause still held when it was built is not yet known, and to wait for that lets the chain build another. So the moment covers all but such blocks.
A trial added a field that counted them. No client would act on it, so only the promise changed.

Test: `TestANoticeThatWasHeldUpNamesANewerBlockOnlyIfBuiltOnOneThatItReplaces`.

## The messages of a block that was not read (D-lost-count)

A block's receipts may never be served. It consumed one message in one world, and two in the other. Its notice is due within 10 s in both. So a notice counts the blocks that were read, and says how many were not.

Tests: `TestNoticeCountsTheMessagesOfEveryBlockThatWasRead` and `TestNoticeSaysHowManyBlocksItsCountLeavesOut`.

## History before an anchor

**`--new-anchor`.** A chain was added with an anchor above an unsound block, so that block was trusted, and its consumers were finalized. In the twin world the anchor was below it, and they were invalid.
The backup is older than the chain, and every voter's note of the anchor is lost. Settlement and the nodes are the same in both, if the consumers' chain ignored its notice. So Belay [refuses a new anchor below such a block](bugs/new-anchor.md), until an operator says which world it is.

**`--trust-through`.** It tells `init` not to read the batches up to some block. A sound and an unsound batch differ only in what is then not read. Without the flag, every batch is read.

## Old voters that no takeover reaches

A later review found that these proofs claim too much. The first holds only for exact clones of whole machines, as a copied folder has another inode.
The second assumed the promised 50 s, and [is now cured](bugs/a-dropped-takeover-counted.md). The third assumes that a change of key leaves no trace on settlement, which it could.
The fourth holds only if timestamps mean nothing.

**Copies of most voters' folders are started elsewhere, at the same addresses, with no restore.** In one world the voters have only restarted, and must serve within 15 s with no operator.
In the other their originals still run, cut off. The copies have the same disks, addresses and replies in both. The originals see nothing new, as nobody has posted anything, and must serve too.
An object store cannot part the two, since no check may wait for it. `belay recover` is the input that differs.

**Settlement drops the takeover after the wait, and the old voters were paused throughout.** They wake to the same settlement as in a world with no restore, where they must serve within 20 s.
The new cluster cannot foresee the reorganization. Only a wait for finality would help, which is 13 minutes on Ethereum, with no halt acknowledged, where the promise has 50 s.
So this holds for any system that waits only the promised time. A takeover that was dropped is not posted, and the operator can post it again.

**The takeover is signed with a secret that the running cluster never had, or was told to forget.** The cluster must ignore it, or any stranger or thief could stop it.
The restore has an older backup and no store. It sees the same as in a world where that backup's own cluster was the last, and heeds the secret.
A cluster that forgot no secret would escape half of this, but a thief could then stop it for ever. Its operator would found a new one, which is the same two worlds again.
A cluster now [keeps one key for life](who-did-what.md#rotation-and-takeovers), so only an operator who has it forgotten, or restores a backup that has no key, can meet this.

**A node of settlement trails through blocks that the cluster has never seen.** In one world settlement stalled, and is making those blocks now, so the voters must serve within 20 s.
In the other it made them long ago, and then the takeover. The replies are the same. Timestamps keep no pace, and no promise may rest on a wall clock. So such a node counts as lying.

[Old voters and full disks](old-voters-and-full-disks.md) has the parts of these cases that could be cured, and the tests.

## Logs that no disk has room for

A chain may publish without end, so some bound must refuse or drop its logs. That bound must come before the disk's end for one chain, or it could push out all the others'.
In one world its nodes then live on, and in the other they die at that moment. Nothing tells the two apart beforehand, and nothing brings a log back from its hash.

Holding the block at local-unsafe saves no log. Its checks still get retry for ever, and its consumers still wait for a void. So do those that would have been compared while the logs were in memory, and finalized.
In the first world it stalls a sound chain as well.

Test: `TestDisk_LogsThatNobodyHasCostNoLevelAndInvalidateNoBlock`.

## Nodes that mislead

In each case a notice would fell a sound block, and the twin world demands that notice within 10 s. That shows only that no system can be both right and prompt. It excuses no wrong answer where waiting would end the doubt.

**Nodes stay on an invalid block, or go on through its branch, while a consumer of its log is published.** In one world the chain has not obeyed, and the consumer is invalid.
In the other the chain has rebuilt with the same log, and the nodes froze or trail. Every reply is the same, so Belay waits for them to move, a second after the consumer came, to a block that is not old by its timestamp.
[Some nodes](bugs/usual-age.md) still pass that test, and [some chains](bugs/no-block-time.md) are spared it. That is the open bug `trailing-node`.

**No validator reaches settlement, and a chain leaves a block.** In one world it posted the block just before. Nothing that Belay can read differs, so it waits until settlement is read. It used to count the block as unposted, which was a wrong answer.

**Settlement's nodes go from the agreed head to a rival that Belay never saw.** In one world that is a reorganization. In the other a load balancer has turned to a stale node.
A header does not say which of two siblings was dropped. Settlement's next block would, but it is 12 s away. One node that does this shows a branch which it knows to be dropped, and so lies.

**A proxy that sends no `Date` keeps its connection open while its node restarts, and the validator's clocks stand still meanwhile.** In the twin world the node rewinds between two polls.
The bytes and the clocks are the same. Two processes have then answered on one connection, which is what "each URL is one node" rules out.
