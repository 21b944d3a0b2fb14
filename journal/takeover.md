# The takeover on settlement

**The problem.** `restore` and `recover` give up voters that they cannot reach. If most of those still run, they are a majority, and say valid after the new cluster has acknowledged a halt.
[That bug's entry](bugs/a10-most-voters.md) proves that only a witness which both sides must reach can help, and says that Belay has none. That was wrong: every validator must read settlement.

**The design.** The operator posts a signed log there. A cluster that reads its successor's answers nothing more. One that has not read settlement for 8 s says nothing valid, and opens no gate.
So the old voters are silent 10 s after the posting, or four block times and 2 s if their nodes froze. The new cluster waits that long, by its own clock and from when it saw the block.

**A first trial** took 90 lines. It stopped two paused voters, and three that ran at unknown addresses, whether or not they heard settlement. It left open the four choices marked * below.

| Choice | Taken | Not taken |
|---|---|---|
| What is posted | A transaction with no recipient, whose 46 bytes of code emit the log. Any account can send it. | A method of the inbox: deployed inboxes lack it. Plain call data: Belay verifies receipts, and never reads settlement's transactions. |
| Who can sign * | An Ed25519 key derived from the admin secret. Each voter puts the public half in the agreed log as it starts, so existing folders need no new file. | The index's key, as in the trial: every reader has it. An HMAC of the secret: a reader may be the one that records the block, and could not check it. |
| Which is the later * | The takeover names settlement's head at its restore. At the same head, the first posted wins. | The notice base, as in the trial: it is a wall clock. Only the place of posting: anybody could post an old takeover again, and a forgotten attempt's would stop its successor. |
| The gate * | One more halt, numbered 0, in the gate's answer. Retry instead if nothing is owed and a peer hears settlement. | Always an error: cascades go on without settlement, and only the gate gives a sequencer its rebuild and its last announcement. A new field: older sequencers would ignore it. Answering only while a rebuild is owed: a sequencer that has obeyed then seals. |
| A halt meanwhile * | It is applied, and the reply is retry. | To refuse it: the restore's own halt might be lifted first. |
| A changed secret | The old key counts until the next restore. | To drop it: a restore with an old backup and the old secret would wait out a takeover that nobody heeds, and then acknowledge halts. Keeping it lets a thief stop the cluster once, which costs only time. |
| Reading it | In the same pass over the receipts as the batches. | A second fetch, as in the trial: wherever the bloom is crowded, that doubles the reads. |
| A drill | `--drill` signs a takeover that stops nobody. | Naming settlement's block by its hash: a drill on the real chain, or a fresh fork of it, has the same. |

The signed log is in no public answer, and not in the agreed log. Otherwise whoever could read a staging copy's status could stop the real cluster.

**The cost.** One transaction in a disaster. Finalized logs get retry, and gates close, after 8 s without settlement, or while its only node is known to be behind.
`TestSettlement_FinalizedHoldsAfterARestartAgainstANodeThatIsBehind` demanded valid there. It now demands the same finalized head, and retry.

**What it cannot do.**

- Nothing stops voters if nothing is posted, so `--voters-stopped` is the operator's word. Voters of de916af3 heed no takeover, so a log that has no key yields none.
- If settlement drops the takeover's block after the wait, voters that were paused throughout never see it. The transaction is usually included again, and may be sent again.
- Copies of most voters' folders that are started at the same addresses, beside their originals and with no restore, are two clusters with one identity. Neither has anything to post.

[What no system can do](what-no-system-can-do.md#old-voters-that-no-takeover-reaches) has the proofs.

**Old secrets, again.** A restore at first dropped every earlier key. A later restore from an older backup, with its secret, then waited out a takeover that nobody heeded.
So a cluster now keeps them (`TestARestoredClusterHeedsTheSecretOfAnOlderBackup`), and only `--forget-old-secrets` drops them.

**Tests.** `test/stories/takeover_old_voters_test.go`, `TestRestore_MostVotersThatRecoverGaveUpConfirmNothingWhenTheyWake`, and on real geth `TestAPrintedTakeoverStopsTheOldCluster`.

Later, the key was parted from the admin secret, and a cluster came to heed only one: see [rotation and takeovers](who-did-what.md#rotation-and-takeovers).
